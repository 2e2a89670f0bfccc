package dev.weft.sql.io.generate;

import static dev.weft.tensor.SplitMix.STEP;
import static dev.weft.tensor.SplitMix.mix;

/**
 * The random numbers of one row: a SplitMix64 sequence. It uses StrictMath, so every processor gives the same numbers.
 */
final class RowRandom {
    private long state;

    RowRandom(long seed, String table, long row) {
        state = mix(mix(mix(seed) + table.hashCode()) + row * STEP);
    }

    long bits() {
        state += STEP;
        return mix(state);
    }

    /** A uniform number from 0 up to, but not including, 1. */
    double uniform() {
        return (bits() >>> 11) * 0x1p-53;
    }

    boolean chance(double probability) {
        return uniform() < probability;
    }

    int below(int bound) {
        return (int) (uniform() * bound);
    }

    /** A number with mean 0 and variance 1. It is the sum of four uniform numbers, which is bell-shaped enough. */
    double bell() {
        return (uniform() + uniform() + uniform() + uniform() - 2) * Math.sqrt(3);
    }

    /** A key from 1 to {@code keys}, where key k comes about 1/k as often as key 1. */
    long zipf(long keys) {
        return Math.min(keys, (long) StrictMath.exp(uniform() * StrictMath.log(keys + 1.0)));
    }
}
