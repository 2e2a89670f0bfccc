package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import com.google.inject.Provider;
import io.trino.dispatcher.DispatchManager;
import io.trino.execution.TaskId;
import io.trino.memory.KillTarget;
import io.trino.memory.LowMemoryKiller;
import io.trino.memory.MemoryInfo;
import io.trino.spi.QueryId;
import io.trino.spi.memory.MemoryPoolInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * When a node's memory is full and nothing can spill, restarts a query instead of killing it. The oldest is left to finish,
 * whichever gateway it came from, and so are the system's own, unless nothing else has freed the node after a while.
 */
public final class RestartYoungestQuery implements LowMemoryKiller {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Queries that hold less than this share of the largest holding are not worth restarting. */
    private static final int NEGLIGIBLE = 4;

    /** Ids begin with the time at which the query arrived. */
    private static final Comparator<QueryId> BY_AGE = Comparator.comparing(QueryId::toString);

    private final Provider<DispatchManager> dispatcher;
    private long lastAskedNanos = System.nanoTime();
    private long stuckSinceNanos = lastAskedNanos;

    @Inject
    RestartYoungestQuery(Provider<DispatchManager> dispatcher) {
        this.dispatcher = dispatcher;
    }

    @Override
    public synchronized Optional<KillTarget> chooseTargetToKill(
            List<RunningQueryInfo> queries, List<MemoryInfo> nodes) {
        // Trino asks every second for as long as any node is full.
        long now = System.nanoTime();
        if (now - lastAskedNanos > PATIENCE.toNanos() / 2) {
            stuckSinceNanos = now;
        }
        lastAskedNanos = now;
        boolean patient = now - stuckSinceNanos < PATIENCE.toNanos();
        Set<QueryId> yielding = queries.stream()
                .map(RunningQueryInfo::getQueryId)
                .filter(query -> !patient || !isSystems(query))
                .collect(Collectors.toSet());
        Optional<KillTarget> target = nodes.stream()
                .map(MemoryInfo::getPool)
                .filter(pool -> pool.getFreeBytes() + pool.getReservedRevocableBytes() <= 0)
                .flatMap(pool -> choose(pool, yielding, patient).stream())
                .findFirst();
        target.ifPresent(_ -> stuckSinceNanos = now);
        return target;
    }

    /** Whether a query has begun to take memory, while older ones hold a quarter of it. The oldest never has to wait. */
    static boolean mustWait(QueryId query, MemoryPoolInfo pool) {
        long bytes = Stream.of(pool.getTaskMemoryReservations(), pool.getTaskMemoryRevocableReservations())
                .flatMap(holdings -> holdings.entrySet().stream())
                .filter(holding ->
                        BY_AGE.compare(TaskId.valueOf(holding.getKey()).queryId(), query) < 0)
                .mapToLong(Map.Entry::getValue)
                .sum();
        long own = pool.getQueryMemoryReservations().getOrDefault(query, 0L);
        return bytes > pool.getMaxBytes() / 4 && own > pool.getMaxBytes() / 100;
    }

    /** Trino restarts a query whose tasks are killed. */
    private static Optional<KillTarget> choose(MemoryPoolInfo pool, Set<QueryId> yielding, boolean spareOldest) {
        var holdings = pool.getQueryMemoryReservations();
        long largest = holdings.values().stream().max(Long::compare).orElse(0L);
        return holdings.keySet().stream()
                .filter(query -> holdings.get(query) >= largest / NEGLIGIBLE)
                .sorted(BY_AGE)
                .skip(spareOldest ? 1 : 0)
                .filter(yielding::contains)
                .reduce((_, younger) -> younger)
                .map(query -> pool.getTaskMemoryReservations().keySet().stream()
                        .map(TaskId::valueOf)
                        .filter(task -> task.queryId().equals(query))
                        .collect(Collectors.toSet()))
                .filter(tasks -> !tasks.isEmpty())
                .map(KillTarget::selectedTasks);
    }

    private boolean isSystems(QueryId query) {
        return dispatcher
                .get()
                .getQueryTracker()
                .tryGetQuery(query)
                .filter(found -> QueryOrigin.isSystem(found.getSession()))
                .isPresent();
    }
}
