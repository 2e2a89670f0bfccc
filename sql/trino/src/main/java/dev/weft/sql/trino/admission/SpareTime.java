package dev.weft.sql.trino.admission;

import java.util.function.LongSupplier;

/**
 * Spaces the statements that need no query, and that are beyond their users' shares. They go at once while the node has time to
 * spare. While it trains and is in debt, they together keep to a share that lets the debt be repaid.
 */
public final class SpareTime {
    private static final double SHARE = 0.12;
    private static final double SMOOTHING = 0.02;

    /** What a statement's request and reply cost, on other threads. */
    private static final long REQUEST_NANOS = 500_000;

    private final LongSupplier debtNanos;
    private final LongSupplier clock;
    private final int cores;
    private double usualNanos;
    private long nextTurn;

    public SpareTime(int cores, LongSupplier debtNanos, LongSupplier nanoClock) {
        this.cores = cores;
        this.debtNanos = debtNanos;
        this.clock = nanoClock;
        this.nextTurn = nanoClock.getAsLong();
    }

    /** Takes the next turn, and returns how long it is until then. */
    public synchronized long takeTurn() {
        long now = clock.getAsLong();
        long wait = Math.clamp(nextTurn - now, 0, debtNanos.getAsLong());
        nextTurn = now + wait + (long) ((usualNanos + REQUEST_NANOS) / (SHARE * cores));
        return wait;
    }

    public synchronized void noteCost(long cpuNanos) {
        usualNanos += SMOOTHING * ((double) cpuNanos - usualNanos);
    }
}
