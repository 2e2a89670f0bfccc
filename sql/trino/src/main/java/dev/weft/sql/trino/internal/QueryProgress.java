package dev.weft.sql.trino.internal;

import dev.weft.cluster.base.ProgressWatch;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryInfo;
import io.trino.execution.StageInfo;
import io.trino.execution.StagesInfo;
import io.trino.execution.TaskInfo;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** How far one of the system's own queries has got, and what holds it up. */
final class QueryProgress {
    private static final int NODES_NAMED_MAX = 3;

    private QueryProgress() {}

    /** The work is counted in rows and finished splits. Processor time would also grow while a thread spins. */
    static ProgressWatch.Reading of(DispatchQuery query) {
        QueryInfo info = query.getFullQueryInfo();
        List<TaskInfo> tasks = info.getStages().stream()
                .map(StagesInfo::getStages)
                .flatMap(List::stream)
                .map(StageInfo::tasks)
                .flatMap(List::stream)
                .toList();
        long work = tasks.stream()
                .map(TaskInfo::stats)
                .mapToLong(
                        stats -> stats.processedInputPositions() + stats.outputPositions() + stats.completedDrivers())
                .sum();

        // Splits that are blocked only wait for those that are running or have yet to get a thread.
        String nodes = tasks.stream()
                .filter(task -> task.stats().runningDrivers() + task.stats().queuedDrivers() > 0)
                .map(task -> task.taskStatus().self().getAuthority())
                .distinct()
                .sorted()
                .limit(NODES_NAMED_MAX)
                .collect(Collectors.joining(", "));
        String state = nodes.isEmpty()
                ? "is " + info.getState().name().toLowerCase(Locale.ROOT).replace('_', ' ')
                : "has work left on " + nodes;
        return ProgressWatch.Reading.ofQuery(work, "query %s, which %s".formatted(info.getQueryId(), state));
    }
}
