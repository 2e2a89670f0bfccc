package dev.weft.cluster.base;

import java.time.Duration;

/** A moment on a monotonic clock, by which several steps together must be done. */
public record Deadline(Clock clock, long atNanos) {
    public static Deadline after(Duration duration, Clock clock) {
        return new Deadline(clock, clock.nanos() + duration.toNanos());
    }

    public static Deadline after(Duration duration) {
        return after(duration, Clock.SYSTEM);
    }

    public boolean passed() {
        return clock.nanos() - atNanos >= 0;
    }

    public Duration remaining() {
        return Duration.ofNanos(Math.max(0, atNanos - clock.nanos()));
    }

    public Duration remainingUpTo(Duration limit) {
        Duration remaining = remaining();
        return remaining.compareTo(limit) < 0 ? remaining : limit;
    }
}
