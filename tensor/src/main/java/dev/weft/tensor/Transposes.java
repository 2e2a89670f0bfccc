package dev.weft.tensor;

import java.lang.ref.Reference;

/** Swaps rows and columns. */
public final class Transposes {
    private static final int BLOCK = 16;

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
        for (int top = 0; top < rows; top += BLOCK) {
            int bottom = Math.min(rows, top + BLOCK);
            for (int col = 0; col < cols; col++) {
                for (int row = top; row < bottom; row++) {
                    float x = Raw.getFloat(from + row * fromStride + (long) col * Float.BYTES);
                    Raw.setFloat(to + col * toStride + (long) row * Float.BYTES, Math.abs(x) < smallest ? 0 : x);
                }
            }
        }
    }
}
