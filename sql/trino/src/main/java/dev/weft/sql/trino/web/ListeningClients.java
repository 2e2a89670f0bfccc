package dev.weft.sql.trino.web;

import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import io.trino.client.QueryResults;
import jakarta.annotation.Priority;
import jakarta.ws.rs.Priorities;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import jakarta.ws.rs.core.MultivaluedMap;

/** Shows {@link WriteOutcomes} each reply about a statement, and each request for the next. It sees replies last, as they are sent. */
@Priority(Priorities.USER - 2)
public record ListeningClients(WriteOutcomes outcomes) implements ContainerRequestFilter, ContainerResponseFilter {
    @Override
    public void filter(ContainerRequestContext request) {
        MultivaluedMap<String, String> path = request.getUriInfo().getPathParameters();
        if (request.getMethod().equals("GET") && path.containsKey("queryId") && path.containsKey("slug")) {
            outcomes.asked(path.getFirst("queryId"), path.getFirst("slug"));
        }
    }

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (response.getEntity() instanceof QueryResults results && results.getNextUri() != null) {
            // The path ends with a secret, which differs for each request, and the request's number.
            String[] path = results.getNextUri().getPath().split("/");
            outcomes.replied(results.getId(), path[path.length - 2]);
        }
    }
}
