package dev.weft.training.encoding.drift;

import java.util.Arrays;

/**
 * How far a column's rows are from the fitted ones. journal/explaining-and-drift.md has the reasons for the figures.
 *
 * @param size the population stability index, which is 0 for equal distributions
 * @param alarming whether that is large, and also more than chance gives with so many rows
 */
public record Drift(double size, boolean alarming) {
    private static final double ALARMING_SIZE = 0.1;

    /** An empty bucket counts as having this share. */
    private static final double SHARE_MIN = 1e-4;

    /** Chance gives an alarm less often than once in e to this power, which is a million. */
    private static final double SURPRISE = 13.8;

    /** The statistic of nearly empty buckets is about this much larger than a chi-square. */
    private static final double SPARSE_BUCKETS = 1.25;

    /** Compares the counts of two samples. Whether they differ at all is decided by a G-test. */
    static Drift between(long[] fitted, long[] seen) {
        return between(fitted, seen, 1);
    }

    /** @param tests how many such comparisons are made for the column */
    static Drift between(long[] fitted, long[] seen, int tests) {
        double fittedRows = (double) Arrays.stream(fitted).sum();
        double seenRows = (double) Arrays.stream(seen).sum();
        double size = 0;
        double statistic = 0;
        int buckets = 0;
        for (int bucket = 0; bucket < fitted.length; bucket++) {
            double pooled = (fitted[bucket] + seen[bucket]) / (fittedRows + seenRows);
            double before = fitted[bucket] / fittedRows;
            double now = seen[bucket] / seenRows;
            buckets += pooled > 0 ? 1 : 0;
            size += (now - before) * StrictMath.log(Math.max(now, SHARE_MIN) / Math.max(before, SHARE_MIN));
            statistic += before > 0 ? 2 * fitted[bucket] * StrictMath.log(before / pooled) : 0;
            statistic += now > 0 ? 2 * seen[bucket] * StrictMath.log(now / pooled) : 0;
        }
        return of(size, statistic, Math.max(1, buckets - 1), tests);
    }

    /**
     * @param statistic is a chi-square with so many degrees of freedom, if nothing has changed
     * @param tests how many such are made for the column
     */
    static Drift of(double size, double statistic, int freedom, int tests) {
        double surprise = SURPRISE + StrictMath.log(tests);
        // This is Laurent and Massart's bound on the tail.
        double limit = SPARSE_BUCKETS * freedom + 2 * Math.sqrt(freedom * surprise) + 2 * surprise;
        return new Drift(size, size >= ALARMING_SIZE && statistic > limit);
    }

    Drift orWorse(Drift other) {
        return new Drift(Math.max(size, other.size), alarming || other.alarming);
    }
}
