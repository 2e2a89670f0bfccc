package dev.weft.sql.trino.admission;

import java.util.function.LongSupplier;

/**
 * Finds what clients' queries cost a node beyond the time of their own threads: compiling, collecting, calls, and planning on a
 * gateway. For small queries that is half of the whole. It is what remains of the process's time when all that is known has been
 * taken away. The node's other duties remain too, so clients are blamed for no more than a multiple of their own time.
 */
final class IndirectCost {
    private static final int TIMES_DIRECT_MAX = 3;

    /** Compiling and collecting come after the work that causes them, but not by much. */
    private static final long CARRIED_NANOS_MAX = 500_000_000;

    private final LongSupplier cpuBesideTraining;
    private long explainedNanos;
    private long blameNanosMax;

    IndirectCost(LongSupplier cpuBesideTraining) {
        this.cpuBesideTraining = cpuBesideTraining;
        this.explainedNanos = cpuBesideTraining.getAsLong();
    }

    void noteClients(long cpuNanos) {
        explainedNanos += cpuNanos;
        blameNanosMax += TIMES_DIRECT_MAX * cpuNanos;
    }

    void noteSystem(long cpuNanos) {
        explainedNanos += cpuNanos;
    }

    /** Returns the cost since the last call. */
    long take() {
        long used = cpuBesideTraining.getAsLong();
        long cost = Math.clamp(used - explainedNanos, 0, blameNanosMax);
        // A turn is noted when it ends, by which time a part of it may have been taken as indirect.
        explainedNanos = Math.clamp(explainedNanos, used, used + CARRIED_NANOS_MAX);
        blameNanosMax = Math.min(blameNanosMax - cost, CARRIED_NANOS_MAX);
        return cost;
    }
}
