package dev.weft.store.node;

import dev.weft.cluster.base.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The system's clock, except that sleeping skips ahead and takes no time. */
final class SkippingClock implements Clock {
    private final AtomicLong skippedNanos = new AtomicLong();

    @Override
    public long nanos() {
        return System.nanoTime() + skippedNanos.get();
    }

    @Override
    public void sleep(Duration duration) {
        skippedNanos.addAndGet(duration.toNanos());
    }
}
