package dev.weft.sql.trino.command;

import io.trino.client.QueryResults;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;

/**
 * Keeps a command's columns from the client until it has succeeded. JDBC's {@code execute} returns as soon as it knows the
 * columns, so a client that sends {@code TRAIN} and never looks at the row would go on, and cancel it, before it began.
 * It also marks the answer as an update's, if the client has set {@link UpdatesProperty}.
 */
public final class LateColumns implements ContainerResponseFilter {
    private final Commands commands;

    public LateColumns(Commands commands) {
        this.commands = commands;
    }

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (response.getEntity() instanceof QueryResults results && commands.isCommand(results.getId())) {
            boolean early = (results.getNextUri() != null || results.getError() != null)
                    && (results.getData() == null || results.getData().isNull());
            response.setEntity(new QueryResults(
                    results.getId(),
                    results.getInfoUri(),
                    results.getPartialCancelUri(),
                    results.getNextUri(),
                    early ? null : results.getColumns(),
                    early ? null : results.getData(),
                    results.getStats(),
                    results.getError(),
                    results.getWarnings(),
                    commands.isAnsweredAsUpdate(results.getId()) ? "CALL" : results.getUpdateType(),
                    results.getUpdateCount()));
        }
    }
}
