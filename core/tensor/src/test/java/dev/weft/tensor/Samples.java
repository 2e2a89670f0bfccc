package dev.weft.tensor;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Random;

/** Matrices for tests: unaligned windows with rubbish all around them. */
final class Samples {
    private static final int MARGIN = 3;
    private static final byte RUBBISH = (byte) 0xff;

    interface Values {
        float at(int row, int col);
    }

    private Samples() {}

    static Matrix of(int rows, int cols, Values values) {
        int stride = cols + MARGIN;
        Matrix matrix = new Matrix(dirty((rows + 1L) * stride * Float.BYTES).asSlice(Float.BYTES), rows, cols, stride);
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < cols; col++) {
                matrix.set(row, col, values.at(row, col));
            }
        }
        return matrix;
    }

    static Matrix normal(int rows, int cols, long seed) {
        Random random = new Random(seed);
        return of(rows, cols, (_, _) -> (float) random.nextGaussian());
    }

    static Matrix rubbish(int rows, int cols) {
        return of(rows, cols, (_, _) -> Float.intBitsToFloat(-1));
    }

    static Matrix transpose(Matrix matrix) {
        return of(matrix.cols(), matrix.rows(), (row, col) -> matrix.get(col, row));
    }

    static MemorySegment dirty(long bytes) {
        return Arena.ofAuto().allocate(bytes, Matrix.ALIGNMENT).fill(RUBBISH);
    }

    /** Checks every bit of a matrix made here, and that nothing was written beside it. */
    static void assertBits(Matrix actual, Values expected) {
        for (int row = 0; row <= actual.rows(); row++) {
            for (int col = 0; col < actual.stride() - 1; col++) {
                boolean inside = row < actual.rows() && col < actual.cols();
                int bits = inside ? Float.floatToRawIntBits(expected.at(row, col)) : -1;
                if (Float.floatToRawIntBits(actual.get(row, col)) != bits) {
                    assertThat(Float.floatToRawIntBits(actual.get(row, col)))
                            .as("%s, not %s, at %d, %d", actual.get(row, col), Float.intBitsToFloat(bits), row, col)
                            .isEqualTo(bits);
                }
            }
        }
    }
}
