package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.BYTE;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INT;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.LANES;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.wire.IntegerBlocks.NARROW;
import static dev.weft.tensor.wire.IntegerBlocks.NOT_INTEGERS;
import static dev.weft.tensor.wire.IntegerBlocks.VALUES_MAX;
import static jdk.incubator.vector.VectorOperators.B2I;
import static jdk.incubator.vector.VectorOperators.I2B;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * The quick form for values that are 8-bit integers, for links whose bytes cost less than {@link IntegerRows} does. Each block of a
 * row is a byte for its unit, and a signed byte for each value.
 *
 * <p>Adding an <i>anchor</i> of 1.5 * 2^23 units to a value leaves its integer in the sum's lowest byte.
 */
final class ByteRows {
    private static final int FRACTION_BITS = Float.PRECISION - 1;

    /** The anchor's exponent is this much above that of the block's largest value, which so has seven bits. */
    private static final int ANCHOR_ABOVE_LARGEST = FRACTION_BITS - 6;

    private static final int FINITE_EXPONENT_MAX = 254;

    private ByteRows() {}

    static long bytes(int rows, int cols) {
        return rows * ((long) cols + Math.ceilDiv(cols, VALUES_MAX));
    }

    /** Returns the end of the message, or {@link IntegerBlocks#NOT_INTEGERS}. */
    static long encode(Matrix in, long to) {
        long start = Raw.address(in);
        for (int row = 0; row < in.rows(); row++) {
            for (int col = 0; col < in.cols(); col += VALUES_MAX) {
                long from = start + in.byteOffset(row, col);
                int count = Math.min(VALUES_MAX, in.cols() - col);
                int exponent = (largest(from, count) >>> FRACTION_BITS) + ANCHOR_ABOVE_LARGEST;
                if (exponent > FINITE_EXPONENT_MAX || !narrow(from, count, anchor(exponent), to + 1)) {
                    return NOT_INTEGERS;
                }
                ALL.set(BYTE, to, (byte) exponent);
                to += 1 + count;
            }
        }
        return to;
    }

    static void decode(long from, long end, Matrix out) {
        MatrixCodec.requireRoom(from + bytes(out.rows(), out.cols()), end);
        long start = Raw.address(out);
        for (int row = 0; row < out.rows(); row++) {
            for (int col = 0; col < out.cols(); col += VALUES_MAX) {
                int count = Math.min(VALUES_MAX, out.cols() - col);
                widen(
                        from + 1,
                        count,
                        anchor(Byte.toUnsignedInt(ALL.get(BYTE, from))),
                        start + out.byteOffset(row, col));
                from += 1 + count;
            }
        }
    }

    private static int anchor(int exponent) {
        return (2 * exponent + 1) << (FRACTION_BITS - 1);
    }

    private static int largest(long from, int count) {
        int whole = count - count % LANES;
        int bits = IntegerBlocks.largest(from, whole);
        for (long i = whole; i < count; i++) {
            bits = Math.max(bits, ALL.get(INT, from + i * Float.BYTES) & Integer.MAX_VALUE);
        }
        return bits;
    }

    /** Tells whether the bytes hold the values exactly. */
    private static boolean narrow(long from, int count, int anchor, long to) {
        float offset = Float.intBitsToFloat(anchor);
        IntVector lost = IntVector.zero(INTS);
        long i = 0;
        for (; i + NARROW.length() <= count; i += LANES) {
            FloatVector value = FloatVector.fromMemorySegment(FLOATS, ALL, from + i * Float.BYTES, ORDER);
            FloatVector anchored = value.add(offset);
            lost = anchored.sub(offset)
                    .reinterpretAsInts()
                    .lanewise(XOR, value.reinterpretAsInts())
                    .or(lost);
            ((ByteVector) anchored.reinterpretAsInts().convertShape(I2B, NARROW, 0))
                    .intoMemorySegment(ALL, to + i, ORDER);
        }
        int lostBits = IntVector.zero(INTS).or(lost).reduceLanes(OR);
        for (; i < count; i++) {
            float value = Raw.getFloat(from + i * Float.BYTES);
            lostBits |= Float.floatToRawIntBits(value + offset - offset) ^ Float.floatToRawIntBits(value);
            ALL.set(BYTE, to + i, (byte) Float.floatToRawIntBits(value + offset));
        }
        return lostBits == 0;
    }

    private static void widen(long from, int count, int anchor, long to) {
        float offset = Float.intBitsToFloat(anchor);
        long i = 0;
        for (; i + NARROW.length() <= count; i += LANES) {
            IntVector integers = (IntVector)
                    ByteVector.fromMemorySegment(NARROW, ALL, from + i, ORDER).convertShape(B2I, INTS, 0);
            integers.add(anchor).reinterpretAsFloats().sub(offset).intoMemorySegment(ALL, to + i * Float.BYTES, ORDER);
        }
        for (; i < count; i++) {
            Raw.setFloat(to + i * Float.BYTES, Float.intBitsToFloat(anchor + ALL.get(BYTE, from + i)) - offset);
        }
    }
}
