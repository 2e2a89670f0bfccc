package dev.weft.training.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CancellationException;

/**
 * Keeps one thread's scoring within the node's {@link CpuQuota}. With a large model even a few rows take seconds, so the
 * waiting has to be done in their midst.
 */
final class ScoringThrottle {
    private static final ScopedValue<ScoringThrottle> CURRENT = ScopedValue.newInstance();
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The longest sleep before the quota is looked at again, since it ends when training does. */
    private static final long NAP_NANOS_MAX = MILLISECONDS.toNanos(200);

    private final CpuQuota quota;
    private long chargedNanos = THREADS.getCurrentThreadCpuTime();

    private ScoringThrottle(CpuQuota quota) {
        this.quota = quota;
    }

    static void run(CpuQuota quota, Runnable work) {
        ScoringThrottle scoringThrottle = new ScoringThrottle(quota);
        try {
            ScopedValue.where(CURRENT, scoringThrottle).run(work);
        } finally {
            scoringThrottle.charge();
        }
    }

    static boolean isPacing() {
        return CURRENT.isBound();
    }

    /**
     * Waits until the quota allows more work. Call it before each short step. It is also where an interrupt ends the
     * work, paced or not.
     */
    static void awaitTurn() {
        if (CURRENT.isBound()) {
            ScoringThrottle scoringThrottle = CURRENT.get();
            scoringThrottle.charge();
            for (long wait = scoringThrottle.quota.waitNanos(); wait > 0; wait = scoringThrottle.quota.waitNanos()) {
                nap(Math.min(wait, NAP_NANOS_MAX));
            }
        }
        if (Thread.currentThread().isInterrupted()) {
            throw cancelled();
        }
    }

    static void nap(long nanos) {
        try {
            NANOSECONDS.sleep(nanos);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw cancelled();
        }
    }

    private void charge() {
        long now = THREADS.getCurrentThreadCpuTime();
        quota.charge(now - chargedNanos);
        chargedNanos = now;
    }

    static CancellationException cancelled() {
        return new CancellationException("Scoring was cancelled");
    }
}
