package dev.weft.tensor;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A row-major window of float32 values onto off-heap memory that someone else owns.
 *
 * @param data starts at the first element
 * @param stride elements from the start of one row to the start of the next
 */
public record Matrix(MemorySegment data, int rows, int cols, int stride) implements Values {
    public static final int ALIGNMENT = 64;

    /** A matrix of zeros that the garbage collector frees. */
    public static Matrix zeros(int rows, int cols) {
        return allocate(Arena.ofAuto(), rows, cols);
    }

    public static Matrix allocate(Arena arena, int rows, int cols) {
        return new Matrix(arena.allocate((long) rows * cols * Float.BYTES, ALIGNMENT), rows, cols, cols);
    }

    public float get(int row, int col) {
        return data.get(ValueLayout.JAVA_FLOAT_UNALIGNED, byteOffset(row, col));
    }

    public void set(int row, int col, float value) {
        data.set(ValueLayout.JAVA_FLOAT_UNALIGNED, byteOffset(row, col), value);
    }

    public long byteOffset(int row, int col) {
        return ((long) row * stride + col) * Float.BYTES;
    }

    /** A part of this matrix that shares its memory. */
    @Override
    public Matrix window(Rect part) {
        if (part.rows().to() > rows || part.cols().to() > cols) {
            throw new IndexOutOfBoundsException(part + " is outside " + rows + " x " + cols);
        }
        MemorySegment rest =
                data.asSlice(byteOffset(part.rows().from(), part.cols().from()));
        return new Matrix(rest, part.rows().length(), part.cols().length(), stride);
    }

    /** Sets every element to +0. */
    public void clear() {
        if (stride == cols) {
            data.asSlice(0, byteOffset(rows, 0)).fill((byte) 0);
            return;
        }
        for (int row = 0; cols > 0 && row < rows; row++) {
            data.asSlice(byteOffset(row, 0), (long) cols * Float.BYTES).fill((byte) 0);
        }
    }

    @Override
    public void copyTo(Matrix target) {
        if (target.rows != rows || target.cols != cols) {
            throw new IllegalArgumentException("shapes differ");
        }
        for (int row = 0; row < rows; row++) {
            MemorySegment.copy(
                    data, byteOffset(row, 0), target.data, target.byteOffset(row, 0), (long) cols * Float.BYTES);
        }
    }
}
