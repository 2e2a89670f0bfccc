package dev.weft.tensor;

import static dev.weft.tensor.Raw.ALL;
import static dev.weft.tensor.Raw.FLOATS;
import static dev.weft.tensor.Raw.INTS;
import static dev.weft.tensor.Raw.LANES;
import static dev.weft.tensor.Raw.ORDER;
import static dev.weft.tensor.Raw.VECTOR_BYTES;

import java.lang.ref.Reference;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Swaps rows and columns, in bands of as many rows as a vector has lanes. Interleaving the two halves of such a band
 * log2(lanes) times leaves each of its columns in one vector.
 */
public final class Transposes {
    private static final int BAND_COLS = 128;
    private static final int BAND_BYTES = BAND_COLS * VECTOR_BYTES;
    /** Picks lanes from two vectors in turn. */
    private static final int[] ALTERNATING =
            IntStream.range(0, 2 * LANES).map(i -> i / 2 + i % 2 * LANES).toArray();

    private static final Scratch BANDS = new Scratch();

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
        long scratch = BANDS.take(2 * BAND_BYTES).address();
        // A ragged edge is covered by a last band that overlaps the one before it.
        for (int start = 0; start < cols; start += BAND_COLS) {
            int stop = Math.min(cols, start + BAND_COLS);
            for (int row = 0; row < rows; row += LANES) {
                int top = Math.min(row, rows - LANES);
                for (int done = start; done < stop; ) {
                    int left = Math.min(done, cols - LANES);
                    int width = Math.min(BAND_COLS, Math.max(LANES, (stop - left) / LANES * LANES));
                    long columns =
                            shuffle(from + top * fromStride + (long) left * Float.BYTES, fromStride, width, scratch);
                    scatter(columns, width, to + left * toStride + (long) top * Float.BYTES, toStride, smallest);
                    done = left + width;
                }
            }
        }
    }

    /** Returns where in the scratch memory the band's columns are. */
    private static long shuffle(long from, long stride, int width, long scratch) {
        int rowBytes = width * Float.BYTES;
        int half = LANES / 2;
        for (int row = 0; row < half; row++) {
            interleave(from + row * stride, from + (row + half) * stride, scratch + 2L * row * rowBytes, rowBytes);
        }
        long current = scratch;
        for (int rows = half; rows > 1; rows /= 2) {
            long other = current == scratch ? scratch + BAND_BYTES : scratch;
            interleave(current, current + (long) half * rowBytes, other, half * rowBytes);
            current = other;
        }
        return current;
    }

    private static void interleave(long first, long second, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            IntVector low = IntVector.fromArray(INTS, ALTERNATING, 0);
            IntVector high = IntVector.fromArray(INTS, ALTERNATING, LANES);
            IntVector x = IntVector.fromMemorySegment(INTS, ALL, first + at, ORDER);
            IntVector y = IntVector.fromMemorySegment(INTS, ALL, second + at, ORDER);
            low.selectFrom(x, y).intoMemorySegment(ALL, to + 2 * at, ORDER);
            high.selectFrom(x, y).intoMemorySegment(ALL, to + 2 * at + VECTOR_BYTES, ORDER);
        }
    }

    private static void scatter(long from, int vectors, long to, long toStride, float smallest) {
        for (long i = 0; i < vectors; i++) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + i * VECTOR_BYTES, ORDER);
            x.blend(0f, x.abs().lt(smallest)).intoMemorySegment(ALL, to + i * toStride, ORDER);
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
