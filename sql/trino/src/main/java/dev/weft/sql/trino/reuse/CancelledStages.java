package dev.weft.sql.trino.reuse;

import io.trino.execution.StageId;
import io.trino.execution.TaskId;
import io.trino.spi.QueryId;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The cancelled stages of the statements that have shared results. When Trino cancels a stage, as under a satisfied {@code LIMIT}, the
 * stage's input may end early before its own task has heard, and looks complete. It is static because a mend tells it.
 */
public final class CancelledStages {
    private record Run(StageId stage, int attempt) {}

    private static final Map<QueryId, Set<Run>> OF_QUERY = new ConcurrentHashMap<>();

    private CancelledStages() {}

    /** Must be called before any stage below this one is cancelled. */
    public static void note(StageId stage, int attempt) {
        Set<Run> cancelled = OF_QUERY.get(stage.queryId());
        if (cancelled != null) {
            cancelled.add(new Run(stage, attempt));
        }
    }

    static void watch(QueryId query) {
        OF_QUERY.putIfAbsent(query, ConcurrentHashMap.newKeySet());
    }

    static void forget(QueryId query) {
        OF_QUERY.remove(query);
    }

    static boolean include(TaskId task) {
        return OF_QUERY.getOrDefault(task.queryId(), Set.of()).contains(new Run(task.stageId(), task.attemptId()));
    }
}
