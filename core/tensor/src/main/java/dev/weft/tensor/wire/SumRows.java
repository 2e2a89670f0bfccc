package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.BYTE;
import static dev.weft.tensor.raw.Raw.LONGS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static jdk.incubator.vector.VectorOperators.D2F;
import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The integer form for partial sums, which are doubles on a coarse grid. Both ends have the gate, so no bitmap is sent. A block
 * whose grid is too fine for {@link IntegerBlocks} goes as it is.
 */
final class SumRows extends IntegerRows {
    private static final byte DOUBLES_AS_THEY_ARE = 3;
    private static final VectorSpecies<Double> DOUBLES = LONGS.withLanes(double.class);
    private static final VectorSpecies<Float> HALF =
            VectorSpecies.of(float.class, VectorShape.forBitSize(DOUBLES.vectorBitSize() / 2));

    private final boolean adds;

    /** @param adds whether decoding adds to the sums, where it would otherwise replace them */
    SumRows(Matrix sums, @Nullable Matrix gate, boolean adds) {
        super(sums, sums.cols() / 2, gate);
        this.adds = adds;
    }

    @Override
    long encodeBlock(int row, int col, int width, long to) {
        long from = start + matrix.byteOffset(row, 2 * col);
        long gates = gates(row, col);
        if (toFloats(from, width, gates == 0 ? values : whole)) {
            int count = gates == 0 ? width : keepOpen(whole, gates, width);
            ALL.set(BYTE, to, count == 0 ? NONE : EVERY);
            long end = count == 0 ? to + 1 : encodeValues(count, IntegerBlocks.BITS_MAX, to + 1);
            if (end != IntegerBlocks.NOT_INTEGERS) {
                return end;
            }
        }
        ALL.set(BYTE, to, DOUBLES_AS_THEY_ARE);
        Raw.copy(from, to + 1, (long) width * Double.BYTES);
        return to + 1 + (long) width * Double.BYTES;
    }

    @Override
    long decodeBlock(long from, long end, int row, int col, int width) {
        long to = start + matrix.byteOffset(row, 2 * col);
        long bytes = (long) width * Double.BYTES;
        long gates = gates(row, col);
        if (!adds) {
            ALL.asSlice(to, bytes).fill((byte) 0);
        }
        byte kind = ALL.get(BYTE, from++);
        if (kind == NONE) {
            return from;
        }
        if (kind == DOUBLES_AS_THEY_ARE) {
            MatrixCodec.requireRoom(from + bytes, end);
            for (long i = 0; i < width; i++) {
                if (gates == 0 || Raw.getFloat(gates + i * Float.BYTES) > 0) {
                    add(to + i * Double.BYTES, ALL.get(JAVA_DOUBLE_UNALIGNED, from + i * Double.BYTES));
                }
            }
            return from + bytes;
        }
        MatrixCodec.require(kind == EVERY, "a block is of an unknown kind");
        from = decodeValues(from, end, gates == 0 ? width : keepOpen(gates, gates, width));
        if (gates != 0) {
            Bitmaps.expandRow(bitmap, values, whole, whole, width);
        }
        addFloats(gates == 0 ? values : whole, width, to);
        return from;
    }

    private int keepOpen(long from, long gates, int width) {
        return (int) (Bitmaps.compressRow(from, gates, width, bitmap, values) - values) / Float.BYTES;
    }

    /** Tells whether floats hold the sums exactly. A zero becomes -0, so that only the gate decides which are left out. */
    private static boolean toFloats(long from, int count, long to) {
        LongVector lost = LongVector.zero(LONGS);
        long i = 0;
        for (; i + DOUBLES.length() <= count; i += DOUBLES.length()) {
            DoubleVector sum = DoubleVector.fromMemorySegment(DOUBLES, ALL, from + i * Double.BYTES, ORDER);
            FloatVector value = (FloatVector) sum.convertShape(D2F, HALF, 0);
            DoubleVector back = (DoubleVector) value.convertShape(F2D, DOUBLES, 0);
            lost = back.reinterpretAsLongs()
                    .lanewise(XOR, sum.reinterpretAsLongs())
                    .or(lost);
            value.blend(-0f, value.eq(0f)).intoMemorySegment(ALL, to + i * Float.BYTES, ORDER);
        }
        boolean exact = LongVector.zero(LONGS).or(lost).reduceLanes(OR) == 0;
        for (; i < count; i++) {
            double sum = ALL.get(JAVA_DOUBLE_UNALIGNED, from + i * Double.BYTES);
            exact &= (float) sum == sum;
            Raw.setFloat(to + i * Float.BYTES, sum == 0 ? -0f : (float) sum);
        }
        return exact;
    }

    private static void addFloats(long from, int count, long to) {
        long i = 0;
        for (; i + DOUBLES.length() <= count; i += DOUBLES.length()) {
            FloatVector value = FloatVector.fromMemorySegment(HALF, ALL, from + i * Float.BYTES, ORDER);
            DoubleVector.fromMemorySegment(DOUBLES, ALL, to + i * Double.BYTES, ORDER)
                    .add(value.convertShape(F2D, DOUBLES, 0))
                    .intoMemorySegment(ALL, to + i * Double.BYTES, ORDER);
        }
        for (; i < count; i++) {
            add(to + i * Double.BYTES, Raw.getFloat(from + i * Float.BYTES));
        }
    }

    private static void add(long sum, double value) {
        ALL.set(JAVA_DOUBLE_UNALIGNED, sum, ALL.get(JAVA_DOUBLE_UNALIGNED, sum) + value);
    }
}
