package dev.weft.sql.trino.admission;

import static io.trino.spi.StandardErrorCode.ABANDONED_QUERY;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.stream.Collectors.toMap;

import com.google.inject.Inject;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.trino.reflect.PrivateField;
import io.airlift.units.Duration;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryManager;
import io.trino.execution.QueryTracker;
import io.trino.execution.SqlTask;
import io.trino.execution.SqlTaskManager;
import io.trino.spi.TrinoException;
import jakarta.annotation.PreDestroy;
import java.time.Instant;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Ends the statements whose clients, and the tasks whose gateways, no longer ask after them. Trino would go by the wall
 * clock, and end them all when that jumps or the node has been paused. So this class takes its limits over, and counts
 * rounds with an {@link IdleTracker}.
 */
public abstract sealed class AbandonedQueryReaper {
    static final String CLIENT_IS_SILENT =
            "The client stopped asking for results; a query can be retried, and a write may or may not have been applied";

    private static final java.time.Duration ROUND = java.time.Duration.ofSeconds(1);
    private static final Duration NEVER = new Duration(100 * 365, DAYS);

    private BackgroundLoop loop;

    public static final class OfStatements extends AbandonedQueryReaper {
        @Inject
        OfStatements(DispatchManager dispatcher, QueryManager executions) {
            // Trino tracks each statement twice.
            takeLimitFrom(StatementMemory.TRACKER.get(executions));
            QueryTracker<DispatchQuery> queries = dispatcher.getQueryTracker();
            watch(
                    takeLimitFrom(queries),
                    () -> queries.getAllQueries().stream()
                            .filter(query -> !query.isDone())
                            .collect(toMap(query -> query, DispatchQuery::getLastHeartbeat)),
                    query -> query.fail(new TrinoException(ABANDONED_QUERY, CLIENT_IS_SILENT)));
        }
    }

    public static final class OfTasks extends AbandonedQueryReaper {
        private static final String REASON = "A node lost touch with the gateway; the statement can be retried";

        @Inject
        OfTasks(SqlTaskManager tasks) {
            watch(
                    takeLimitFrom(tasks),
                    () -> tasks.getAllTasks().stream()
                            .filter(task -> !task.getTaskState().isTerminatingOrDone())
                            .collect(toMap(task -> task, SqlTask::lastHeartbeat)),
                    task -> task.failed(WeftError.NODE_FAILED.because(REASON, null)));
        }
    }

    @PreDestroy
    public void close() {
        loop.close();
    }

    <T> void watch(Duration limit, Supplier<Map<T, Instant>> lastAsked, Consumer<T> end) {
        var idleTracker = new IdleTracker<T>(limit.toJavaTime().dividedBy(ROUND));
        loop = BackgroundLoop.start(
                Thread.ofVirtual().name("abandonment"),
                () -> ROUND,
                () -> idleTracker.round(lastAsked.get()).forEach(end));
    }

    private static Duration takeLimitFrom(Object keeper) {
        PrivateField<Duration> field = PrivateField.of(keeper.getClass(), "clientTimeout");
        Duration limit = field.get(keeper);
        field.set(keeper, NEVER);
        return limit;
    }
}
