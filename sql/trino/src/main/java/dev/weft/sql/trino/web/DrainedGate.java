package dev.weft.sql.trino.web;

import dev.weft.cluster.membership.Membership;
import jakarta.annotation.Priority;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.PreMatching;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;

/**
 * Turns clients away from a gateway that was drained while it was frozen or cut off. It can still reach the catalog, but gets
 * no heartbeats, and so takes every node for dead. Statements that it has already taken may go on.
 */
@PreMatching
@Priority(3)
public final class DrainedGate implements ContainerRequestFilter {
    private static final String DRAINED =
            "This gateway has been drained, and takes no requests until it is restarted; nothing was changed, and this can be retried at another gateway";

    private final Membership membership;

    public DrainedGate(Membership membership) {
        this.membership = membership;
    }

    @Override
    public void filter(ContainerRequestContext request) {
        String path = request.getUriInfo().getPath();
        boolean isNewStatement = request.getMethod().equals("POST") && path.startsWith("v1/statement");
        if ((isNewStatement || path.startsWith("weft/")) && membership.isDrainedGateway()) {
            // On 503, Trino's clients would ask this gateway again for minutes.
            request.abortWith(Response.status(Response.Status.GONE)
                    .type(MediaType.TEXT_PLAIN)
                    .entity(DRAINED)
                    .build());
        }
    }
}
