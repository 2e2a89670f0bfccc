package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.LANES;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import java.lang.ref.Reference;

/** Transposes matrices. */
public final class Transposes {
    /** The number of rows whose values fill a cache line of the result. */
    private static final int BAND_ROWS = Matrix.ALIGNMENT / Float.BYTES;

    private static final TransposeKernel SQUARE = TransposeKernel.generate();

    private Transposes() {}

    /** Copies every bit of {@code in} to the mirrored position of {@code out}, which must not overlap it. */
    public static void copy(Matrix in, Matrix out) {
        Raw.requireShape(out, in.cols(), in.rows());
        copy(Raw.address(in), Raw.strideBytes(in), in.rows(), in.cols(), Raw.address(out), Raw.strideBytes(out), 0);
        Reference.reachabilityFence(in);
        Reference.reachabilityFence(out);
    }

    /** Transposes {@code rows} by {@code cols} values, and writes +0 for magnitudes below {@code smallest}. */
    static void copy(long from, long fromStride, int rows, int cols, long to, long toStride, float smallest) {
        if (rows < LANES || cols < LANES) {
            copyOneByOne(from, fromStride, rows, cols, to, toStride, smallest);
            return;
        }
        for (int band = 0; band < rows; band += BAND_ROWS) {
            for (int col = 0; col < cols; col += LANES) {
                for (int row = band; row < Math.min(rows, band + BAND_ROWS); row += LANES) {
                    // A ragged edge is covered by a last square that overlaps the one before it.
                    long top = Math.min(row, rows - LANES);
                    long left = Math.min(col, cols - LANES);
                    long source = from + top * fromStride + left * Float.BYTES;
                    SQUARE.run(source, fromStride, to + left * toStride + top * Float.BYTES, toStride, smallest);
                }
            }
        }
    }

    private static void copyOneByOne(
            long from, long fromStride, int rows, int cols, long to, long toStride, float smallest) {
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < cols; col++) {
                float x = Raw.getFloat(from + row * fromStride + (long) col * Float.BYTES);
                Raw.setFloat(to + col * toStride + (long) row * Float.BYTES, Math.abs(x) < smallest ? 0 : x);
            }
        }
    }
}
