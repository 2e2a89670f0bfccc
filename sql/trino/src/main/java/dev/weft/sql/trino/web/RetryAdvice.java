package dev.weft.sql.trino.web;

import static io.trino.spi.StandardErrorCode.CLUSTER_OUT_OF_MEMORY;
import static io.trino.spi.StandardErrorCode.NO_NODES_AVAILABLE;
import static io.trino.spi.StandardErrorCode.REMOTE_HOST_GONE;
import static io.trino.spi.StandardErrorCode.REMOTE_TASK_MISMATCH;
import static io.trino.spi.StandardErrorCode.SERVER_SHUTTING_DOWN;

import com.google.common.collect.Maps;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import io.trino.client.FailureInfo;
import io.trino.client.QueryError;
import io.trino.client.QueryResults;
import io.trino.spi.ErrorCodeSupplier;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Has the last word on whether a statement that failed has changed anything, and can be sent again. The code that fails
 * a query from outside, for a lost node, a time limit or a cancellation, cannot know whether a commit had begun, and
 * Trino's own errors give no advice at all.
 */
public record RetryAdvice(WriteOutcomes outcomes) implements ContainerResponseFilter {
    private static final Map<String, ErrorCodeSupplier> FROM_OUTSIDE = Maps.uniqueIndex(
            List.of(
                    WeftError.NODE_FAILED,
                    CLUSTER_OUT_OF_MEMORY,
                    NO_NODES_AVAILABLE,
                    REMOTE_HOST_GONE,
                    REMOTE_TASK_MISMATCH,
                    SERVER_SHUTTING_DOWN),
            code -> code.toErrorCode().getName());
    private static final Pattern ENDED_POOL = Pattern.compile("\\[(Shutting down|Terminated),");
    private static final String SEND_AGAIN = "the statement can be retried";
    private static final String LOOK_FIRST =
            "The statement was interrupted (%s) after its commit had begun. The change may or may not have been made, so send SETTLE WRITES and look before repeating it";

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
        String name = error.getErrorName();
        if (outcomes.ruleOutCommit(queryId) != WriteOutcomes.Outcome.NOTHING) {
            return name.equals(WeftError.OUTCOME_UNKNOWN.name()) || outcomes.isOwnError(queryId, name)
                    ? error
                    : QueryErrors.of(WeftError.OUTCOME_UNKNOWN, LOOK_FIRST.formatted(name));
        }
        if (metStoppingNode(error)) {
            return QueryErrors.of(WeftError.NODE_FAILED, "A node is stopping; " + SEND_AGAIN);
        }
        ErrorCodeSupplier code = FROM_OUTSIDE.get(name);
        return code == null || error.getMessage().contains(SEND_AGAIN)
                ? StoreErrors.named(error)
                : QueryErrors.of(code, error.getMessage() + "; " + SEND_AGAIN);
    }

    /** A node ends its pools of threads while its tasks still run, and those then fail wherever they next need a thread. */
    private static boolean metStoppingNode(QueryError error) {
        return Stream.iterate(error.getFailureInfo(), Objects::nonNull, FailureInfo::getCause)
                .anyMatch(failure -> failure.getType().equals(RejectedExecutionException.class.getName())
                        && ENDED_POOL
                                .matcher(String.valueOf(failure.getMessage()))
                                .find());
    }
}
