package dev.weft.tensor.product;

import static dev.weft.tensor.product.IntegerBlock.COLS;
import static dev.weft.tensor.product.IntegerBlocking.ROWS;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Products whose sums never leave the cache. Each tile is handed on as soon as it is whole, and then forgotten. */
public final class FinishedProducts {
    private static final Scratch TILE = new Scratch();

    private FinishedProducts() {}

    /**
     * Multiplies as {@link Products} does.
     *
     * @param earlier the sums to continue, which stay as they are
     * @param finisher is given each tile's place in the result, which is a whole number of segments from its first column, and its sums
     */
    public static void multiply(
            Packed left,
            Span rows,
            Packed right,
            Span cols,
            @Nullable Matrix earlier,
            Summation summation,
            int firstTerm,
            BiConsumer<Rect, Matrix> finisher) {
        MemorySegment memory = TILE.take((long) ROWS * COLS * Float.BYTES);
        for (int col = 0; col < cols.length(); col += COLS) {
            for (int row = 0; row < rows.length(); row += ROWS) {
                var tile = new Rect(
                        new Span(row, Math.min(rows.length(), row + ROWS)),
                        new Span(col, Math.min(cols.length(), col + COLS)));
                var sums = new Matrix(memory, tile.rows().length(), tile.cols().length(), COLS);
                if (earlier != null) {
                    earlier.window(tile).copyTo(sums);
                }
                Products.multiply(
                        left,
                        tile.rows().shift(rows.from()),
                        right,
                        tile.cols().shift(cols.from()),
                        sums,
                        earlier != null,
                        summation,
                        firstTerm);
                finisher.accept(tile, sums);
            }
        }
    }
}
