package dev.weft.planner.task;

import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;

/**
 * What a task reads or writes: a rectangle of one of the frame's values, in that value's own coordinates.
 *
 * @param sliced whether the rows are the task's rows of the batch, so that each run of it touches only its slice
 * @param wide whether it holds partial sums that add in any order, each of which takes two columns of the rectangle
 */
public record View(int value, Rect rect, boolean sliced, boolean wide) {
    public View(int value, Rect rect, boolean sliced) {
        this(value, rect, sliced, false);
    }

    /** The partial sums for a rectangle of a product. */
    public static View ofSums(int value, Rect result, boolean sliced) {
        Span cols = new Span(
                Math.multiplyExact(2, result.cols().from()),
                Math.multiplyExact(2, result.cols().to()));
        return new View(value, new Rect(result.rows(), cols), sliced, true);
    }

    /** The same rectangle of another value. */
    public View in(int other) {
        return new View(other, rect, sliced, wide);
    }

    public View withRows(Span rows) {
        return new View(value, new Rect(rows, rect.cols()), sliced, wide);
    }

    public long elements() {
        return wide ? rect.elements() / 2 : rect.elements();
    }
}
