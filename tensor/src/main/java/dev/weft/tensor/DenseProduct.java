package dev.weft.tensor;

import static dev.weft.tensor.Packing.DEPTH;
import static dev.weft.tensor.Packing.LEFT_ROW_BYTES;
import static dev.weft.tensor.Packing.PANEL;
import static dev.weft.tensor.Packing.PANEL_ROW_BYTES;

import java.lang.foreign.Arena;

/** Walks a product in blocks that fit the caches, and gives each register tile to a kernel. */
final class DenseProduct {
    static final int TILE_ROWS = Raw.LANES >= 16 ? 6 : 4;
    private static final int BLOCK_ROWS = 264;
    private static final int BLOCK_COLS = 512;
    private static final DenseKernel TALL = DenseKernel.of(TILE_ROWS, PANEL / Raw.LANES);
    private static final DenseKernel SHORT = DenseKernel.of(1, PANEL / Raw.LANES);
    private static final long ZEROS =
            Arena.global().allocate(PANEL_ROW_BYTES, Matrix.ALIGNMENT).address();
    private static final Scratch EDGE = new Scratch();

    private DenseProduct() {}

    static void multiply(Packed left, Span rows, Packed right, Span cols, long out, long stride, boolean accumulate) {
        int inner = left.inner();
        for (int top = rows.from(); top < rows.to(); top += BLOCK_ROWS) {
            int height = Math.min(BLOCK_ROWS, rows.to() - top);
            for (int first = cols.from(); first < cols.to(); first += BLOCK_COLS) {
                int last = Math.min(cols.to(), first + BLOCK_COLS);
                for (int k = 0; k < inner; k += DEPTH) {
                    long a = left.data().address() + Packing.leftOffset(left.outer(), k, top);
                    for (int col = first; col < last; col += PANEL) {
                        long b = right.data().address() + Packing.rightOffset(inner, right.outer(), k, col);
                        long end = b + (long) Math.min(DEPTH, inner - k) * PANEL_ROW_BYTES;
                        long c = out + (top - rows.from()) * stride + (long) (col - cols.from()) * Float.BYTES;
                        if (last - col >= PANEL) {
                            panel(a, height, b, end, c, stride, accumulate || k > 0);
                        } else {
                            edge(a, height, b, end, c, stride, accumulate || k > 0, last - col);
                        }
                    }
                }
            }
        }
    }

    private static void panel(long a, int height, long b, long end, long c, long stride, boolean resume) {
        for (int row = 0; row < height; ) {
            boolean tall = height - row >= TILE_ROWS;
            long to = c + row * stride;
            (tall ? TALL : SHORT)
                    .run(a + (long) row * LEFT_ROW_BYTES, b, end, resume ? to : ZEROS, resume ? stride : 0, to, stride);
            row += tall ? TILE_ROWS : 1;
        }
    }

    private static void edge(long a, int height, long b, long end, long c, long stride, boolean resume, int width) {
        long wide = EDGE.take((long) BLOCK_ROWS * PANEL_ROW_BYTES).address();
        for (int row = 0; resume && row < height; row++) {
            Raw.copy(c + row * stride, wide + (long) row * PANEL_ROW_BYTES, (long) width * Float.BYTES);
        }
        panel(a, height, b, end, wide, PANEL_ROW_BYTES, resume);
        for (int row = 0; row < height; row++) {
            Raw.copy(wide + (long) row * PANEL_ROW_BYTES, c + row * stride, (long) width * Float.BYTES);
        }
    }
}
