package dev.weft.planner.task;

import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.product.Packed;

/**
 * What a task reads or writes: a rectangle of one of the frame's values, in that value's own coordinates.
 *
 * @param sliced whether the rows are the task's rows of the batch, so that each run of it touches only its slice
 * @param wide whether it holds partial sums that add in any order, each of which takes two columns of the rectangle
 * @param rounding other than {@code NONE} if the value is held as the bytes of a left operand of that kind, and not as floats
 */
public record View(int value, Rect rect, boolean sliced, boolean wide, Quantization rounding) {
    public View(int value, Rect rect, boolean sliced) {
        this(value, rect, sliced, false, Quantization.NONE);
    }

    /** The partial sums for a rectangle of a product. */
    public static View ofSums(int value, Rect result, boolean sliced) {
        if (result.cols().from() % Quantization.SEGMENT != 0) {
            throw new IllegalArgumentException(result + " cuts a block of partial sums");
        }
        Span cols = new Span(
                Math.multiplyExact(2, result.cols().from()),
                Math.multiplyExact(2, result.cols().to()));
        return new View(value, new Rect(result.rows(), cols), sliced, true, Quantization.NONE);
    }

    /** The same rectangle of another value. */
    public View in(int other) {
        return new View(other, rect, sliced, wide, rounding);
    }

    public View withRows(Span rows) {
        return at(new Rect(rows, rect.cols()));
    }

    /** Another rectangle of the same value. */
    public View at(Rect other) {
        return new View(value, other, sliced, wide, rounding);
    }

    public boolean isRounded() {
        return rounding != Quantization.NONE;
    }

    public long bytes() {
        return isRounded()
                ? Packed.bytesAtMost(
                        Packed.Side.LEFT, rect.rows().length(), rect.cols().length(), rounding)
                : rect.bytes();
    }

    public long elements() {
        return wide ? rect.elements() / 2 : rect.elements();
    }
}
