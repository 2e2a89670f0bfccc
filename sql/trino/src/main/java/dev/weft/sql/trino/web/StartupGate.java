package dev.weft.sql.trino.web;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.inject.Inject;
import dev.weft.cluster.base.Deadline;
import dev.weft.sql.spi.web.Probe;
import io.trino.server.StartupStatus;
import jakarta.annotation.Priority;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import jakarta.ws.rs.container.PreMatching;
import jakarta.ws.rs.core.HttpHeaders;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import java.lang.annotation.Annotation;
import java.time.Duration;

/**
 * Where clients wait while a gateway starts, since its port opens a few seconds before it can serve. Those who would wait
 * long get a status on which Trino's clients send their request again by themselves. Those who come back for a
 * statement from before the start are told what became of it.
 */
@PreMatching
@Priority(2)
public final class StartupGate implements ContainerRequestFilter, ContainerResponseFilter {
    private static final String STARTING =
            "This gateway is starting; nothing was changed, and the statement can be retried";
    private static final String FORGOTTEN =
            "This gateway has restarted, or has forgotten the statement; a query can be retried, and a write may or may not have been applied";

    private static final Duration WAIT_MAX = Duration.ofSeconds(2);
    private static final Duration GLANCE_EVERY = Duration.ofMillis(20);

    private final StartupStatus startup;

    @Inject
    StartupGate(StartupStatus startup) {
        this.startup = startup;
    }

    @Override
    public void filter(ContainerRequestContext request) {
        Deadline deadline = Deadline.after(WAIT_MAX);
        while (!startup.isStartupComplete()) {
            if (deadline.passed()) {
                request.abortWith(Response.status(Response.Status.SERVICE_UNAVAILABLE)
                        .header(HttpHeaders.RETRY_AFTER, 1)
                        .type(MediaType.TEXT_PLAIN)
                        .entity(continuesStatement(request) ? FORGOTTEN : STARTING)
                        .build());
                return;
            }
            Uninterruptibles.sleepUninterruptibly(GLANCE_EVERY);
        }
    }

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (request.getUriInfo().getPath().equals("health") && !startup.isStartupComplete()) {
            response.getHeaders().putSingle(Probe.RESTARTING_HEADER, "true");
        }
        if (response.getStatus() == Response.Status.NOT_FOUND.getStatusCode() && continuesStatement(request)) {
            response.setEntity(FORGOTTEN, new Annotation[0], MediaType.TEXT_PLAIN_TYPE);
        }
    }

    private static boolean continuesStatement(ContainerRequestContext request) {
        return request.getUriInfo().getPath().startsWith("v1/statement/");
    }
}
