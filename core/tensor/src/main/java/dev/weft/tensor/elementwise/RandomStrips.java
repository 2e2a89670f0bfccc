package dev.weft.tensor.elementwise;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.LONGS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.weft.tensor.Formula.Distribution;
import dev.weft.tensor.SplitMix;
import dev.weft.tensor.raw.HashCounters;
import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/** Random numbers, each made from the 64-bit hash of its own counter. Normal ones use the Box-Muller transform. */
final class RandomStrips {
    private static final long LOW = 0xffffffffL;
    /** The coefficients of sin(pi * x) / x as a polynomial in x^2, for |x| up to 1/2, from the highest power. */
    private static final float[] SINE = {
        7.755863667e-02f, -5.982412100e-01f, 2.550069571e+00f, -5.167709827e+00f, 3.141592741e+00f
    };

    private RandomStrips() {}

    /** Fills a strip with random numbers. It writes whole vectors, also to the spare strip. */
    static void fill(Distribution distribution, long counter, long to, long spare, int bytes) {
        if (distribution == Distribution.UNIFORM) {
            hash(counter, 0, to, bytes);
            toFraction(to, 24, 0, bytes);
            return;
        }
        hash(counter, 0, spare, bytes);
        toFraction(spare, 31, 1, bytes);
        Transcendentals.ln(spare, spare, bytes);
        hash(counter, Integer.SIZE, to, bytes);
        toFraction(to, 23, 1, bytes);
        boxMuller(spare, to, bytes);
    }

    /** Writes the top 32 bits of each counter's hash, after the hash has been shifted left. */
    private static void hash(long counter, int shift, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES, counter += Raw.LANES * SplitMix.STEP) {
            LongVector steps = LongVector.fromArray(LONGS, HashCounters.EVEN_LANE_STEPS, 0);
            LongVector even = steps.add(counter);
            even = even.lanewise(XOR, even.lanewise(LSHR, 30)).mul(SplitMix.FIRST);
            even = even.lanewise(XOR, even.lanewise(LSHR, 27)).mul(SplitMix.SECOND);
            even = even.lanewise(XOR, even.lanewise(LSHR, 31)).lanewise(LSHL, shift);
            LongVector odd = steps.add(counter + SplitMix.STEP);
            odd = odd.lanewise(XOR, odd.lanewise(LSHR, 30)).mul(SplitMix.FIRST);
            odd = odd.lanewise(XOR, odd.lanewise(LSHR, 27)).mul(SplitMix.SECOND);
            odd = odd.lanewise(XOR, odd.lanewise(LSHR, 31)).lanewise(LSHL, shift);
            even.lanewise(LSHR, Integer.SIZE).or(odd.and(~LOW)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    /** Reads the top bits of each hash as a binary fraction. Setting the last of them keeps it off zero. */
    private static void toFraction(long to, int bits, int lastBit, int bytes) {
        float unit = 1f / (1L << bits);
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            IntVector whole = IntVector.fromMemorySegment(INTS, ALL, to + at, ORDER)
                    .lanewise(LSHR, Integer.SIZE - bits)
                    .or(lastBit);
            ((FloatVector) whole.convert(I2F, 0)).mul(unit).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void boxMuller(long logarithms, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector logarithm = FloatVector.fromMemorySegment(FLOATS, ALL, logarithms + at, ORDER);
            FloatVector fraction = FloatVector.fromMemorySegment(FLOATS, ALL, to + at, ORDER);
            FloatVector turn = fraction.sub(0.5f);
            FloatVector square = turn.mul(turn);
            FloatVector p = FloatVector.broadcast(FLOATS, SINE[0]);
            for (int i = 1; i < SINE.length; i++) {
                p = square.fma(p, square.broadcast(SINE[i]));
            }
            logarithm.mul(-2).abs().sqrt().mul(turn.mul(p)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }
}
