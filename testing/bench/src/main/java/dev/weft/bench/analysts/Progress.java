package dev.weft.bench.analysts;

import dev.weft.harness.Await;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Notes when a job reaches each new iteration, so that its speed can be told over a span that holds only a few of them. Iterations
 * that a new attempt computes again count once.
 */
final class Progress implements AutoCloseable {
    private static final Duration POLL = Duration.ofSeconds(1);

    private final NavigableMap<Long, Long> iterationAt = new ConcurrentSkipListMap<>();
    private volatile boolean closed;

    Progress(Trainee trainee) {
        iterationAt.put(System.nanoTime(), trainee.iteration());
        Thread.ofPlatform().daemon().start(() -> watch(trainee));
    }

    /** The times are those of {@link System#nanoTime}. It waits for the iteration that was under way at the end. */
    double iterationsPerSecond(long start, long end) {
        Await.until("another iteration", Duration.ofMinutes(15), () -> iterationAt.higherKey(end) != null);
        return (at(end) - at(start)) / ((end - start) / 1e9);
    }

    long iteration() {
        return iterationAt.lastEntry().getValue();
    }

    @Override
    public void close() {
        closed = true;
    }

    private double at(long time) {
        Map.Entry<Long, Long> before = iterationAt.floorEntry(time);
        Map.Entry<Long, Long> after = iterationAt.higherEntry(time);
        double part = (time - before.getKey()) / (double) (after.getKey() - before.getKey());
        return before.getValue() + part * (after.getValue() - before.getValue());
    }

    private void watch(Trainee trainee) {
        while (!closed) {
            try {
                long iteration = trainee.iteration();
                if (iteration > iterationAt.lastEntry().getValue()) {
                    iterationAt.put(System.nanoTime(), iteration);
                }
            } catch (Sql.Failure e) {
                Report.print("the job's iteration could not be read: %s", e.getMessage());
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
