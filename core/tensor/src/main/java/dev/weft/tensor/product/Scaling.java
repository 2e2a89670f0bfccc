package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.ADDRESS_MASK;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.I2F;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import java.lang.foreign.Arena;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/** The loops that scale the integer sums of a segment and add them to floats. */
final class Scaling {
    /** A row of zeros, both as floats and as ints. */
    static final long ZEROS = Arena.global()
            .allocate((long) IntegerBlock.COLS * Float.BYTES, Matrix.ALIGNMENT)
            .address();

    private Scaling() {}

    static void loopAdd(
            long sums,
            int rows,
            int rowBytes,
            long rowScales,
            long scales,
            long shifts,
            long from,
            long fromStride,
            long to,
            long toStride) {
        for (long row = 0; row < rows; row++) {
            FloatVector rowScale = FloatVector.broadcast(FLOATS, Raw.getFloat(rowScales + row * Float.BYTES));
            for (int at = 0; at < rowBytes; at += VECTOR_BYTES) {
                FloatVector sum = (FloatVector)
                        IntVector.fromMemorySegment(INTS, ALL, (sums + row * rowBytes + at) & ADDRESS_MASK, ORDER)
                                .sub(IntVector.fromMemorySegment(INTS, ALL, (shifts + at) & ADDRESS_MASK, ORDER))
                                .convert(I2F, 0);
                sum.mul(FloatVector.fromMemorySegment(FLOATS, ALL, (scales + at) & ADDRESS_MASK, ORDER))
                        .fma(
                                rowScale,
                                FloatVector.fromMemorySegment(
                                        FLOATS, ALL, (from + row * fromStride + at) & ADDRESS_MASK, ORDER))
                        .intoMemorySegment(ALL, (to + row * toStride + at) & ADDRESS_MASK, ORDER);
            }
        }
    }

    /** @param rounders for each row, a float that rounds a sum to the row's step when it is added and taken away again */
    static void loopAddRounded(
            long sums,
            int rows,
            int rowBytes,
            long rowScales,
            long scales,
            long shifts,
            long from,
            long fromStride,
            long to,
            long toStride,
            long rounders) {
        for (long row = 0; row < rows; row++) {
            FloatVector rowScale = FloatVector.broadcast(FLOATS, Raw.getFloat(rowScales + row * Float.BYTES));
            FloatVector rounder = FloatVector.broadcast(FLOATS, Raw.getFloat(rounders + row * Float.BYTES));
            for (int at = 0; at < rowBytes; at += VECTOR_BYTES) {
                FloatVector sum = (FloatVector)
                        IntVector.fromMemorySegment(INTS, ALL, (sums + row * rowBytes + at) & ADDRESS_MASK, ORDER)
                                .sub(IntVector.fromMemorySegment(INTS, ALL, (shifts + at) & ADDRESS_MASK, ORDER))
                                .convert(I2F, 0);
                sum.mul(FloatVector.fromMemorySegment(FLOATS, ALL, (scales + at) & ADDRESS_MASK, ORDER))
                        .fma(rowScale, rounder)
                        .sub(rounder)
                        .add(FloatVector.fromMemorySegment(
                                FLOATS, ALL, (from + row * fromStride + at) & ADDRESS_MASK, ORDER))
                        .intoMemorySegment(ALL, (to + row * toStride + at) & ADDRESS_MASK, ORDER);
            }
        }
    }
}
