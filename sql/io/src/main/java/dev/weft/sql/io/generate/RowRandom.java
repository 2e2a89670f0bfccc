package dev.weft.sql.io.generate;

import static dev.weft.tensor.SplitMix.STEP;
import static dev.weft.tensor.SplitMix.mix;

/** The random numbers of one row: a SplitMix64 sequence. It uses StrictMath, so every processor rolls alike. */
final class RowRandom {
    private long state;

    RowRandom(long seed, String table, long row) {
        state = mix(mix(mix(seed) + table.hashCode()) + row * STEP);
    }

    long bits() {
        state += STEP;
        return mix(state);
    }

    /** From 0 up to, but not including, 1. */
    double uniform() {
        return (bits() >>> 11) * 0x1p-53;
    }

    boolean chance(double probability) {
        return uniform() < probability;
    }

    int below(int bound) {
        return (int) (uniform() * bound);
    }

    /** Mean 0 and variance 1: the sum of four uniform numbers is bell-shaped enough. */
    double bell() {
        return (uniform() + uniform() + uniform() + uniform() - 2) * Math.sqrt(3);
    }

    /** From 1 to {@code keys}, key k about 1/k as often as key 1. */
    long zipf(long keys) {
        return Math.min(keys, (long) StrictMath.exp(uniform() * StrictMath.log(keys + 1.0)));
    }
}
