package dev.weft.executor.memory;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;

/**
 * A matrix in pooled memory.
 *
 * @param window the part of the block that it is, counted from the block's corner
 */
public record PooledMatrix(MemoryPool.Block block, int stride, Rect window) {
    private static final int FLOATS_PER_LINE = Matrix.ALIGNMENT / Float.BYTES;

    /**
     * Allocates a matrix. Its rows begin on cache lines, and not a large power of two apart, which would put them all
     * in one cache set.
     */
    public static PooledMatrix allocate(MemoryPool pool, Rect rect) {
        int rows = rect.rows().length();
        int cols = rect.cols().length();
        int lines = Math.ceilDiv(cols, FLOATS_PER_LINE);
        int stride = cols < FLOATS_PER_LINE ? cols : (lines % 16 == 0 ? lines + 1 : lines) * FLOATS_PER_LINE;
        MemoryPool.Block block = pool.allocate((long) rows * stride * Float.BYTES);
        return new PooledMatrix(block, stride, Rect.of(rows, cols));
    }

    /** Once the block may be spilled, this is valid only while it is pinned. */
    public Matrix matrix() {
        long corner = ((long) window.rows().from() * stride + window.cols().from()) * Float.BYTES;
        return new Matrix(
                block.memory().asSlice(corner),
                window.rows().length(),
                window.cols().length(),
                stride);
    }

    /** @param part counted from this matrix's corner */
    public PooledMatrix part(Rect part) {
        Rect moved = new Rect(
                part.rows().shift(window.rows().from()),
                part.cols().shift(window.cols().from()));
        if (!window.contains(moved)) {
            throw new IndexOutOfBoundsException(part + " is outside " + window);
        }
        return new PooledMatrix(block, stride, moved);
    }

    /** Takes another hold on the same memory. */
    public PooledMatrix share() {
        block.retain();
        return this;
    }

    public void release() {
        block.release();
    }
}
