package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorShuffle;

/**
 * The layouts of packed operands. Both cut the inner index into slabs of {@link #DEPTH}. In a left operand a slab holds
 * each row's values in turn. In a right operand it holds panels of {@link #PANEL} columns, row by row, padded with zeros.
 */
final class Packing {
    static final int DEPTH = 512;
    static final int PANEL = (Raw.LANES >= 16 ? 4 : 2) * Raw.LANES;
    /** One cache line more than a power of two, so that the rows of a tile fall on different cache sets. */
    static final int LEFT_ROW_BYTES = DEPTH * Float.BYTES + Matrix.ALIGNMENT;

    static final int PANEL_ROW_BYTES = PANEL * Float.BYTES;

    /** The number of rows of zeros after each left slab, for tiles that reach past its end. */
    private static final int SPARE_ROWS = Products.ROW_ALIGN - 1;

    /**
     * The source of a right operand is read along this many rows at once, which the processor's prefetcher can still
     * follow.
     */
    private static final int BAND_ROWS = 8;

    /**
     * Smaller magnitudes are packed as +0. Products of larger values are never subnormal, which would be over a hundred
     * times slower.
     */
    static final float SMALLEST = 0x1p-50f;

    private static final VectorShuffle<Float> BACKWARDS = VectorShuffle.fromOp(FLOATS, lane -> Raw.LANES - 1 - lane);

    private Packing() {}

    static long leftBytes(int rows, int inner) {
        return (long) Math.ceilDiv(inner, DEPTH) * (rows + SPARE_ROWS) * LEFT_ROW_BYTES;
    }

    static long rightBytes(int inner, int cols) {
        return (long) Math.ceilDiv(cols, PANEL) * inner * PANEL_ROW_BYTES;
    }

    /** Returns where a row starts in the slab that begins at inner index {@code k}. */
    static long leftOffset(int rows, int k, int row) {
        return ((long) (k / DEPTH) * (rows + SPARE_ROWS) + row) * LEFT_ROW_BYTES;
    }

    /**
     * Returns where the panel with first column {@code col} starts in the slab that begins at inner index {@code k}.
     */
    static long rightOffset(int inner, int cols, int k, int col) {
        return rightBytes(k, cols) + (long) col * Math.min(DEPTH, inner - k) * Float.BYTES;
    }

    /** @param reversed whether the inner index is to run from its last value to its first */
    static void left(long from, long stride, boolean transpose, boolean reversed, int rows, int inner, long to) {
        for (int k = 0; k < inner; k += DEPTH) {
            int depth = Math.min(DEPTH, inner - k);
            long slab = to + leftOffset(rows, k, 0);
            long first = reversed ? inner - 1 - k : k;
            if (transpose) {
                long step = reversed ? -stride : stride;
                Transposes.copy(from + first * stride, step, depth, rows, slab, LEFT_ROW_BYTES, SMALLEST);
            } else if (reversed) {
                for (long row = 0; row < rows; row++) {
                    long end = from + row * stride + (first + 1) * Float.BYTES;
                    copyBackwards(end, slab + row * LEFT_ROW_BYTES, (long) depth * Float.BYTES);
                }
            } else {
                copyFlushed(from + first * Float.BYTES, stride, rows, depth, slab, LEFT_ROW_BYTES);
            }
            for (int row = rows; row < rows + SPARE_ROWS; row++) {
                Raw.fillVectors(slab + (long) row * LEFT_ROW_BYTES, (long) depth * Float.BYTES, 0);
            }
        }
    }

    /** @param reversed as for {@link #left} */
    static void right(long from, long stride, boolean transpose, boolean reversed, int inner, int cols, long to) {
        for (int k = 0; k < inner; k += DEPTH) {
            int depth = Math.min(DEPTH, inner - k);
            long slab = to + rightOffset(inner, cols, k, 0);
            long panelBytes = (long) depth * PANEL_ROW_BYTES;
            if (cols % PANEL != 0) {
                Raw.fillVectors(slab + cols / PANEL * panelBytes, panelBytes, 0);
            }
            if (transpose) {
                long lowest = reversed ? inner - k - depth : k;
                transposedPanels(from + lowest * Float.BYTES, stride, reversed, depth, cols, slab);
            } else if (reversed) {
                panels(from + (inner - 1 - k) * stride, -stride, depth, cols, slab);
            } else {
                panels(from + k * stride, stride, depth, cols, slab);
            }
        }
    }

    private static void transposedPanels(long from, long stride, boolean reversed, int depth, int cols, long slab) {
        long firstRow = reversed ? (depth - 1L) * PANEL_ROW_BYTES : 0;
        long step = reversed ? -PANEL_ROW_BYTES : PANEL_ROW_BYTES;
        for (int col = 0; col < cols; col += PANEL) {
            long panel = slab + (long) col * depth * Float.BYTES;
            int width = Math.min(PANEL, cols - col);
            Transposes.copy(from + col * stride, stride, width, depth, panel + firstRow, step, SMALLEST);
        }
    }

    private static void panels(long from, long stride, int depth, int cols, long slab) {
        for (int row = 0; row < depth; row += BAND_ROWS) {
            int rows = Math.min(BAND_ROWS, depth - row);
            for (int col = 0; col < cols; col += PANEL) {
                long source = from + row * stride + (long) col * Float.BYTES;
                long target = slab + (long) col * depth * Float.BYTES + (long) row * PANEL_ROW_BYTES;
                if (col + PANEL <= cols) {
                    copyPanelRows(source, stride, rows, target);
                } else {
                    copyFlushed(source, stride, rows, cols - col, target, PANEL_ROW_BYTES);
                }
            }
        }
    }

    private static void copyPanelRows(long from, long stride, int rows, long to) {
        for (int row = 0; row < rows; row++) {
            long source = (from + row * stride) & Raw.ADDRESS_MASK;
            long target = (to + (long) row * PANEL_ROW_BYTES) & Raw.ADDRESS_MASK;
            for (int at = 0; at < PANEL_ROW_BYTES; at += VECTOR_BYTES) {
                FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, source + at, ORDER);
                x.blend(0f, x.abs().lt(SMALLEST)).intoMemorySegment(ALL, target + at, ORDER);
            }
        }
    }

    private static void copyFlushed(long from, long fromStride, int rows, int cols, long to, long toStride) {
        long bytes = (long) cols * Float.BYTES;
        for (int row = 0; row < rows; row++) {
            copyFlushed(from + row * fromStride, to + row * toStride, bytes);
        }
    }

    private static void copyFlushed(long from, long to, long bytes) {
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.blend(0f, x.abs().lt(SMALLEST)).intoMemorySegment(ALL, to + at, ORDER);
        }
        for (; at < bytes; at += Float.BYTES) {
            float x = Raw.getFloat(from + at);
            Raw.setFloat(to + at, Math.abs(x) < SMALLEST ? 0 : x);
        }
    }

    /** Copies the values that lie before {@code end}, the last one first. */
    private static void copyBackwards(long end, long to, long bytes) {
        long at = 0;
        for (; at + VECTOR_BYTES <= bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, end - at - VECTOR_BYTES, ORDER);
            x.blend(0f, x.abs().lt(SMALLEST)).rearrange(BACKWARDS).intoMemorySegment(ALL, to + at, ORDER);
        }
        for (; at < bytes; at += Float.BYTES) {
            float x = Raw.getFloat(end - at - Float.BYTES);
            Raw.setFloat(to + at, Math.abs(x) < SMALLEST ? 0 : x);
        }
    }
}
