package dev.weft.tensor.product;

import static dev.weft.tensor.product.IntegerBlock.RUN;
import static dev.weft.tensor.product.Packing.PANEL;
import static dev.weft.tensor.product.Packing.PANEL_ROW_BYTES;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;

import dev.weft.tensor.Quantization;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/** Computes the sums of a segment of integers with the float32 kernel, in which they are exact, since they stay below 2^22. */
final class FloatSegmentSums {
    /** An integer of a magnitude below 2^22, plus this, is as much greater in its bits as in its value. */
    private static final float OFFSET = 0x1.8p23f;

    private static final Scratch LEFT = new Scratch();
    private static final Scratch RIGHT = new Scratch();

    private FloatSegmentSums() {}

    /** Multiplies rows and panels of {@link IntegerBlock}s into {@code rows} by {@code cols} ints. */
    static void compute(long left, long right, int rows, int depth, int cols, long sums) {
        MemorySegment a = LEFT.take(Packing.leftBytes(rows, depth));
        MemorySegment b = RIGHT.take(Packing.rightBytes(depth, PANEL));
        // The floats have the first bytes of all words, then the second ones, and so on.
        loopWiden(left, depth, rows, depth, a.address(), Packing.LEFT_ROW_BYTES, depth);
        CacheBlocking product = new CacheBlocking(
                new Packed(a, rows, depth, Packed.Side.LEFT, Quantization.NONE, false),
                new Packed(b, PANEL, depth, Packed.Side.RIGHT, Quantization.NONE, false),
                false,
                Summation.FLOAT32,
                0);
        int words = depth / Integer.BYTES;
        long stride = (long) cols * Float.BYTES;
        for (long col = 0; col < cols; col += PANEL) {
            long panel = right + col / RUN * RUN * depth + col % RUN * Integer.BYTES;
            loopWiden(
                    panel,
                    RUN * Integer.BYTES,
                    words,
                    PANEL_ROW_BYTES,
                    b.address(),
                    PANEL_ROW_BYTES,
                    (long) words * PANEL_ROW_BYTES);
            product.multiply(Span.of(rows), Span.of(PANEL), sums + col * Float.BYTES, stride);
        }
        loopToInts(sums, rows * stride);
    }

    /** Turns each word of some rows into four floats, which lie {@code apart} bytes apart. */
    private static void loopWiden(
            long from, int fromStride, int rows, int rowBytes, long to, int toStride, long apart) {
        for (long row = 0; row < rows; row++) {
            for (int at = 0; at < rowBytes; at += VECTOR_BYTES) {
                IntVector words = IntVector.fromMemorySegment(INTS, ALL, from + row * fromStride + at, ORDER);
                long target = to + row * toStride + at;
                for (int part = 0; part < Integer.BYTES; part++) {
                    words.lanewise(LSHL, 24 - Byte.SIZE * part)
                            .lanewise(ASHR, 24)
                            .convert(I2F, 0)
                            .intoMemorySegment(ALL, target + part * apart, ORDER);
                }
            }
        }
    }

    private static void loopToInts(long sums, long bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector.fromMemorySegment(FLOATS, ALL, sums + at, ORDER)
                    .add(OFFSET)
                    .reinterpretAsInts()
                    .sub(Float.floatToRawIntBits(OFFSET))
                    .intoMemorySegment(ALL, sums + at, ORDER);
        }
    }
}
