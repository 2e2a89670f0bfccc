package dev.weft.algebra.unroll;

import dev.weft.algebra.Scalar;

/**
 * The key of a random matrix: a hash, of 53 bits so that a double holds it exactly.
 *
 * @param everyIteration whether each iteration draws anew, as dropout does
 */
record RandomKey(long seed, Scalar stream, boolean everyIteration) implements Scalar {
    @Override
    public double at(long iteration) {
        long hash = mix(mix(seed) + Double.doubleToLongBits(stream.at(iteration) + 0.0));
        return mix(hash + (everyIteration ? iteration + 1 : 0)) >>> 11;
    }

    @Override
    public boolean varies() {
        return everyIteration || stream.varies();
    }

    /** One step of SplitMix64. Stored models depend on it: it must never change. */
    private static long mix(long state) {
        long bits = state + 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
