package dev.weft.training.scoring;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A clock of the processor time that this process spends on anything but training, in nanoseconds. It includes the JVM's
 * compiler and collector, whose threads cannot be asked one by one. It is for one caller at a time.
 */
public final class CpuBesideTraining implements LongSupplier {
    /** The names of all threads that compute, feed, link or save for a job begin with this. */
    private static final String TRAINING_THREADS = "train-";

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final OperatingSystemMXBean PROCESS =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private Map<Long, Long> nanosByThread = Map.of();
    private long trainingNanos;

    @Override
    public long getAsLong() {
        Map<Long, Long> now = new HashMap<>();
        for (Thread thread : platformThreads()) {
            if (thread != null && thread.getName().startsWith(TRAINING_THREADS)) {
                long before = nanosByThread.getOrDefault(thread.threadId(), 0L);
                // A thread that has just ended reads as -1.
                long used = Math.max(before, THREADS.getThreadCpuTime(thread.threadId()));
                trainingNanos += used - before;
                now.put(thread.threadId(), used);
            }
        }
        nanosByThread = now;
        return PROCESS.getProcessCpuTime() - trainingNanos;
    }

    /** The array ends in nulls. */
    private static Thread[] platformThreads() {
        ThreadGroup root = Thread.currentThread().getThreadGroup();
        while (root.getParent() != null) {
            root = root.getParent();
        }
        Thread[] threads = new Thread[2 * THREADS.getThreadCount()];
        root.enumerate(threads);
        return threads;
    }
}
