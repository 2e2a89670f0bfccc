package dev.weft.tensor.fold;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.LONGS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.SplitMix;
import dev.weft.tensor.raw.HashCounters;
import dev.weft.tensor.raw.Raw;
import java.lang.ref.Reference;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;

/**
 * A matrix's fingerprint is the sum, modulo 2^64, of a hash of each element's position and bits. However a matrix is
 * cut into tiles, their fingerprints add up to that of the whole. All NaNs count as one. It detects accidents, not
 * forgery.
 */
public final class Fingerprint {
    private Fingerprint() {}

    /** The fingerprint of one tile. The origins are the position of its first element in the whole matrix. */
    public static long of(Matrix tile, long key, int rowOrigin, int colOrigin) {
        long from = Raw.address(tile);
        long sum = 0;
        for (int row = 0; row < tile.rows(); row++) {
            long counter = HashCounters.counter(key, (long) rowOrigin + row, colOrigin);
            sum += ofRow(from + row * Raw.strideBytes(tile), (long) tile.cols() * Float.BYTES, counter);
        }
        Reference.reachabilityFence(tile);
        return sum;
    }

    private static long ofRow(long from, long bytes, long counter) {
        LongVector sums = LongVector.zero(LONGS);
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES, counter += Raw.LANES * SplitMix.STEP) {
            LongVector steps = LongVector.fromArray(LONGS, HashCounters.EVEN_LANE_STEPS, 0);
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            LongVector pairs = x.blend(Float.NaN, x.eq(x).not()).reinterpretAsLongs();
            LongVector even = steps.add(counter).lanewise(XOR, pairs.and(0xffffffffL));
            even = even.lanewise(XOR, even.lanewise(LSHR, 30)).mul(SplitMix.FIRST);
            even = even.lanewise(XOR, even.lanewise(LSHR, 27)).mul(SplitMix.SECOND);
            LongVector odd = steps.add(counter + SplitMix.STEP).lanewise(XOR, pairs.lanewise(LSHR, 32));
            odd = odd.lanewise(XOR, odd.lanewise(LSHR, 30)).mul(SplitMix.FIRST);
            odd = odd.lanewise(XOR, odd.lanewise(LSHR, 27)).mul(SplitMix.SECOND);
            sums = even.lanewise(XOR, even.lanewise(LSHR, 31))
                    .add(odd.lanewise(XOR, odd.lanewise(LSHR, 31)))
                    .add(sums);
        }
        long sum = LongVector.zero(LONGS).add(sums).reduceLanes(ADD);
        for (; at < bytes; at += Float.BYTES, counter += SplitMix.STEP) {
            sum += SplitMix.mix(counter ^ Integer.toUnsignedLong(Float.floatToIntBits(Raw.getFloat(from + at))));
        }
        return sum;
    }
}
