package dev.weft.cluster.base;

/** A token bucket that starts full. It is not thread-safe. */
public final class RateBudget {
    private final long burst;
    private final long perSecond;
    private final Clock clock;
    private double left;
    private long filledAtNanos;

    public RateBudget(long burst, long perSecond, Clock clock) {
        this.burst = burst;
        this.perSecond = perSecond;
        this.clock = clock;
        left = burst;
        filledAtNanos = clock.nanos();
    }

    /** Takes the amount if that much is left, and otherwise nothing. */
    public boolean trySpend(long amount) {
        long now = clock.nanos();
        left = Math.min(burst, left + (now - filledAtNanos) / 1e9 * perSecond);
        filledAtNanos = now;
        if (left < amount) {
            return false;
        }
        left -= amount;
        return true;
    }
}
