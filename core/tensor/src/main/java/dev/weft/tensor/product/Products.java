package dev.weft.tensor.product;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.Values;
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
 * yields is not specified. A {@link Summation} can ask for rounded sums, or for operands that are small integers.
 */
public final class Products {
    public static final int ROW_ALIGN = 8;
    public static final int COL_ALIGN = 64;

    /** The side of the blocks in which unpacked operands are multiplied. */
    private static final int BLOCK = 1024;

    /** The rows of such a block if it needs partial sums. */
    private static final int PARTIAL_ROWS = 256;

    private static final Scratch LEFT = new Scratch();
    private static final Scratch RIGHT = new Scratch();
    private static final Scratch PARTIAL = new Scratch();
    private static final boolean HAS_FMA =
            Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("UseFMA")
                    .getValue());

    private Products() {}

    public static long leftBytes(int m, int k) {
        return Packing.leftBytes(m, k);
    }

    public static long leftBytes(int m, int k, Quantization quantization) {
        return quantization == Quantization.NONE ? leftBytes(m, k) : IntegerBlock.leftBytes(m, k);
    }

    public static long rightBytes(int k, int n, Quantization quantization) {
        return quantization == Quantization.NONE ? rightBytes(k, n) : IntegerBlock.rightBytes(k, n);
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
        return packLeft(a, transpose, reversed, Quantization.NONE, into);
    }

    /** A quantized operand must begin with a segment. Any other must be a {@link Matrix}, on either side. */
    public static Packed packLeft(
            Values a, boolean transpose, boolean reversed, Quantization quantization, MemorySegment into) {
        int m = transpose ? a.cols() : a.rows();
        int k = transpose ? a.rows() : a.cols();
        long to = Raw.address(into, leftBytes(m, k, quantization));
        Packed packed = new Packed(into, m, k, Packed.Side.LEFT, quantization, false);
        if (quantization == Quantization.NONE) {
            Packing.left(Raw.address((Matrix) a), Raw.strideBytes((Matrix) a), transpose, reversed, m, k, to);
        } else {
            new IntegerPacking(a, packed).left(transpose);
        }
        Reference.reachabilityFence(a);
        return packed;
    }

    /** Packs {@code b}, or its transpose, into aligned memory of at least {@link #rightBytes}. */
    public static Packed packRight(Matrix b, boolean transpose, MemorySegment into) {
        return packRight(b, transpose, false, into);
    }

    /** @param reversed whether the terms are for a chain that {@linkplain Summation#descends descends} */
    public static Packed packRight(Matrix b, boolean transpose, boolean reversed, MemorySegment into) {
        return packRight(b, transpose, reversed, Quantization.NONE, into);
    }

    /** A quantized operand must begin with a segment, and at a multiple of {@link Summation#columnAlignment}. */
    public static Packed packRight(
            Values b, boolean transpose, boolean reversed, Quantization quantization, MemorySegment into) {
        int k = transpose ? b.cols() : b.rows();
        int n = transpose ? b.rows() : b.cols();
        long to = Raw.address(into, rightBytes(k, n, quantization));
        Packed packed = new Packed(into, n, k, Packed.Side.RIGHT, quantization, false);
        if (quantization == Quantization.NONE) {
            Packing.right(Raw.address((Matrix) b), Raw.strideBytes((Matrix) b), transpose, reversed, k, n, to);
        } else {
            new IntegerPacking(b, packed).right(transpose);
        }
        Reference.reachabilityFence(b);
        return packed;
    }

    /**
     * Returns a right operand whose products leave out the left operand's zeros wherever that is faster. They have the same bits, provided that
     * the sums which they continue are those of earlier terms. An operand with an infinity or a NaN is returned as it is, since zero times that is NaN.
     */
    public static Packed skippingZeros(Packed right) {
        if (right.quantization() != Quantization.NONE) {
            return right;
        }
        // The order of the values does not matter here, and the last panel is padded with zeros.
        int paddedCols = Math.ceilDiv(right.outer(), Packing.PANEL) * Packing.PANEL;
        boolean finite = Folds.allFinite(new Matrix(right.data(), right.inner(), paddedCols, paddedCols));
        return new Packed(right.data(), right.outer(), right.inner(), right.side(), Quantization.NONE, finite);
    }

    /**
     * Sets {@code c} to, or continues it with, some rows of {@code left} times some columns of {@code right}. The spans
     * start at multiples of {@link #ROW_ALIGN} and {@link #COL_ALIGN}, but {@link RoundedRows} may start anywhere.
     */
    public static void multiply(Packed left, Span rows, Packed right, Span cols, Matrix c, boolean accumulate) {
        multiply(left, rows, right, cols, c, accumulate, Summation.FLOAT32, 0);
    }

    /**
     * Multiplies packed operands, and rounds the sums as {@code summation} says. Their inner index begins at {@code firstTerm}
     * of the whole one, and lies within one chain. If that chain descends, both must have been packed reversed. A sum
     * that is added in any order must be whole.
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
        requireWhole(summation, accumulate, firstTerm);
        multiplyPacked(left, rows, right, cols, c, false, accumulate, summation, firstTerm);
    }

    /** Sets {@link PartialSums} to some segments of a sum that is added in any order, or adds those to them. */
    public static void multiplyPartial(
            Packed left,
            Span rows,
            Packed right,
            Span cols,
            Matrix sums,
            boolean accumulate,
            Summation summation,
            int firstTerm) {
        multiplyPacked(left, rows, right, cols, sums, true, accumulate, summation, firstTerm);
    }

    /** Does the same for unpacked operands. */
    public static void multiplyPartial(
            Values a,
            boolean ta,
            Values b,
            boolean tb,
            Matrix sums,
            boolean accumulate,
            Summation summation,
            int firstTerm) {
        multiplyUnpacked(a, ta, b, tb, sums, true, accumulate, summation, firstTerm);
    }

    private static void multiplyPacked(
            Packed left,
            Span rows,
            Packed right,
            Span cols,
            Matrix c,
            boolean partial,
            boolean accumulate,
            Summation summation,
            int firstTerm) {
        requireFma();
        if (left.side() != Packed.Side.LEFT
                || right.side() != Packed.Side.RIGHT
                || left.inner() != right.inner()
                || left.quantization() != summation.left()
                || right.quantization() != summation.right()) {
            throw new IllegalArgumentException("these operands were not packed for each other");
        }
        if (firstTerm % summation.termAlignment() != 0 || (partial && !summation.anyOrder())) {
            throw new IllegalArgumentException("%s has no such part from term %d on".formatted(summation, firstTerm));
        }
        requireAligned(rows, summation.quantizes() ? 1 : ROW_ALIGN, left.outer());
        requireAligned(cols, partial ? Quantization.SEGMENT : COL_ALIGN, right.outer());
        int floatsPerSum = partial ? 2 : 1;
        Raw.requireShape(c, rows.length(), floatsPerSum * cols.length());
        if (Raw.address(left.data(), leftBytes(left.outer(), left.inner(), left.quantization())) % Float.BYTES != 0) {
            throw new IllegalArgumentException("the left operand was packed into memory that is not aligned");
        }
        Raw.address(right.data(), rightBytes(right.inner(), right.outer(), right.quantization()));
        if (left.inner() > 0 && summation.quantizes()) {
            IntegerBlocking.Adder adder = summation.anyOrder()
                    ? new GridAdder(summation, partial, accumulate)
                    : new ChainAdder(summation.left(), accumulate);
            IntegerBlocking.multiply(left, rows, right, cols, c, floatsPerSum, adder);
        } else if (left.inner() > 0) {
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
            Values a,
            boolean ta,
            Values b,
            boolean tb,
            Matrix c,
            boolean accumulate,
            Summation summation,
            int firstTerm) {
        requireWhole(summation, accumulate, firstTerm);
        if (!summation.anyOrder()) {
            multiplyUnpacked(a, ta, b, tb, c, false, accumulate, summation, firstTerm);
            return;
        }
        Raw.requireShape(c, ta ? a.cols() : a.rows(), tb ? b.rows() : b.cols());
        for (int col = 0; col < c.cols(); col += BLOCK) {
            Values right = window(b, tb, Span.of(tb ? b.cols() : b.rows()), block(col, c.cols()));
            for (int row = 0; row < c.rows(); row += PARTIAL_ROWS) {
                Span rows = new Span(row, Math.min(c.rows(), row + PARTIAL_ROWS));
                Matrix part = c.window(new Rect(rows, block(col, c.cols())));
                int width = 2 * part.cols();
                Matrix sums =
                        new Matrix(PARTIAL.take((long) part.rows() * width * Float.BYTES), part.rows(), width, width);
                Values left = window(a, ta, rows, Span.of(ta ? a.rows() : a.cols()));
                multiplyPartial(left, ta, right, tb, sums, false, summation, 0);
                PartialSums.finish(sums, part);
            }
        }
    }

    private static void multiplyUnpacked(
            Values a,
            boolean ta,
            Values b,
            boolean tb,
            Matrix c,
            boolean partial,
            boolean accumulate,
            Summation summation,
            int firstTerm) {
        int floatsPerSum = partial ? 2 : 1;
        int width = c.cols() / floatsPerSum;
        int inner = ta ? a.rows() : a.cols();
        Raw.requireShape(a, ta ? inner : c.rows(), ta ? c.rows() : inner);
        Raw.requireShape(b, tb ? width : inner, tb ? inner : width);
        if (inner == 0 && !accumulate) {
            c.clear();
        }
        boolean descends = summation.descends(Span.of(inner).shift(firstTerm));
        for (int col = 0; col < width; col += BLOCK) {
            Span cols = block(col, width);
            for (int k = 0; k < inner; k += BLOCK) {
                Span depth = descends ? new Span(Math.max(0, inner - k - BLOCK), inner - k) : block(k, inner);
                Packed right = packRight(
                        window(b, tb, depth, cols),
                        tb,
                        descends,
                        summation.right(),
                        RIGHT.take(rightBytes(depth.length(), cols.length(), summation.right())));
                for (int row = 0; row < c.rows(); row += BLOCK) {
                    Span rows = block(row, c.rows());
                    Packed left = packLeft(
                            window(a, ta, rows, depth),
                            ta,
                            descends,
                            summation.left(),
                            LEFT.take(leftBytes(rows.length(), depth.length(), summation.left())));
                    Matrix part =
                            c.window(new Rect(rows, new Span(floatsPerSum * cols.from(), floatsPerSum * cols.to())));
                    multiplyPacked(
                            left,
                            Span.of(part.rows()),
                            right,
                            Span.of(cols.length()),
                            part,
                            partial,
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

    private static Values window(Values matrix, boolean transposed, Span rows, Span cols) {
        return matrix.window(transposed ? new Rect(cols, rows) : new Rect(rows, cols));
    }

    private static void requireWhole(Summation summation, boolean accumulate, int firstTerm) {
        if (summation.anyOrder() && (accumulate || firstTerm > 0)) {
            throw new IllegalArgumentException("a sum that is added in any order cannot be continued in float32");
        }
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
