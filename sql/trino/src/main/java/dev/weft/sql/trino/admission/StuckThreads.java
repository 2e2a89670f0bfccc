package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import dev.weft.cluster.health.Ailment;
import io.airlift.units.Duration;
import io.trino.execution.TaskManagerConfig;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices that no query can get a turn on this node. A split should give its thread back within a fraction of a second. While bytes
 * still reach the threads, they only wait for a busy disk or peer, and would do so on any other node too.
 */
public record StuckThreads(QuotaTaskExecutor executor, TaskManagerConfig config) {
    private static final Duration TURN_MAX = new Duration(10, TimeUnit.SECONDS);

    @Inject
    public StuckThreads {}

    public Optional<Ailment> trouble() {
        var stuck = new AtomicInteger();
        executor.getStuckSplitTaskIds(TURN_MAX, _ -> stuck.incrementAndGet() < 0);
        return Optional.of(Ailment.QUERIES_STUCK)
                .filter(_ -> stuck.get() >= config.getMaxWorkerThreads()
                        && executor.timeWithoutReads().compareTo(TURN_MAX.toJavaTime()) >= 0);
    }
}
