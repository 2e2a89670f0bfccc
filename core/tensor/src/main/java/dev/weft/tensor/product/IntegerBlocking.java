package dev.weft.tensor.product;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.product.IntegerBlock.COLS;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;

/** Cuts a product of quantized operands into tiles whose sums stay in the second-level cache while all the segments are added to them. */
final class IntegerBlocking {
    static final int ROWS = 128;

    private static final Scratch SUMS = new Scratch();

    /**
     * The exact sums of one segment of a tile, as ints.
     *
     * @param row the tile's first line in the left block
     * @param col the tile's first line in the right block
     */
    record Segment(long sums, IntegerBlock left, int row, IntegerBlock right, int col, boolean first, boolean last) {}

    /** Scales segments and adds them up. It is given all those of one tile in turn, and then the next tile's. */
    interface Adder {
        void add(Segment segment, Matrix tile);

        /** Is offered each segment before its sums are computed, and returns whether it has multiplied and added it by itself. */
        default boolean multiplyAndAdd(Segment segment, Matrix tile) {
            return false;
        }
    }

    private IntegerBlocking() {}

    /** @param floatsPerSum how many of the result's columns one sum takes */
    static void multiply(
            Packed left, Span rows, Packed right, Span cols, Matrix result, int floatsPerSum, Adder adder) {
        Raw.address(result);
        long sums = SUMS.take((long) ROWS * COLS * Integer.BYTES).address();
        for (int col = cols.from(), end; col < cols.to(); col = end) {
            end = Math.min(cols.to(), (col / COLS + 1) * COLS);
            Span tileCols = new Span((col - cols.from()) * floatsPerSum, (end - cols.from()) * floatsPerSum);
            for (int row = rows.from(); row < rows.to(); row += ROWS) {
                Span tileRows = new Span(row, Math.min(rows.to(), row + ROWS)).shift(-rows.from());
                Matrix tile = result.window(new Rect(tileRows, tileCols));
                for (int term = 0; term < left.inner(); term += SEGMENT) {
                    IntegerBlock a = IntegerBlock.left(left, term);
                    IntegerBlock b = IntegerBlock.right(right, term, col);
                    var segment = new Segment(sums, a, row, b, col % COLS, term == 0, term + SEGMENT >= left.inner());
                    if (adder.multiplyAndAdd(segment, tile)) {
                        continue;
                    }
                    SegmentSums.compute(
                            a.integers(row),
                            b.integers(col % COLS),
                            tile.rows(),
                            a.depth(),
                            IntegerBlock.padded(end - col),
                            sums);
                    adder.add(segment, tile);
                }
            }
        }
    }
}
