package dev.weft.tensor.fold;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Fold;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Values;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import jdk.incubator.vector.FloatVector;

/** Sums and maxima along an axis. A sum starts from +0 and a maximum from minus infinity, unless it continues. */
public final class Folds {
    private static final int ROWS_AT_ONCE = 4;

    /** So many rows of a segment's floats stay in the first-level cache. */
    private static final int BAND_ROWS = 16;

    private static final Scratch BAND = new Scratch();

    private Folds() {}

    /** Folds the rows of {@code in}, first to last, into the one row of {@code out}. */
    public static void rows(Fold fold, Values in, Matrix out, boolean accumulate) {
        Raw.requireShape(out, 1, in.cols());
        long to = Raw.address(out);
        long bytes = (long) in.cols() * Float.BYTES;
        for (long at = 0; !accumulate && at < bytes; at += Float.BYTES) {
            Raw.setFloat(to + at, identity(fold));
        }
        if (in instanceof Matrix floats) {
            long from = Raw.address(floats);
            for (int row = 0; row < in.rows(); row++) {
                foldRow(fold, from + row * Raw.strideBytes(floats), to, bytes);
            }
        } else {
            rowsInBands(fold, in, out);
        }
        Reference.reachabilityFence(in);
        Reference.reachabilityFence(out);
    }

    private static void rowsInBands(Fold fold, Values in, Matrix out) {
        MemorySegment memory = BAND.take(BAND_ROWS * SEGMENT * Float.BYTES);
        for (int col = 0; col < in.cols(); col += SEGMENT) {
            var cols = new Span(col, Math.min(in.cols(), col + SEGMENT));
            Matrix folded = out.window(new Rect(Span.of(1), cols));
            for (int row = 0; row < in.rows(); row += BAND_ROWS) {
                var band = new Matrix(memory, Math.min(BAND_ROWS, in.rows() - row), cols.length(), SEGMENT);
                in.window(new Rect(Span.of(band.rows()).shift(row), cols)).copyTo(band);
                rows(fold, band, folded, true);
            }
        }
    }

    /** Folds the columns of {@code in}, first to last, into the one column of {@code out}. */
    public static void cols(Fold fold, Matrix in, Matrix out, boolean accumulate) {
        Raw.requireShape(out, in.rows(), 1);
        long from = Raw.address(in);
        int row = 0;
        for (; fold == Fold.SUM && row + ROWS_AT_ONCE <= in.rows(); row += ROWS_AT_ONCE) {
            sumFourRows(in, row, out, accumulate);
        }
        for (; row < in.rows(); row++) {
            float value = accumulate ? out.get(row, 0) : identity(fold);
            long start = from + row * Raw.strideBytes(in);
            for (int col = 0; col < in.cols(); col++) {
                value = combine(fold, value, Raw.getFloat(start + (long) col * Float.BYTES));
            }
            out.set(row, 0, canonical(value));
        }
        Reference.reachabilityFence(in);
    }

    /** Each addition must wait for the one before it in its row, so the processor is kept busy with several rows. */
    private static void sumFourRows(Matrix in, int row, Matrix out, boolean accumulate) {
        long stride = Raw.strideBytes(in);
        long start = Raw.address(in) + row * stride;
        float first = accumulate ? out.get(row, 0) : 0;
        float second = accumulate ? out.get(row + 1, 0) : 0;
        float third = accumulate ? out.get(row + 2, 0) : 0;
        float fourth = accumulate ? out.get(row + 3, 0) : 0;
        for (int col = 0; col < in.cols(); col++) {
            long at = start + (long) col * Float.BYTES;
            first += Raw.getFloat(at);
            second += Raw.getFloat(at + stride);
            third += Raw.getFloat(at + 2 * stride);
            fourth += Raw.getFloat(at + 3 * stride);
        }
        out.set(row, 0, canonical(first));
        out.set(row + 1, 0, canonical(second));
        out.set(row + 2, 0, canonical(third));
        out.set(row + 3, 0, canonical(fourth));
    }

    /** Whether no element is infinite or NaN. */
    public static boolean allFinite(Matrix in) {
        long from = Raw.address(in);
        boolean finite = true;
        for (int row = 0; finite && row < in.rows(); row++) {
            finite = finiteRow(from + in.byteOffset(row, 0), (long) in.cols() * Float.BYTES);
        }
        Reference.reachabilityFence(in);
        return finite;
    }

    private static boolean finiteRow(long from, long bytes) {
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            if (!x.abs().lt(Float.POSITIVE_INFINITY).allTrue()) {
                return false;
            }
        }
        for (; at < bytes; at += Float.BYTES) {
            if (!Float.isFinite(Raw.getFloat(from + at))) {
                return false;
            }
        }
        return true;
    }

    private static void foldRow(Fold fold, long from, long to, long bytes) {
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, to + at, ORDER);
            FloatVector y = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector z = fold == Fold.SUM ? x.add(y) : x.max(y);
            z.blend(Float.NaN, z.eq(z).not()).intoMemorySegment(ALL, to + at, ORDER);
        }
        for (; at < bytes; at += Float.BYTES) {
            Raw.setFloat(to + at, canonical(combine(fold, Raw.getFloat(to + at), Raw.getFloat(from + at))));
        }
    }

    private static float identity(Fold fold) {
        return fold == Fold.SUM ? 0 : Float.NEGATIVE_INFINITY;
    }

    private static float combine(Fold fold, float x, float y) {
        return fold == Fold.SUM ? x + y : Math.max(x, y);
    }

    private static float canonical(float x) {
        return Float.isNaN(x) ? Float.NaN : x;
    }
}
