package dev.weft.sql.trino.admission;

import java.util.function.LongSupplier;

/**
 * Finds what clients' queries cost a node beyond the time of their own threads: compiling, collecting, calls, and planning on a
 * gateway. For small queries that is half of the whole. It is what remains of the process's time when all that is known has been
 * taken away. The system's queries have such costs too, so it is divided by the time of each kind's own threads. The node's other duties remain as well, so clients are blamed for no more than a multiple of their own time.
 */
final class IndirectCost {
    private static final int TIMES_DIRECT_MAX = 3;

    /** Compiling and collecting come after the work that causes them, but not by much. */
    private static final long CARRIED_NANOS_MAX = 500_000_000;

    /** Roughly how far back the work lies among which a cost is divided. */
    private static final double RECENT_NANOS = 2e9;

    record Blame(double nanos, double ofBriefWork) {
        static final Blame NONE = new Blame(0, 0);
    }

    private final LongSupplier cpuBesideTraining;
    private long explainedNanos;
    private long blameNanosMax;
    private double recentAll;
    private double recentClients;
    private double recentBrief;

    IndirectCost(LongSupplier cpuBesideTraining) {
        this.cpuBesideTraining = cpuBesideTraining;
        this.explainedNanos = cpuBesideTraining.getAsLong();
    }

    void noteClients(long cpuNanos, boolean brief) {
        recentAll += cpuNanos;
        recentClients += cpuNanos;
        recentBrief += brief ? cpuNanos : 0;
        explainedNanos += cpuNanos;
        blameNanosMax += TIMES_DIRECT_MAX * cpuNanos;
    }

    void noteSystem(long cpuNanos) {
        recentAll += cpuNanos;
        explainedNanos += cpuNanos;
    }

    /** Returns the cost since the last call. */
    Blame take(long elapsedNanos) {
        long used = cpuBesideTraining.getAsLong();
        long cost = Math.clamp((long) ((used - explainedNanos) * share(recentClients, recentAll)), 0, blameNanosMax);
        var blame = new Blame(cost, cost * share(recentBrief, recentClients));
        double kept = RECENT_NANOS / (RECENT_NANOS + elapsedNanos);
        recentAll *= kept;
        recentClients *= kept;
        recentBrief *= kept;
        // A turn is noted when it ends, by which time a part of it may have been taken as indirect.
        explainedNanos = Math.clamp(explainedNanos, used, used + CARRIED_NANOS_MAX);
        blameNanosMax = Math.min(blameNanosMax - cost, CARRIED_NANOS_MAX);
        return blame;
    }

    private static double share(double part, double whole) {
        return whole > 0 ? part / whole : 0;
    }
}
