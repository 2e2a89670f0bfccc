package dev.weft.tensor.product;

import static dev.weft.tensor.product.SquareKernel.ROW_BYTES;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Brings the singular values of each square tile of a matrix near 1, and keeps its singular vectors, by Newton and
 * Schulz's iteration. Those of at least a hundredth of the tile's norm end between 0.7 and 1.3, and smaller ones grow
 * about 75-fold. Each sum is one ascending chain of fused multiply-adds, so the bits are the same on any processor.
 * The largest tiles may instead be {@link IntegerTiles}.
 */
public final class OrthogonalTiles {
    public static final int SIDE_MAX = 128;

    /** Maps a singular value s to {@code a s + b s^3 + c s^5}. */
    record Polynomial(double a, double b, double c) {}

    /**
     * Each is the polynomial that strays least from 1 on the range that the one before it leaves. They are part of the
     * arithmetic of stored models, so they must never change.
     */
    private static final List<Polynomial> STEPS = List.of(
            new Polynomial(8.0172, -22.941, 16.6113),
            new Polynomial(3.6267, -2.6885, 0.5245),
            new Polynomial(2.6648, -1.964, 0.4444));

    /** A tile is padded with zeros to a multiple of this, which changes no sum. */
    private static final int PADDING = Math.max(SquareKernel.ROWS, SquareKernel.COLS);

    private static final long SQUARE_BYTES = (long) SIDE_MAX * ROW_BYTES;
    private static final SquareKernel PLAIN = SquareKernel.of(false);
    private static final SquareKernel TRANSPOSED = SquareKernel.of(true);
    private static final Scratch SCRATCH = new Scratch();

    private OrthogonalTiles() {}

    /** The arithmetic for each element, if no use were made of symmetry. */
    public static int flopsPerElement(int side) {
        return STEPS.size() * 3 * 2 * side;
    }

    /**
     * Tiles count from the first row and column, and the last ones may be smaller. A tile of negligible values becomes
     * zeros, and one with a value that is not finite becomes NaN. The result may overwrite the operand.
     */
    public static void apply(Matrix in, int side, boolean integers, Matrix out) {
        Raw.requireShape(out, in.rows(), in.cols());
        if (side < (integers ? SIDE_MAX : 1) || side > SIDE_MAX) {
            throw new IllegalArgumentException("a tile cannot have a side of " + side);
        }
        MemorySegment scratch = SCRATCH.take(3 * SQUARE_BYTES);
        for (int top = 0; top < in.rows(); top += side) {
            Span rows = new Span(top, Math.min(in.rows(), top + side));
            for (int left = 0; left < in.cols(); left += side) {
                Rect tile = new Rect(rows, new Span(left, Math.min(in.cols(), left + side)));
                if (!integers || !orthogonalizeIntegers(in.window(tile), scratch.address(), out.window(tile))) {
                    orthogonalize(in.window(tile), scratch.address(), out.window(tile));
                }
            }
        }
    }

    /** Writes nothing, and returns false, if the rounding has carried the iteration out of its range. */
    private static boolean orthogonalizeIntegers(Matrix in, long x, Matrix out) {
        if (load(in, x, SIDE_MAX) && !new IntegerTiles().orthogonalize(STEPS, x, x + SQUARE_BYTES)) {
            return false;
        }
        square(x, in.rows(), in.cols()).copyTo(out);
        return true;
    }

    private static void orthogonalize(Matrix in, long x, Matrix out) {
        int side = Math.ceilDiv(Math.max(in.rows(), in.cols()), PADDING) * PADDING;
        long spare = x + SQUARE_BYTES;
        long factor = spare + SQUARE_BYTES;
        if (load(in, x, side)) {
            for (int step = 0; step < STEPS.size(); step++) {
                step(STEPS.get(step), step == 0, x, side, factor, spare);
                long next = spare;
                spare = x;
                x = next;
            }
        }
        square(x, in.rows(), in.cols()).copyTo(out);
    }

    /** Copies a tile, with its largest magnitude brought to between 1 and 2. If it has none that counts, this writes the result, and returns false. */
    private static boolean load(Matrix in, long x, int side) {
        if (in.rows() < side || in.cols() < side) {
            square(x, side, side).clear();
        }
        in.copyTo(square(x, in.rows(), in.cols()));
        float largest = largest(x, side);
        if (largest < Packing.SMALLEST || !Float.isFinite(largest)) {
            Raw.fillVectors(x, (long) side * ROW_BYTES, Float.isFinite(largest) ? 0 : Float.NaN);
            return false;
        }
        scale(x, side, Math.scalb(1f, -Math.getExponent(largest)));
        return true;
    }

    /**
     * With G = X'X, the result is X (a + b G + c G G). Written as c X ((G + h)^2 + k), it needs only three products, and
     * additions to two diagonals.
     */
    private static void step(Polynomial polynomial, boolean normalizes, long x, int side, long factor, long result) {
        gram(x, side, result);
        double squares = normalizes ? trace(result, side) : 1;
        double h = polynomial.b() / (2 * polynomial.c());
        double k = polynomial.a() / polynomial.c() - h * h;
        addToDiagonal(result, side, (float) (h * squares));
        gram(result, side, factor);
        addToDiagonal(factor, side, (float) (k * squares * squares));
        float scale = (float) (polynomial.c() / (squares * squares * Math.sqrt(squares)));
        for (int col = 0; col < side; col += SquareKernel.COLS) {
            for (int row = 0; row < side; row += SquareKernel.ROWS) {
                PLAIN.run(
                        at(x, row, 0),
                        at(factor, 0, col),
                        at(factor, side, col),
                        at(result, row, col),
                        scale,
                        Packing.SMALLEST);
            }
        }
    }

    /** X'X is symmetric bit for bit, so what lies below the diagonal's blocks is copied from above them. */
    private static void gram(long x, int side, long to) {
        for (int col = 0; col < side; col += SquareKernel.COLS) {
            for (int row = 0; row < col + SquareKernel.COLS; row += SquareKernel.ROWS) {
                TRANSPOSED.run(at(x, 0, row), at(x, 0, col), at(x, side, col), at(to, row, col), 1, Packing.SMALLEST);
            }
            Transposes.copy(at(to, 0, col), ROW_BYTES, col, SquareKernel.COLS, at(to, col, 0), ROW_BYTES, 0);
        }
    }

    /** The largest magnitude. Compared by their bits, NaNs are larger than all else. */
    private static float largest(long x, int side) {
        int largest = 0;
        for (int row = 0; row < side; row++) {
            for (long at = at(x, row, 0); at < at(x, row, side); at += VECTOR_BYTES) {
                IntVector magnitudes =
                        IntVector.fromMemorySegment(INTS, ALL, at, ORDER).and(Integer.MAX_VALUE);
                if (magnitudes.compare(VectorOperators.GT, largest).anyTrue()) {
                    largest = magnitudes.reduceLanes(VectorOperators.MAX);
                }
            }
        }
        return Float.intBitsToFloat(largest);
    }

    private static void scale(long x, int side, float factor) {
        float smallest = Packing.SMALLEST / factor;
        for (int row = 0; row < side; row++) {
            for (long at = at(x, row, 0); at < at(x, row, side); at += VECTOR_BYTES) {
                FloatVector values = FloatVector.fromMemorySegment(FLOATS, ALL, at, ORDER);
                values.blend(0f, values.abs().lt(smallest)).mul(factor).intoMemorySegment(ALL, at, ORDER);
            }
        }
    }

    private static double trace(long x, int side) {
        double sum = 0;
        for (int row = 0; row < side; row++) {
            sum += Raw.getFloat(at(x, row, row));
        }
        return sum;
    }

    private static void addToDiagonal(long x, int side, float value) {
        for (int row = 0; row < side; row++) {
            Raw.setFloat(at(x, row, row), Raw.getFloat(at(x, row, row)) + value);
        }
    }

    private static long at(long square, long row, long col) {
        return square + row * ROW_BYTES + col * Float.BYTES;
    }

    private static Matrix square(long address, int rows, int cols) {
        return new Matrix(ALL.asSlice(address, SQUARE_BYTES), rows, cols, ROW_BYTES / Float.BYTES);
    }
}
