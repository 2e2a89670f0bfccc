package dev.weft.tensor;

/** SplitMix64 (Steele, Lea and Flood, 2014), used as a hash of a key and an element's position. */
final class Mixer {
    static final long STEP = 0x9e3779b97f4a7c15L;
    static final long FIRST = 0xbf58476d1ce4e5b9L;
    static final long SECOND = 0x94d049bb133111ebL;

    /** How far the counter of each even lane of a vector of floats is ahead of the first lane's. */
    static final long[] EVEN_LANE_STEPS = new long[Raw.LANES / 2];

    static {
        for (int lane = 0; lane < EVEN_LANE_STEPS.length; lane++) {
            EVEN_LANE_STEPS[lane] = 2 * lane * STEP;
        }
    }

    private Mixer() {}

    /** Every row is a stream of its own, and the next column's counter is one {@link #STEP} further. */
    static long counter(long key, long row, long col) {
        return mix(mix(key + STEP) + row * STEP) + col * STEP;
    }

    static long mix(long x) {
        x = (x ^ (x >>> 30)) * FIRST;
        x = (x ^ (x >>> 27)) * SECOND;
        return x ^ (x >>> 31);
    }
}
