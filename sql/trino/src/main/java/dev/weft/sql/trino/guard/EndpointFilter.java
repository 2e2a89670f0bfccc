package dev.weft.sql.trino.guard;

import static io.airlift.jaxrs.JaxrsBinder.jaxrsBinder;

import com.google.inject.Inject;
import com.google.inject.Module;
import com.google.inject.multibindings.MapBinder;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.tables.access.Logins;
import io.trino.server.InternalAuthenticationManager;
import io.trino.server.security.Authenticator;
import io.trino.spi.QueryId;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.PreMatching;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sees every request to a node that asks for passwords. Trino has many endpoints, some open to all and some that show a
 * query's whole plan, so rather than close those, this opens the few that clients need. The rest are for nodes.
 */
@PreMatching
public final class EndpointFilter implements ContainerRequestFilter {
    private static final Pattern FOR_CLIENTS = Pattern.compile("v1/info|(v1/statement|weft)(/.*)?");
    private static final Pattern OF_A_QUERY = Pattern.compile("v1/query/([a-z0-9_]+)");

    private record Role(boolean gateway) {}

    private final InternalAuthenticationManager nodes;
    private final boolean gateway;

    @Inject
    EndpointFilter(InternalAuthenticationManager nodes, Role role) {
        this.nodes = nodes;
        this.gateway = role.gateway();
    }

    public static Module at(ClusterNode node, Logins logins) {
        return binder -> {
            binder.bind(Role.class).toInstance(new Role(node.self().gateway()));
            jaxrsBinder(binder).bind(EndpointFilter.class);
            MapBinder.newMapBinder(binder, String.class, Authenticator.class)
                    .addBinding(PasswordCheck.NAME)
                    .toInstance(new PasswordCheck(logins));
        };
    }

    @Override
    public void filter(ContainerRequestContext request) {
        String path = request.getUriInfo().getPath();
        boolean forClients = (FOR_CLIENTS.matcher(path).matches() && !path.contains(".."))
                || cancelledBy(request).isPresent();
        if (InternalAuthenticationManager.isInternalRequest(request) && (!forClients || path.equals("v1/info"))) {
            nodes.handleInternalRequest(request);
        } else if (!gateway || !forClients || InternalAuthenticationManager.isInternalRequest(request)) {
            refuse(request, "This is for the cluster's own nodes");
        } else if (!request.getSecurityContext().isSecure()) {
            refuse(request, "Clients must use https, on the gateway's base port");
        }
    }

    /** The statement that a request would cancel by its id, if any. */
    public static Optional<QueryId> cancelledBy(ContainerRequestContext request) {
        Matcher path = OF_A_QUERY.matcher(request.getUriInfo().getPath());
        return request.getMethod().equals("DELETE") && path.matches()
                ? Optional.of(new QueryId(path.group(1)))
                : Optional.empty();
    }

    private static void refuse(ContainerRequestContext request, String reason) {
        request.abortWith(Response.status(Response.Status.FORBIDDEN)
                .type(MediaType.TEXT_PLAIN)
                .entity(reason)
                .build());
    }
}
