package dev.weft.language;

import dev.weft.tensor.Rect;

/**
 * The size of a whole table of blocks, seen as one matrix.
 *
 * @param batched whether row n belongs to example n of the batch, so that the rows can flow in micro-batches
 */
public record Shape(int rows, int cols, boolean batched) {
    /**
     * The length of the axis that has a row for every possible key. It only stands for that length, which is 2^64: no
     * operator of a {@link Step} that is planned has it. See {@link KeyedTable}.
     */
    public static final int KEY_SPACE = Integer.MAX_VALUE - 18;

    /** Whether it has a row for each key. */
    public boolean keyed() {
        return rows == KEY_SPACE;
    }

    public Rect whole() {
        return Rect.of(rows, cols);
    }

    public long bytes() {
        return whole().bytes();
    }
}
