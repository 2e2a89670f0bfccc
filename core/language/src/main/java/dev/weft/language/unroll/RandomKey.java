package dev.weft.language.unroll;

import dev.weft.language.Scalar;
import dev.weft.tensor.SplitMix;

/**
 * The key of a random matrix: a hash, of 53 bits so that a double holds it exactly.
 *
 * @param everyIteration whether each iteration draws anew, as dropout does
 */
record RandomKey(long seed, Scalar stream, boolean everyIteration) implements Scalar {
    @Override
    public double at(long iteration) {
        long hash = next(next(seed) + Double.doubleToLongBits(stream.at(iteration) + 0.0));
        return next(hash + (everyIteration ? iteration + 1 : 0)) >>> 11;
    }

    @Override
    public boolean varies() {
        return everyIteration || stream.varies();
    }

    private static long next(long state) {
        return SplitMix.mix(state + SplitMix.STEP);
    }
}
