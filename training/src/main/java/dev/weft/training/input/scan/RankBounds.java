package dev.weft.training.input.scan;

/**
 * Which ranks a sample takes. Its rows are in <em>strata</em>, which are the classes of a label, or else all in one.
 *
 * @param all every row up to this rank is taken
 * @param byStratum and so is every row up to its stratum's
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record RankBounds(long all, long[] byStratum) {}
