package dev.weft.tensor.elementwise;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.MAX;

import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/** Rounds each segment of a strip to whole multiples of its scale. As in {@link Strips}, both strips must be padded and apart. */
final class IntegerStrips {
    private static final int SEGMENT_BYTES = Quantization.SEGMENT * Float.BYTES;

    /** Around this number the floats are the integers, so adding it rounds, with ties to even. */
    private static final float ROUNDER = 0x1.8p23f;

    private IntegerStrips() {}

    static void round(UnaryFunction function, long from, long to, int bytes, int rowBytes) {
        Quantization quantization = function.quantization();
        for (int row = 0; row < bytes; row += rowBytes) {
            for (int at = row; at < row + rowBytes; at += SEGMENT_BYTES) {
                int length = Math.min(SEGMENT_BYTES, row + rowBytes - at);
                float scale = quantization.scale(largestMagnitude(from + at, length));
                if (Float.isNaN(scale)) {
                    Raw.copy(from + at, to + at, length);
                } else if (function == UnaryFunction.INT8_RECTIFIED) {
                    roundKeepingPositive(from + at, to + at, length, scale);
                } else {
                    roundToNearest(from + at, to + at, length, scale);
                }
            }
        }
    }

    /** It compares the values' bits, among which a NaN's are the largest. */
    private static float largestMagnitude(long from, int bytes) {
        IntVector largest = IntVector.zero(INTS);
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES) {
            largest = IntVector.fromMemorySegment(INTS, ALL, from + at, ORDER)
                    .and(Integer.MAX_VALUE)
                    .max(largest);
        }
        int bits = IntVector.zero(INTS).max(largest).reduceLanes(MAX);
        for (; at < bytes; at += Float.BYTES) {
            bits = Math.max(bits, ALL.get(Raw.INT, from + at) & Integer.MAX_VALUE);
        }
        return Float.intBitsToFloat(bits);
    }

    private static void roundToNearest(long from, long to, int bytes, float scale) {
        float rounder = ROUNDER * scale;
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.add(rounder).sub(rounder).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void roundKeepingPositive(long from, long to, int bytes, float scale) {
        float rounder = ROUNDER * scale;
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.add(rounder)
                    .sub(rounder)
                    .blend(scale, x.lt(scale).andNot(x.eq(0f)))
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
    }
}
