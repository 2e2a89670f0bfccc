package dev.weft.sql.trino.heap;

import com.sun.management.ThreadMXBean;
import io.trino.execution.TaskId;
import io.trino.spi.QueryId;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Bounds the memory that one split may hold without having counted it. Operators count their pages between turns on a
 * thread, so that is at most what the split has allocated in its current or latest turn.
 */
public final class SplitAllocation {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    static final ScopedValue<SplitAllocation> CURRENT = ScopedValue.newInstance();

    private record Turn(long thread, long allocatedBefore) {
        long allocated() {
            return THREADS.getThreadAllocatedBytes(thread) - allocatedBefore;
        }
    }

    private final HeapGuard guard;
    private final TaskId task;
    private final boolean ofClient;
    private volatile Turn turn;
    private volatile long lastTurnBytes;
    private volatile RuntimeException verdict;
    private volatile Runnable afterTurn = () -> {};

    SplitAllocation(HeapGuard guard, TaskId task, boolean ofClient) {
        this.guard = guard;
        this.task = task;
        this.ofClient = ofClient;
    }

    /** Whether the current thread is running a split. */
    public static boolean isInTurn() {
        return CURRENT.isBound();
    }

    /** The query whose split the current thread runs, unless that is a client's. */
    public static Optional<QueryId> currentQueryOfTheSystem() {
        return isInTurn() && !CURRENT.get().ofClient
                ? Optional.of(CURRENT.get().task.queryId())
                : Optional.empty();
    }

    <T> T during(Supplier<T> work) {
        Turn current = new Turn(Thread.currentThread().threadId(), THREADS.getCurrentThreadAllocatedBytes());
        turn = current;
        try {
            return ScopedValue.where(CURRENT, this).call(work::get);
        } finally {
            lastTurnBytes = THREADS.getCurrentThreadAllocatedBytes() - current.allocatedBefore();
            turn = null;
            afterTurn.run();
        }
    }

    /**
     * Runs an action once the split's current turn is over, since a split that is closed in the midst of a turn holds
     * its memory until then. The action may run twice.
     */
    void whenIdle(Runnable action) {
        afterTurn = action;
        if (turn == null) {
            action.run();
        }
    }

    HeapGuard guard() {
        return guard;
    }

    TaskId task() {
        return task;
    }

    boolean ofClient() {
        return ofClient;
    }

    long bytes() {
        Turn current = turn;
        return current == null ? lastTurnBytes : current.allocated();
    }

    void stop(RuntimeException reason) {
        verdict = reason;
    }

    boolean isStopped() {
        return verdict != null;
    }

    void throwIfStopped() {
        if (verdict != null) {
            throw verdict;
        }
    }
}
