package dev.weft.sql.trino.web;

import static io.trino.spi.StandardErrorCode.CLUSTER_OUT_OF_MEMORY;
import static io.trino.spi.StandardErrorCode.NO_NODES_AVAILABLE;
import static io.trino.spi.StandardErrorCode.REMOTE_HOST_GONE;
import static io.trino.spi.StandardErrorCode.REMOTE_TASK_MISMATCH;

import com.google.common.collect.Maps;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import io.trino.client.QueryError;
import io.trino.client.QueryResults;
import io.trino.spi.ErrorCodeSupplier;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import java.util.List;
import java.util.Map;

/**
 * Has the last word on whether a statement that was failed from outside can be sent again. The code that fails a query
 * for a lost node or a full heap cannot know whether a commit had begun, and Trino's own errors give no advice at all.
 */
public record RetryAdvice(WriteOutcomes outcomes) implements ContainerResponseFilter {
    private static final Map<String, ErrorCodeSupplier> FROM_OUTSIDE = Maps.uniqueIndex(
            List.of(
                    WeftError.NODE_FAILED,
                    CLUSTER_OUT_OF_MEMORY,
                    NO_NODES_AVAILABLE,
                    REMOTE_HOST_GONE,
                    REMOTE_TASK_MISMATCH),
            code -> code.toErrorCode().getName());
    private static final String SEND_AGAIN = "the statement can be retried";
    private static final String LOOK_FIRST =
            "The statement was interrupted at its commit. The change may or may not have been made, so look before repeating it";

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (response.getEntity() instanceof QueryResults results && results.getError() != null) {
            response.setEntity(new QueryResults(
                    results.getId(),
                    results.getInfoUri(),
                    results.getPartialCancelUri(),
                    results.getNextUri(),
                    results.getColumns(),
                    results.getData(),
                    results.getStats(),
                    advised(results.getId(), results.getError()),
                    results.getWarnings(),
                    results.getUpdateType(),
                    results.getUpdateCount()));
        }
    }

    QueryError advised(String queryId, QueryError error) {
        ErrorCodeSupplier code = FROM_OUTSIDE.get(error.getErrorName());
        if (code == null) {
            return error;
        }
        if (!outcomes.ruleOutCommit(queryId)) {
            return QueryErrors.of(WeftError.OUTCOME_UNKNOWN, LOOK_FIRST);
        }
        return error.getMessage().contains(SEND_AGAIN)
                ? error
                : QueryErrors.of(code, error.getMessage() + "; " + SEND_AGAIN);
    }
}
