package dev.weft.tensor.elementwise;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * One loop for each function of a formula, so that each is compiled once and small. They read and write whole vectors,
 * so the strips must be padded, and the result must not overlap an operand.
 */
final class Strips {
    private Strips() {}

    /** @param rowBytes of each of the rows that lie in the strip one after another. Each begins at the start of a segment */
    static void apply(UnaryFunction function, long from, long to, int bytes, int rowBytes) {
        switch (function) {
            case NEGATE -> negate(from, to, bytes);
            case ABS -> abs(from, to, bytes);
            case SIGN -> sign(from, to, bytes);
            case SQRT -> sqrt(from, to, bytes);
            case RELU -> relu(from, to, bytes);
            case STEP -> step(from, to, bytes);
            case BFLOAT16 -> bfloat16(from, to, bytes);
            case INT8_SIGNED, INT8_UNSIGNED, INT8_RECTIFIED -> IntegerStrips.round(function, from, to, bytes, rowBytes);
            case EXP -> Transcendentals.exp(from, to, bytes);
            case LN -> Transcendentals.ln(from, to, bytes);
            case SIGMOID -> Transcendentals.sigmoid(from, to, bytes);
            case TANH -> Transcendentals.tanh(from, to, bytes);
            case GELU -> Transcendentals.gelu(from, to, bytes);
            case GELU_SLOPE -> Transcendentals.geluSlope(from, to, bytes);
        }
    }

    static void apply(BinaryFunction function, long left, long right, long to, int bytes) {
        switch (function) {
            case ADD -> add(left, right, to, bytes);
            case SUBTRACT -> subtract(left, right, to, bytes);
            case MULTIPLY -> multiply(left, right, to, bytes);
            case DIVIDE -> divide(left, right, to, bytes);
            case MAX -> max(left, right, to, bytes);
            case MIN -> min(left, right, to, bytes);
            case GATE -> gate(left, right, to, bytes);
        }
    }

    /** Copies exactly these bytes, and makes every NaN the same. */
    static void store(long from, long to, int bytes) {
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.blend(Float.NaN, x.eq(x).not()).intoMemorySegment(ALL, to + at, ORDER);
        }
        for (; at < bytes; at += Float.BYTES) {
            ALL.set(Raw.INT, to + at, Float.floatToIntBits(Raw.getFloat(from + at)));
        }
    }

    private static void negate(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.neg().intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void abs(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.abs().intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void sign(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.abs().blend(1f, x.compare(GT, 0f)).blend(-1f, x.lt(0)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void sqrt(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector z = x.sqrt();
            z.blend(0f, z.abs().lt(Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void relu(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.blend(0f, x.compare(LE, 0f)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void step(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector.zero(FLOATS).blend(1f, x.compare(GT, 0f)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void bfloat16(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            IntVector bits = x.reinterpretAsInts();
            FloatVector rounded = bits.add(0x7fff)
                    .add(bits.lanewise(LSHR, 16).and(1))
                    .and(0xffff0000)
                    .reinterpretAsFloats();
            // The comparison is false for NaN too.
            x.blend(rounded, x.abs().compare(GE, Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void add(long left, long right, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, left + at, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, right + at, ORDER);
            FloatVector z = x.add(y);
            z.blend(0f, z.abs().lt(Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void subtract(long left, long right, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, left + at, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, right + at, ORDER);
            FloatVector z = x.sub(y);
            z.blend(0f, z.abs().lt(Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void multiply(long left, long right, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, left + at, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, right + at, ORDER);
            FloatVector z = x.mul(y);
            z.blend(0f, z.abs().lt(Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void divide(long left, long right, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, left + at, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, right + at, ORDER);
            FloatVector z = x.div(y);
            z.blend(0f, z.abs().lt(Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void max(long left, long right, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, left + at, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, right + at, ORDER);
            x.max(y).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void min(long left, long right, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, left + at, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, right + at, ORDER);
            x.min(y).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void gate(long left, long right, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, left + at, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, right + at, ORDER);
            FloatVector.zero(FLOATS).blend(x, y.compare(GT, 0f)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }
}
