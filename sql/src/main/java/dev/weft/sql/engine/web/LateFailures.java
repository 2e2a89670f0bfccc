package dev.weft.sql.engine.web;

import static io.trino.spi.StandardErrorCode.CLUSTER_OUT_OF_MEMORY;

import dev.weft.sql.connector.scope.Outcomes;
import dev.weft.sql.table.WeftError;
import io.trino.client.QueryError;
import io.trino.client.QueryResults;
import io.trino.spi.ErrorCode;
import io.trino.util.Failures;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import java.util.Set;

/**
 * Takes back the advice to send a write again, if its commit had begun. What fails a task, or stops a query to free the
 * heap, cannot know how far the statement has come.
 */
public record LateFailures(Outcomes outcomes) implements ContainerResponseFilter {
    private static final Set<String> FROM_OUTSIDE = Set.of(WeftError.NODE_FAILED.name(), CLUSTER_OUT_OF_MEMORY.name());
    private static final String MESSAGE =
            "The statement was interrupted at its commit. The change may or may not have been made, so look before repeating it";

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (response.getEntity() instanceof QueryResults results) {
            response.setEntity(corrected(results));
        }
    }

    QueryResults corrected(QueryResults results) {
        if (results.getError() == null
                || !FROM_OUTSIDE.contains(results.getError().getErrorName())
                || outcomes.ruleOutCommit(results.getId())) {
            return results;
        }
        return new QueryResults(
                results.getId(),
                results.getInfoUri(),
                results.getPartialCancelUri(),
                results.getNextUri(),
                results.getColumns(),
                results.getData(),
                results.getStats(),
                outcomeUnknown(),
                results.getWarnings(),
                results.getUpdateType(),
                results.getUpdateCount());
    }

    private static QueryError outcomeUnknown() {
        ErrorCode code = WeftError.OUTCOME_UNKNOWN.toErrorCode();
        return new QueryError(
                MESSAGE,
                null,
                code.getCode(),
                code.getName(),
                code.getType().name(),
                null,
                Failures.toFailure(WeftError.OUTCOME_UNKNOWN.because(MESSAGE, null))
                        .toFailureInfo());
    }
}
