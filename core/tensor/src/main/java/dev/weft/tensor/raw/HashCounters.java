package dev.weft.tensor.raw;

import static dev.weft.tensor.SplitMix.STEP;
import static dev.weft.tensor.SplitMix.mix;

/** The counters from which {@link SplitMix} makes a hash of a key and an element's position. */
public final class HashCounters {

    /** How far the counter of each even lane of a vector of floats is ahead of the first lane's. */
    public static final long[] EVEN_LANE_STEPS = new long[Raw.LANES / 2];

    static {
        for (int lane = 0; lane < EVEN_LANE_STEPS.length; lane++) {
            EVEN_LANE_STEPS[lane] = 2 * lane * STEP;
        }
    }

    private HashCounters() {}

    /**
     * The counter of one element. Every row is a stream of its own, and the next column's counter is one {@link
     * SplitMix#STEP} further.
     */
    public static long counter(long key, long row, long col) {
        return mix(mix(key + STEP) + row * STEP) + col * STEP;
    }
}
