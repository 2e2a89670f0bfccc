package dev.weft.sql.spi.query;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The processor time that may still be spent on some work. */
public final class CpuBudget {
    private final AtomicLong nanosLeft;

    public CpuBudget(Duration initial) {
        nanosLeft = new AtomicLong(initial.toNanos());
    }

    public long nanosLeft() {
        return nanosLeft.get();
    }

    public void add(Duration more) {
        nanosLeft.addAndGet(more.toNanos());
    }

    public void spend(long nanos) {
        nanosLeft.addAndGet(-nanos);
    }
}
