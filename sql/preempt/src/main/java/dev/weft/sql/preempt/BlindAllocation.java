package dev.weft.sql.preempt;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts what a thread that works for a query has allocated since it last looked at the heap. Ordinary work makes the arrays of its pages
 * every few microseconds, and looks as it does so. Work that allocates much without a look is in one of the {@link HotLoops}.
 */
public final class BlindAllocation implements AutoCloseable {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Set<BlindAllocation> OPEN = ConcurrentHashMap.newKeySet();
    private static final ThreadLocal<BlindAllocation> LATEST = new ThreadLocal<>();

    private final long thread = Thread.currentThread().threadId();
    private volatile long bytesAtLook = THREADS.getCurrentThreadAllocatedBytes();

    private BlindAllocation() {}

    /** Counts for the current thread, until any thread closes the result, or this one begins anew. */
    public static BlindAllocation begin() {
        if (LATEST.get() instanceof BlindAllocation earlier) {
            earlier.close();
        }
        BlindAllocation count = new BlindAllocation();
        LATEST.set(count);
        OPEN.add(count);
        return count;
    }

    static void noteLook() {
        if (LATEST.get() instanceof BlindAllocation count) {
            count.bytesAtLook = THREADS.getCurrentThreadAllocatedBytes();
        }
    }

    static long bytesOfAll() {
        long bytes = 0;
        for (BlindAllocation count : OPEN) {
            bytes += Math.max(0, THREADS.getThreadAllocatedBytes(count.thread) - count.bytesAtLook);
        }
        return bytes;
    }

    @Override
    public void close() {
        OPEN.remove(this);
    }
}
