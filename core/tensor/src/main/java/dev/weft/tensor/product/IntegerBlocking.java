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
    static final int BLOCK_BYTES = COLS * SEGMENT;

    /** A smaller right operand is likely to be in the cache. */
    private static final long STREAMED_BYTES_MIN = 1 << 20;

    private static final Scratch SUMS = new Scratch();

    /**
     * The exact sums of one segment of a tile, as ints.
     *
     * @param row the tile's first line in the left block
     * @param col the tile's first line in the right block
     * @param ahead where {@link #BLOCK_BYTES} of the right operand begin that are worth reading ahead, or 0
     */
    record Segment(
            long sums,
            IntegerBlock left,
            int row,
            IntegerBlock right,
            int col,
            boolean first,
            boolean last,
            long ahead) {}

    /** Scales segments and adds them up. It is given all those of one tile in turn, and then the next tile's. */
    interface Adder {
        void add(Segment segment, Matrix tile);

        /** Is offered each segment before its sums are computed, and returns whether it has multiplied and added it by itself. */
        default boolean multiplyAndAdd(Segment segment, Matrix tile) {
            return false;
        }
    }

    private IntegerBlocking() {}

    /** Blocks lie in the order in which they are needed. */
    private static long after(IntegerBlock block, long end) {
        long next = block.integers() + IntegerBlock.bytes(block.lines(), block.depth());
        return next + BLOCK_BYTES <= end ? next : 0;
    }

    /** @param floatsPerSum how many of the result's columns one sum takes */
    static void multiply(
            Packed left, Span rows, Packed right, Span cols, Matrix result, int floatsPerSum, Adder adder) {
        Raw.address(result);
        long sums = SUMS.take((long) ROWS * COLS * Integer.BYTES).address();
        long rightBytes = IntegerBlock.rightBytes(right.inner(), right.outer());
        long rightEnd = right.data().address() + rightBytes;
        boolean streams = ReadAhead.WEIGHTS && rightBytes >= STREAMED_BYTES_MIN;
        for (int col = cols.from(), end; col < cols.to(); col = end) {
            end = Math.min(cols.to(), (col / COLS + 1) * COLS);
            Span tileCols = new Span((col - cols.from()) * floatsPerSum, (end - cols.from()) * floatsPerSum);
            for (int row = rows.from(); row < rows.to(); row += ROWS) {
                Span tileRows = new Span(row, Math.min(rows.to(), row + ROWS)).shift(-rows.from());
                Matrix tile = result.window(new Rect(tileRows, tileCols));
                for (int term = 0; term < left.inner(); term += SEGMENT) {
                    IntegerBlock a = IntegerBlock.left(left, term);
                    IntegerBlock b = IntegerBlock.right(right, term, col);
                    long ahead = streams && row == rows.from() ? after(b, rightEnd) : 0;
                    var segment =
                            new Segment(sums, a, row, b, col % COLS, term == 0, term + SEGMENT >= left.inner(), ahead);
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
