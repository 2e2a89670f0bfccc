package dev.weft.sql.trino.admission;

import dev.weft.sql.spi.statement.CpuAccount;
import dev.weft.training.scoring.CpuQuota;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * What clients' queries may take of a node's processors while it trains. Training is synchronous, so whatever one node
 * loses, all lose. The quota is a balance of CPU time that refills steadily. Brief work may overdraw it, and long work
 * then waits until the debt is repaid. Their {@link IndirectCost} is charged too, and gateways slow their {@link Pace} for a
 * node that is in debt.
 */
public final class TokenBucketQuota implements CpuQuota {
    /** A planning is held back only beyond this much processor time, which ordinary statements stay far below. */
    public static final Duration FREE_PLANNING = Duration.ofSeconds(2);

    private static final double SHARE = 0.2;

    /** What long work gets even when brief work has taken the whole share. */
    private static final double RESERVED_SHARE = 0.05;

    /**
     * What the gateways aim to leave to brief work. It takes from each node at a different moment, and each time the nodes behind
     * that one wait as well, so training loses about half as much again as is taken.
     */
    private static final double PACED_SHARE = SHARE - RESERVED_SHARE;

    private static final long SAVINGS_NANOS = 500_000_000;
    private static final long OVERDRAFT_NANOS = 1_000_000_000;

    private static final long INDIRECT_COST_EVERY_NANOS = 250_000_000;

    /** Beyond this, debt is forgiven, so that one step that could not be interrupted does not stop all queries for long. */
    private static final long DEBT_NANOS_MAX = 2 * OVERDRAFT_NANOS;

    /** A task that has used less than this, and is older than that, is held no longer. */
    private static final long TRIFLE_NANOS = 30_000_000;

    private static final long TRIFLE_AGE_NANOS_MAX = 2_000_000_000;

    private final BooleanSupplier training;
    private final LongSupplier clock;
    private final Balance shared;
    private final Balance reserved;
    private final Balance paced;
    private final IndirectCost indirect;
    private long refilledAt;
    private long indirectAt;

    /** @param cpuBesideTraining a clock of all the processor time that training has to do without, in nanoseconds */
    public TokenBucketQuota(
            int cores, BooleanSupplier training, LongSupplier nanoClock, LongSupplier cpuBesideTraining) {
        this.indirect = new IndirectCost(cpuBesideTraining);
        this.training = training;
        this.clock = nanoClock;
        this.shared = new Balance(SHARE * cores);
        this.reserved = new Balance(RESERVED_SHARE * cores);
        this.paced = new Balance(PACED_SHARE * cores);
        this.refilledAt = nanoClock.getAsLong();
        this.indirectAt = refilledAt;
    }

    /** Returns the account for starting, watching and ending tasks, which is charged but never held back. */
    public CpuAccount forOverhead() {
        return cpuNanos -> charge(cpuNanos, true);
    }

    /** Notes the time of the system's own queries, so that it is not taken for a cost of the clients'. */
    public synchronized void exempt(long cpuNanos) {
        indirect.noteSystem(cpuNanos);
    }

    /** Returns how long the node needs to repay what brief work has taken beyond its share, if it is sent nothing more. */
    public synchronized long recoveryNanos() {
        refill();
        return paced.nanosUntil(0);
    }

    @Override
    public void charge(long cpuNanos) {
        charge(cpuNanos, false);
    }

    @Override
    public long waitNanos() {
        return waitNanos(false);
    }

    synchronized void charge(long cpuNanos, boolean brief) {
        indirect.noteClients(cpuNanos, brief);
        refill();
        shared.add(-cpuNanos);
        (brief ? paced : reserved).add(-cpuNanos);
    }

    /** Returns how long it is until more work may be done. Zero means now. */
    synchronized long waitNanos(boolean brief) {
        refill();
        return brief ? shared.nanosUntil(-OVERDRAFT_NANOS) : Math.min(shared.nanosUntil(0), reserved.nanosUntil(0));
    }

    /**
     * Returns how long one task must wait. Requests are never held back, so a flood of them can keep the node in debt,
     * and every query that needs a moment of it would wait at each of its stages.
     */
    long waitNanos(boolean brief, long usedNanos, long ageNanos) {
        long wait = waitNanos(brief);
        return usedNanos < TRIFLE_NANOS ? Math.clamp(TRIFLE_AGE_NANOS_MAX - ageNanos, 0, wait) : wait;
    }

    private void refill() {
        long now = clock.getAsLong();
        double elapsed = training.getAsBoolean() ? now - refilledAt : Double.POSITIVE_INFINITY;
        IndirectCost.Blame blame = IndirectCost.Blame.NONE;
        if (now - indirectAt >= INDIRECT_COST_EVERY_NANOS) {
            blame = indirect.take(now - indirectAt);
            indirectAt = now;
        }
        shared.add(elapsed * shared.rate - blame.nanos());
        // The node holds long work back by itself, so that is no reason to start others' statements later.
        paced.add(elapsed * paced.rate - blame.ofBriefWork());
        reserved.add(elapsed * reserved.rate);
        refilledAt = now;
    }

    private static final class Balance {
        private final double rate;
        private double nanos = SAVINGS_NANOS;

        Balance(double rate) {
            this.rate = rate;
        }

        void add(double more) {
            nanos = Math.clamp(nanos + more, -DEBT_NANOS_MAX, SAVINGS_NANOS);
        }

        long nanosUntil(long level) {
            return (long) (Math.max(0, level - nanos) / rate);
        }
    }
}
