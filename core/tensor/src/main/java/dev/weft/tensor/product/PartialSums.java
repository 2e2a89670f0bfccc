package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.ORDER;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static jdk.incubator.vector.VectorOperators.D2F;
import static jdk.incubator.vector.VectorOperators.F2D;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import java.lang.ref.Reference;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sums of some segments of a product that is added in any order. They are doubles, in a matrix with twice the columns, and adding
 * them is exact. {@link Products#multiplyPartial} makes them.
 */
public final class PartialSums {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> AS_MANY_FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(DOUBLES.vectorBitSize() / 2));
    private static final int LANES = DOUBLES.length();

    private PartialSums() {}

    public static void add(Matrix from, Matrix into) {
        Raw.requireShape(into, from.rows(), from.cols() / 2 * 2);
        long source = Raw.address(from);
        long target = Raw.address(into);
        try {
            for (int row = 0; row < from.rows(); row++) {
                loopAdd(source + from.byteOffset(row, 0), target + into.byteOffset(row, 0), from.cols() / 2);
            }
        } finally {
            Reference.reachabilityFence(from);
            Reference.reachabilityFence(into);
        }
    }

    /** Rounds the sums of all segments to float32. */
    public static void finish(Matrix sums, Matrix out) {
        Raw.requireShape(sums, out.rows(), 2 * out.cols());
        long source = Raw.address(sums);
        long target = Raw.address(out);
        try {
            for (int row = 0; row < out.rows(); row++) {
                loopNarrow(source + sums.byteOffset(row, 0), target + out.byteOffset(row, 0), out.cols());
            }
        } finally {
            Reference.reachabilityFence(sums);
            Reference.reachabilityFence(out);
        }
    }

    static void loopAdd(long from, long to, int count) {
        long bytes = (long) count * Double.BYTES;
        long at = 0;
        for (; at + Raw.VECTOR_BYTES <= bytes; at += Raw.VECTOR_BYTES) {
            DoubleVector.fromMemorySegment(DOUBLES, ALL, from + at, ORDER)
                    .add(DoubleVector.fromMemorySegment(DOUBLES, ALL, to + at, ORDER))
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
        for (; at < bytes; at += Double.BYTES) {
            ALL.set(JAVA_DOUBLE_UNALIGNED, to + at, doubleAt(from + at) + doubleAt(to + at));
        }
    }

    /** Stores floats as doubles, or adds them to doubles. */
    static void loopWiden(long from, long to, int count, boolean accumulate) {
        long i = 0;
        for (; i + LANES <= count; i += LANES) {
            long target = to + i * Double.BYTES;
            DoubleVector wide =
                    (DoubleVector) FloatVector.fromMemorySegment(AS_MANY_FLOATS, ALL, from + i * Float.BYTES, ORDER)
                            .convertShape(F2D, DOUBLES, 0);
            if (accumulate) {
                wide.add(DoubleVector.fromMemorySegment(DOUBLES, ALL, target, ORDER))
                        .intoMemorySegment(ALL, target, ORDER);
            } else {
                wide.intoMemorySegment(ALL, target, ORDER);
            }
        }
        for (; i < count; i++) {
            long target = to + i * Double.BYTES;
            ALL.set(
                    JAVA_DOUBLE_UNALIGNED,
                    target,
                    Raw.getFloat(from + i * Float.BYTES) + (accumulate ? doubleAt(target) : 0));
        }
    }

    static void loopNarrow(long from, long to, int count) {
        long i = 0;
        for (; i + LANES <= count; i += LANES) {
            DoubleVector.fromMemorySegment(DOUBLES, ALL, from + i * Double.BYTES, ORDER)
                    .convertShape(D2F, AS_MANY_FLOATS, 0)
                    .intoMemorySegment(ALL, to + i * Float.BYTES, ORDER);
        }
        for (; i < count; i++) {
            Raw.setFloat(to + i * Float.BYTES, (float) doubleAt(from + i * Double.BYTES));
        }
    }

    private static double doubleAt(long address) {
        return ALL.get(JAVA_DOUBLE_UNALIGNED, address);
    }
}
