package dev.weft.sql.trino.web;

import dev.weft.cluster.membership.Membership;
import dev.weft.sql.spi.web.Probe;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;

/** Tells a command that asks for {@code /health} why this node serves no clients, so that it can go on to another. */
public record NoClientsNotice(Membership membership) implements ContainerResponseFilter {
    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (!request.getUriInfo().getPath().equals("health")) {
            return;
        }
        if (!membership.self().gateway()) {
            response.getHeaders().putSingle(Probe.NO_CLIENTS_HEADER, "it is a worker");
        } else if (membership.isDrainedGateway()) {
            response.getHeaders().putSingle(Probe.NO_CLIENTS_HEADER, "it has been drained");
        }
    }
}
