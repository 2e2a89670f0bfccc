package dev.weft.tensor.sparse;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.raw.Raw;
import java.lang.ref.Reference;
import java.util.Objects;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Products of a sparse matrix with a dense one. As in a dense product, each element is a chain of fused multiply-adds
 * from +0 in ascending order of the inner index, and operands of a magnitude below 2^-50 count as +0.
 */
public final class SparseProducts {
    public static final float SMALLEST = 0x1p-50f;

    private static final int NEVER = Integer.MAX_VALUE;

    private SparseProducts() {}

    /**
     * A lookup: each row of {@code out} becomes the weighted sum of the rows of {@code right} that its entries name.
     *
     * @param positions for each entry, its row in {@code right}
     */
    public static void multiply(SparseRows left, int[] positions, Matrix right, Matrix out) {
        out.clear();
        addProduct(left, positions, right, out);
    }

    /** Continues a lookup with further entries, which gives the same bits as one lookup of all the entries. */
    public static void addProduct(SparseRows left, int[] positions, Matrix right, Matrix out) {
        Raw.requireShape(out, left.rows(), right.cols());
        long from = Raw.address(right);
        long to = Raw.address(out);
        for (int row = 0; row < out.rows(); row++) {
            for (int entry = left.starts()[row]; entry < left.starts()[row + 1]; entry++) {
                int source = Objects.checkIndex(positions[entry], right.rows());
                addScaled(
                        left.weights()[entry],
                        from + right.byteOffset(source, 0),
                        to + out.byteOffset(row, 0),
                        out.cols());
            }
        }
        Reference.reachabilityFence(right);
        Reference.reachabilityFence(out);
    }

    /**
     * A scattered sum: the transpose of some rows of {@code left}, times the same rows of {@code right}.
     *
     * @param positions for each entry of those rows, its row in {@code out}
     */
    public static void multiplyTransposed(SparseRows left, Span rows, int[] positions, Matrix right, Matrix out) {
        Raw.requireShape(right, left.rows(), out.cols());
        long from = Raw.address(right);
        long to = Raw.address(out);
        int first = left.starts()[rows.from()];
        out.clear();
        for (int row = rows.from(); row < rows.to(); row++) {
            for (int entry = left.starts()[row]; entry < left.starts()[row + 1]; entry++) {
                int target = Objects.checkIndex(positions[entry - first], out.rows());
                addScaled(
                        left.weights()[entry],
                        from + right.byteOffset(row, 0),
                        to + out.byteOffset(target, 0),
                        out.cols());
            }
        }
        Reference.reachabilityFence(right);
        Reference.reachabilityFence(out);
    }

    /**
     * Sets {@code out} to, or continues it with, {@code left} or its transpose times {@code right}. As long as {@code right} is
     * finite this gives the bits of the dense product, since a term that is zero changes no sum that began at +0.
     *
     * <p>That holds for sums that are rounded on their way, too. Rounding a sum twice changes nothing, so it is enough to round it
     * once at the end of each segment that has added to it.
     *
     * @param summation it may round only if {@code left} is not transposed
     * @param firstTerm where these terms begin in the whole inner index
     */
    public static void multiply(
            SparseWindow left,
            boolean transpose,
            Matrix right,
            Matrix out,
            boolean accumulate,
            Summation summation,
            int firstTerm) {
        if (transpose && summation.rounds()) {
            throw new IllegalArgumentException("a sum over the rows of a sparse matrix cannot be rounded");
        }
        Span rows = left.rect().rows();
        Span cols = left.rect().cols();
        Raw.requireShape(right, (transpose ? rows : cols).length(), out.cols());
        Raw.requireShape(out, (transpose ? cols : rows).length(), right.cols());
        long from = Raw.address(right);
        long to = Raw.address(out);
        if (!accumulate) {
            out.clear();
        }
        SparseRows entries = left.matrix();
        for (int row = 0; row < rows.length(); row++) {
            // The column before which the row's sums must next be rounded.
            int roundingAt = accumulate ? nextRounding(summation, firstTerm, 0) : NEVER;
            int end = entries.starts()[rows.from() + row + 1];
            for (int entry = entries.starts()[rows.from() + row]; entry < end; entry++) {
                long key = entries.keys()[entry];
                if (cols.from() <= key && key < cols.to()) {
                    int col = (int) key - cols.from();
                    long sums = to + out.byteOffset(transpose ? col : row, 0);
                    if (roundingAt <= col) {
                        round(summation, sums, out.cols());
                    }
                    addScaled(
                            entries.weights()[entry],
                            from + right.byteOffset(transpose ? row : col, 0),
                            sums,
                            out.cols());
                    roundingAt = nextRounding(summation, firstTerm, col);
                }
            }
            if (roundingAt <= cols.length()) {
                round(summation, to + out.byteOffset(row, 0), out.cols());
            }
        }
        Reference.reachabilityFence(right);
        Reference.reachabilityFence(out);
    }

    /** Returns the end of a column's segment, counted like the column from the first term. */
    private static int nextRounding(Summation summation, int firstTerm, int col) {
        return summation.rounds() ? col + Summation.SEGMENT - (firstTerm + col) % Summation.SEGMENT : NEVER;
    }

    private static void round(Summation summation, long sums, int cols) {
        // Adding +0 turns a sum that was rounded to -0 into +0, as in the dense kernels.
        int unit = 1 << (Summation.FLOAT32_BITS - summation.bits());
        long bytes = (long) cols * Float.BYTES;
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES) {
            IntVector.fromMemorySegment(INTS, ALL, sums + at, ORDER)
                    .add(unit / 2)
                    .and(-unit)
                    .reinterpretAsFloats()
                    .add(0f)
                    .intoMemorySegment(ALL, sums + at, ORDER);
        }
        for (; at < bytes; at += Float.BYTES) {
            int rounded = (ALL.get(Raw.INT, sums + at) + unit / 2) & -unit;
            Raw.setFloat(sums + at, Float.intBitsToFloat(rounded) + 0f);
        }
    }

    /** Adds each row of {@code in}, first to last, to the row of {@code sums} that its position names. */
    public static void addRows(Matrix in, int[] positions, Matrix sums) {
        Raw.requireShape(in, positions.length, sums.cols());
        long from = Raw.address(in);
        long to = Raw.address(sums);
        for (int row = 0; row < positions.length; row++) {
            int target = Objects.checkIndex(positions[row], sums.rows());
            addScaled(1, from + in.byteOffset(row, 0), to + sums.byteOffset(target, 0), sums.cols());
        }
        Reference.reachabilityFence(in);
        Reference.reachabilityFence(sums);
    }

    public static float flushed(float operand) {
        return Math.abs(operand) < SMALLEST ? 0 : operand;
    }

    private static void addScaled(float weight, long from, long to, int cols) {
        float factor = flushed(weight);
        long bytes = (long) cols * Float.BYTES;
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector sum = FloatVector.fromMemorySegment(FLOATS, ALL, to + at, ORDER);
            x.blend(0f, x.abs().lt(SMALLEST))
                    .fma(FloatVector.broadcast(FLOATS, factor), sum)
                    .intoMemorySegment(ALL, to + at, ORDER);
        }
        for (; at < bytes; at += Float.BYTES) {
            Raw.setFloat(to + at, Math.fma(flushed(Raw.getFloat(from + at)), factor, Raw.getFloat(to + at)));
        }
    }
}
