package dev.weft.cluster.base;

import java.time.Duration;

/** A clock that moves only when somebody sleeps on it. */
public final class HandClock implements Clock {
    private long nanos;

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public void sleep(Duration duration) {
        nanos += duration.toNanos();
    }
}
