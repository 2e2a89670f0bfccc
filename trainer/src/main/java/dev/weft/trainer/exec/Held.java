package dev.weft.trainer.exec;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;

/** A matrix, and the pooled memory under it. */
record Held(Pool.Block block, Matrix matrix) {
    private static final int FLOATS_PER_LINE = Matrix.ALIGNMENT / Float.BYTES;

    /** Rows begin on cache lines, and not a large power of two apart, which would put them all in one cache set. */
    static Held allocate(Pool pool, Rect rect) {
        int rows = rect.rows().length();
        int cols = rect.cols().length();
        int lines = Math.ceilDiv(cols, FLOATS_PER_LINE);
        int stride = cols < FLOATS_PER_LINE ? cols : (lines % 16 == 0 ? lines + 1 : lines) * FLOATS_PER_LINE;
        Pool.Block block = pool.allocate((long) rows * stride * Float.BYTES);
        return new Held(block, new Matrix(block.memory(), rows, cols, stride));
    }

    /** Another hold on the same memory. */
    Held share(Rect window) {
        return new Held(block.retain(), matrix.window(window));
    }

    void release() {
        block.release();
    }
}
