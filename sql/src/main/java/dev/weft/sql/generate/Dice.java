package dev.weft.sql.generate;

/** The random numbers of one row: a SplitMix64 sequence. It uses StrictMath, so every processor rolls alike. */
final class Dice {
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    private long state;

    Dice(long seed, String table, long row) {
        state = mix(mix(mix(seed) + table.hashCode()) + row * GOLDEN_GAMMA);
    }

    long bits() {
        state += GOLDEN_GAMMA;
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

    private static long mix(long value) {
        value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
        return value ^ (value >>> 31);
    }
}
