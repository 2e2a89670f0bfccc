package dev.weft.tensor.product;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;

/**
 * Matrix products whose bits depend on nothing but the operands.
 *
 * <p>Each element is one chain of fused multiply-adds over the inner index in ascending order, from +0 or from the
 * element's present value. Operands' values of a magnitude below 2^-50 count as +0. Vector lanes run across columns
 * only, so vector width, tiling, and cutting the chain into consecutive calls change nothing. Which NaN a product
 * yields is not specified.
 */
public final class Products {
    public static final int ROW_ALIGN = 8;
    public static final int COL_ALIGN = 64;

    /** The side of the blocks in which unpacked operands are multiplied. */
    private static final int BLOCK = 1024;

    private static final Scratch LEFT = new Scratch();
    private static final Scratch RIGHT = new Scratch();
    private static final boolean HAS_FMA =
            Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("UseFMA")
                    .getValue());

    private Products() {}

    public static long leftBytes(int m, int k) {
        return Packing.leftBytes(m, k);
    }

    public static long rightBytes(int k, int n) {
        return Packing.rightBytes(k, n);
    }

    /** Packs {@code a}, or its transpose, into aligned memory of at least {@link #leftBytes}. */
    public static Packed packLeft(Matrix a, boolean transpose, MemorySegment into) {
        return packLeft(a, transpose, false, into);
    }

    /** @param reversed whether the terms are for a chain that {@linkplain Summation#descends descends} */
    public static Packed packLeft(Matrix a, boolean transpose, boolean reversed, MemorySegment into) {
        int m = transpose ? a.cols() : a.rows();
        int k = transpose ? a.rows() : a.cols();
        Packing.left(Raw.address(a), Raw.strideBytes(a), transpose, reversed, m, k, Raw.address(into, leftBytes(m, k)));
        Reference.reachabilityFence(a);
        return new Packed(into, m, k, Packed.Side.LEFT, false);
    }

    /** Packs {@code b}, or its transpose, into aligned memory of at least {@link #rightBytes}. */
    public static Packed packRight(Matrix b, boolean transpose, MemorySegment into) {
        return packRight(b, transpose, false, into);
    }

    /** @param reversed whether the terms are for a chain that {@linkplain Summation#descends descends} */
    public static Packed packRight(Matrix b, boolean transpose, boolean reversed, MemorySegment into) {
        int k = transpose ? b.cols() : b.rows();
        int n = transpose ? b.rows() : b.cols();
        Packing.right(
                Raw.address(b), Raw.strideBytes(b), transpose, reversed, k, n, Raw.address(into, rightBytes(k, n)));
        Reference.reachabilityFence(b);
        return new Packed(into, n, k, Packed.Side.RIGHT, false);
    }

    /**
     * Returns a right operand whose products leave out the left operand's zeros wherever that is faster. They have the same bits, provided that
     * the sums which they continue are those of earlier terms. An operand with an infinity or a NaN is returned as it is, since zero times that is NaN.
     */
    public static Packed skippingZeros(Packed right) {
        // The order of the values does not matter here, and the last panel is padded with zeros.
        int paddedCols = Math.ceilDiv(right.outer(), Packing.PANEL) * Packing.PANEL;
        boolean finite = Folds.allFinite(new Matrix(right.data(), right.inner(), paddedCols, paddedCols));
        return new Packed(right.data(), right.outer(), right.inner(), right.side(), finite);
    }

    /**
     * Sets {@code c} to, or continues it with, some rows of {@code left} times some columns of {@code right}. The spans
     * start at multiples of {@link #ROW_ALIGN} and {@link #COL_ALIGN}.
     */
    public static void multiply(Packed left, Span rows, Packed right, Span cols, Matrix c, boolean accumulate) {
        multiply(left, rows, right, cols, c, accumulate, Summation.FLOAT32, 0);
    }

    /**
     * Multiplies packed operands, and rounds the sums as {@code summation} says. Their inner index begins at {@code firstTerm}
     * of the whole one, and lies within one chain. If that chain descends, both must have been packed reversed.
     */
    public static void multiply(
            Packed left,
            Span rows,
            Packed right,
            Span cols,
            Matrix c,
            boolean accumulate,
            Summation summation,
            int firstTerm) {
        requireFma();
        if (left.side() != Packed.Side.LEFT || right.side() != Packed.Side.RIGHT || left.inner() != right.inner()) {
            throw new IllegalArgumentException("these operands were not packed for each other");
        }
        requireAligned(rows, ROW_ALIGN, left.outer());
        requireAligned(cols, COL_ALIGN, right.outer());
        Raw.requireShape(c, rows.length(), cols.length());
        if (Raw.address(left.data(), leftBytes(left.outer(), left.inner())) % Float.BYTES != 0) {
            throw new IllegalArgumentException("the left operand was packed into memory that is not aligned");
        }
        Raw.address(right.data(), rightBytes(right.inner(), right.outer()));
        if (left.inner() > 0) {
            int start = summation.startInChain(Span.of(left.inner()).shift(firstTerm));
            new CacheBlocking(left, right, accumulate, summation, start)
                    .multiply(rows, cols, Raw.address(c), Raw.strideBytes(c));
        } else if (!accumulate) {
            c.clear();
        }
        Reference.reachabilityFence(left);
        Reference.reachabilityFence(right);
        Reference.reachabilityFence(c);
    }

    /** Multiplies operands of any size, each transposed or not, packing them piece by piece. */
    public static void multiply(Matrix a, boolean ta, Matrix b, boolean tb, Matrix c, boolean accumulate) {
        multiply(a, ta, b, tb, c, accumulate, Summation.FLOAT32, 0);
    }

    /**
     * Multiplies unpacked operands, and rounds the sums as {@code summation} says. Their inner index begins at {@code firstTerm}
     * of the whole one, and lies within one chain.
     */
    public static void multiply(
            Matrix a,
            boolean ta,
            Matrix b,
            boolean tb,
            Matrix c,
            boolean accumulate,
            Summation summation,
            int firstTerm) {
        int inner = ta ? a.rows() : a.cols();
        Raw.requireShape(a, ta ? inner : c.rows(), ta ? c.rows() : inner);
        Raw.requireShape(b, tb ? c.cols() : inner, tb ? inner : c.cols());
        if (inner == 0 && !accumulate) {
            c.clear();
        }
        boolean descends = summation.descends(Span.of(inner).shift(firstTerm));
        for (int col = 0; col < c.cols(); col += BLOCK) {
            Span cols = block(col, c.cols());
            for (int k = 0; k < inner; k += BLOCK) {
                Span depth = descends ? new Span(Math.max(0, inner - k - BLOCK), inner - k) : block(k, inner);
                Packed right = packRight(
                        window(b, tb, depth, cols),
                        tb,
                        descends,
                        RIGHT.take(rightBytes(depth.length(), cols.length())));
                for (int row = 0; row < c.rows(); row += BLOCK) {
                    Span rows = block(row, c.rows());
                    Packed left = packLeft(
                            window(a, ta, rows, depth),
                            ta,
                            descends,
                            LEFT.take(leftBytes(rows.length(), depth.length())));
                    Matrix part = c.window(new Rect(rows, cols));
                    multiply(
                            left,
                            Span.of(part.rows()),
                            right,
                            Span.of(part.cols()),
                            part,
                            accumulate || k > 0,
                            summation,
                            firstTerm + depth.from());
                }
            }
        }
    }

    private static Span block(int from, int length) {
        return new Span(from, Math.min(length, from + BLOCK));
    }

    private static Matrix window(Matrix matrix, boolean transposed, Span rows, Span cols) {
        return matrix.window(transposed ? new Rect(cols, rows) : new Rect(rows, cols));
    }

    private static void requireAligned(Span span, int alignment, int length) {
        if (span.from() % alignment != 0 || span.to() > length) {
            throw new IllegalArgumentException(
                    "%s must start at a multiple of %d and end by %d".formatted(span, alignment, length));
        }
    }

    public static void requireFma() {
        if (!HAS_FMA) {
            throw new UnsupportedOperationException("Weft needs a processor with fused multiply-add instructions");
        }
    }
}
