package dev.weft.harness;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** Waits for a condition. An exception from the probe counts as "not yet", and is the cause if time runs out. */
public final class Await {
    /**
     * The usual limit on a wait, which is long enough for two busy cores. It guards against hangs and is no speed
     * target.
     */
    public static final Duration PATIENCE = Duration.ofMinutes(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private Await() {}

    public static void until(String what, Callable<Boolean> condition) {
        until(what, PATIENCE, condition);
    }

    public static void until(String what, Duration limit, Callable<Boolean> condition) {
        value(what, limit, condition, Boolean::booleanValue);
    }

    /** Returns the first value that the probe yields without throwing. */
    public static <T> T value(String what, Callable<T> probe) {
        return value(what, PATIENCE, probe, _ -> true);
    }

    public static <T> T value(String what, Duration limit, Callable<T> probe, Predicate<T> wanted) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (true) {
            Object last;
            Exception failure = null;
            try {
                T value = probe.call();
                if (wanted.test(value)) {
                    return value;
                }
                last = value;
            } catch (Exception e) {
                last = failure = e;
            }
            if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
                throw new AssertionError(
                        "Waited up to %d s until %s; last saw %s".formatted(limit.toSeconds(), what, last), failure);
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
