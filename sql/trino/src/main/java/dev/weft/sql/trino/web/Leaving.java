package dev.weft.sql.trino.web;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.spi.web.Probe;
import dev.weft.sql.spi.web.WebService;
import jakarta.ws.rs.core.HttpHeaders;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicInteger;

/** Whether this gateway has stopped taking new work because it is to be restarted, and the transfers that it must still finish. */
public final class Leaving {
    private static final String AWAY =
            "This gateway is about to be restarted; nothing was changed, and this can be retried here later, or at another gateway";

    private final ClusterNode node;
    private final Collection<WebService> services;
    private final AtomicInteger requests = new AtomicInteger();

    @Inject
    Leaving(ClusterNode node, WebResource.Services services) {
        this.node = node;
        this.services = services.byName().values();
    }

    public boolean isAnnounced() {
        return Absence.isAnnounced(node.catalog().latest(), node.self().id());
    }

    /** While none of its fellows would stay, the gateway cannot be stopped anyway, and so goes on serving. */
    public boolean takesNothingNew() {
        Snapshot latest = node.catalog().latest();
        if (!Absence.awaitsTheEndOf(latest, node.self().id(), node.bootId())) {
            return false;
        }
        return node.membership().gatewaySeats() == 1
                || node.membership().alive().stream()
                        .filter(Member::gateway)
                        .anyMatch(gateway -> !Absence.isAnnounced(latest, gateway.id()));
    }

    /** On this status Trino's clients ask again until the port closes, and a load balancer tries another gateway. So do our commands, on the header. */
    public static Response refusal() {
        return Response.status(Response.Status.SERVICE_UNAVAILABLE)
                .header(HttpHeaders.RETRY_AFTER, 1)
                .header(Probe.RESTARTING_HEADER, true)
                .type(MediaType.TEXT_PLAIN)
                .entity(AWAY)
                .build();
    }

    public boolean hasTransfers() {
        return requests.get() > 0 || services.stream().anyMatch(WebService::isMidway);
    }

    /** Whether the user has a transfer under way here that ends in statements, as a load does. */
    public boolean awaitsStatementsOf(String user) {
        return services.stream().anyMatch(service -> service.awaitsStatementsOf(user));
    }

    /** Counts a request among the transfers until the result is closed. */
    Registration answering() {
        requests.incrementAndGet();
        return requests::decrementAndGet;
    }
}
