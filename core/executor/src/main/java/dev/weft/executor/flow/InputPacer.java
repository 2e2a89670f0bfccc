package dev.weft.executor.flow;

import dev.weft.tensor.Span;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Lets micro-batches into the pipeline no faster than it can use them. A thin first layer would otherwise send its
 * whole batch at once, and carrying all those bytes would keep the next nodes from the first micro-batch, which the
 * whole cluster is waiting for. The {@link ReadyQueue}'s lock guards it.
 */
public final class InputPacer {
    /**
     * The share of an iteration over which the batch enters. The forward pass is about a third of an iteration, so
     * spreading it over less than that never holds it up.
     */
    public static final double SHARE_OF_AN_ITERATION = 0.25;

    /** Short iterations are not worth a timer. */
    private static final long SPREAD_NANOS_MIN = 100_000_000;

    private final PriorityQueue<ReadyOperation> held = new PriorityQueue<>();
    private final Map<Long, Long> startedAt = new HashMap<>();
    private long finishedAt = System.nanoTime();
    private long lastIterationNanos;
    private long spreadNanos;

    /** Returns whether the operation has been kept back, to come out of {@link #release}. */
    boolean holds(ReadyOperation readyOperation) {
        return readyOperation.entersBatch()
                && !readyOperation.operation().firstSlice()
                && spreadNanos >= SPREAD_NANOS_MIN
                && held.add(readyOperation);
    }

    void started(ReadyOperation readyOperation) {
        if (readyOperation.entersBatch()) {
            startedAt.putIfAbsent(readyOperation.iteration(), System.nanoTime());
        }
    }

    /** Hands over the operations that are due, and says how long it is until the next. */
    long release(Consumer<ReadyOperation> ready) {
        while (!held.isEmpty()) {
            Long start = startedAt.get(held.peek().iteration());
            if (start == null) {
                break;
            }
            Span all = held.peek().operation().task().rows();
            double part = (double) (held.peek().operation().rows().from() - all.from()) / all.length();
            long wait = start + (long) (part * spreadNanos) - System.nanoTime();
            if (wait > 0) {
                return wait;
            }
            ready.accept(held.remove());
        }
        return Long.MAX_VALUE;
    }

    /**
     * Notes how long an iteration took. One long iteration may have been a stall, so the shorter of the last two sets
     * the pace.
     */
    void finished(long iteration, long now) {
        startedAt.remove(iteration);
        spreadNanos = (long) (SHARE_OF_AN_ITERATION * Math.min(now - finishedAt, lastIterationNanos));
        lastIterationNanos = now - finishedAt;
        finishedAt = now;
    }
}
