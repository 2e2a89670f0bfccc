package dev.weft.cluster.base;

import java.time.Duration;

/** Monotonic time. Nothing in a cluster depends on the wall clock, which may jump. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        public void sleep(Duration duration) throws InterruptedException {
            Thread.sleep(duration);
        }
    };

    /** Nanoseconds since an arbitrary origin; only differences on one node mean anything. */
    long nanos();

    default long millis() {
        return Math.floorDiv(nanos(), 1_000_000);
    }

    void sleep(Duration duration) throws InterruptedException;
}
