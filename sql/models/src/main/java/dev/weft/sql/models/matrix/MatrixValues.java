package dev.weft.sql.models.matrix;

import static io.trino.spi.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static java.util.stream.Collectors.joining;

import dev.weft.tensor.Matrix;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.TrinoException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The bytes of a MATRIX value: three little-endian 32-bit integers (version 1, rows, columns), then the elements row by
 * row as little-endian floats.
 */
public final class MatrixValues {
    /** The largest value takes 16 MiB, which keeps a row within what Trino's pages can carry. */
    static final int ELEMENTS_MAX = 1 << 22;

    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 12;
    private static final int SUMMARY_ELEMENTS = 4;

    private MatrixValues() {}

    public static Slice toSlice(Matrix matrix) {
        Slice value = allocate(matrix.rows(), matrix.cols());
        matrix.copyTo(view(value));
        return value;
    }

    /** A copy off the heap, where the kernels can work on it. */
    public static Matrix toMatrix(Slice value, Arena arena) {
        Matrix matrix = Matrix.allocate(arena, rows(value), cols(value));
        view(value).copyTo(matrix);
        return matrix;
    }

    /**
     * Describes a value for people to read, by its shape and first few elements, as in {@code 128 x 64 [0.01230,
     * -1.500, 2.000, ...]}.
     */
    public static String summary(Slice value) {
        int elements = rows(validate(value)) * cols(value);
        return IntStream.range(0, Math.min(elements, SUMMARY_ELEMENTS))
                .mapToObj(
                        index -> String.format(Locale.ROOT, "%.4g", value.getFloat(HEADER_BYTES + index * Float.BYTES)))
                .collect(joining(", ", shape(value) + " [", elements > SUMMARY_ELEMENTS ? ", ...]" : "]"));
    }

    static Slice allocate(int rows, int cols) {
        requireSize(rows, cols);
        Slice value = Slices.allocate(HEADER_BYTES + rows * cols * Float.BYTES);
        value.setInt(0, VERSION);
        value.setInt(4, rows);
        value.setInt(8, cols);
        return value;
    }

    /** Room off the heap for a result. */
    static Matrix allocate(Arena arena, int rows, int cols) {
        requireSize(rows, cols);
        return Matrix.allocate(arena, rows, cols);
    }

    /** The elements where they lie, on the heap. */
    static Matrix view(Slice value) {
        MemorySegment elements = MemorySegment.ofArray(value.byteArray())
                .asSlice(value.byteArrayOffset() + HEADER_BYTES, value.length() - HEADER_BYTES);
        return new Matrix(elements, rows(value), cols(value), cols(value));
    }

    static int rows(Slice value) {
        return value.getInt(4);
    }

    static int cols(Slice value) {
        return value.getInt(8);
    }

    static String shape(Slice value) {
        return rows(value) + " x " + cols(value);
    }

    static Slice validate(Slice bytes) {
        if (bytes.length() < HEADER_BYTES
                || bytes.getInt(0) != VERSION
                || bytes.length() != HEADER_BYTES + (long) rows(bytes) * cols(bytes) * Float.BYTES) {
            throw invalid("These bytes are not a matrix");
        }
        requireSize(rows(bytes), cols(bytes));
        return bytes;
    }

    static TrinoException invalid(String message, Object... arguments) {
        return new TrinoException(INVALID_FUNCTION_ARGUMENT, message.formatted(arguments));
    }

    private static void requireSize(int rows, int cols) {
        if (rows < 1 || cols < 1 || (long) rows * cols > ELEMENTS_MAX) {
            throw invalid("A matrix must have from 1 to %d elements, not %d x %d", ELEMENTS_MAX, rows, cols);
        }
    }
}
