package dev.weft.sql.engine.admission;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * What clients' queries may take of a node's processors while it trains. Training is synchronous, so whatever one node
 * loses, all lose. The ration is a balance of CPU time that refills steadily. Brief work may overdraw it, and long work
 * then waits until the debt is repaid.
 */
public final class CpuRation {
    private static final double SHARE = 0.2;
    private static final long SAVINGS_NANOS = 500_000_000;
    private static final long OVERDRAFT_NANOS = 1_000_000_000;

    /** Beyond this, debt is forgiven, so that one step that could not be interrupted does not stop all queries for long. */
    private static final long DEBT_NANOS_MAX = 2 * OVERDRAFT_NANOS;

    private final double refillRate;
    private final BooleanSupplier training;
    private final LongSupplier clock;
    private long balanceNanos = SAVINGS_NANOS;
    private long refilledAt;

    public CpuRation(int cores, BooleanSupplier training, LongSupplier nanoClock) {
        this.refillRate = SHARE * cores;
        this.training = training;
        this.clock = nanoClock;
        this.refilledAt = nanoClock.getAsLong();
    }

    synchronized void charge(long cpuNanos) {
        refill();
        balanceNanos = Math.max(-DEBT_NANOS_MAX, balanceNanos - cpuNanos);
    }

    /** How long until more work may be done. Zero means now. */
    synchronized long waitNanos(boolean brief) {
        refill();
        return (long) (Math.max(0, (brief ? -OVERDRAFT_NANOS : 0) - balanceNanos) / refillRate);
    }

    private void refill() {
        long now = clock.getAsLong();
        balanceNanos = training.getAsBoolean()
                ? Math.min(SAVINGS_NANOS, balanceNanos + (long) ((now - refilledAt) * refillRate))
                : SAVINGS_NANOS;
        refilledAt = now;
    }
}
