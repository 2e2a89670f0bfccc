package dev.weft.training.input.scan;

import java.util.Arrays;

/**
 * Which ranks a sample takes. Its rows are in <em>strata</em>, which are the classes of a label, or else all in one.
 *
 * @param all every row up to this rank is taken
 * @param byStratum and so is every row up to its stratum's
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record RankBounds(long all, long[] byStratum) {
    /** Estimates each stratum's rows from how many are within these bounds. */
    long[] rowsBehind(long[] within) {
        long[] rows = new long[within.length];
        Arrays.setAll(rows, at -> Math.round(within[at] / (0.5 + Math.max(all, byStratum[at]) * 0x1p-64)));
        return rows;
    }
}
