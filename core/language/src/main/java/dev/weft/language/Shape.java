package dev.weft.language;

import dev.weft.tensor.Rect;

/**
 * The size of a whole table of blocks, seen as one matrix.
 *
 * @param batched whether row n belongs to example n of the batch, so that the rows can flow in micro-batches
 */
public record Shape(int rows, int cols, boolean batched) {
    public Rect whole() {
        return Rect.of(rows, cols);
    }

    public long bytes() {
        return whole().bytes();
    }
}
