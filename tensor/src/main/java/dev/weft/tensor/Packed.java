package dev.weft.tensor;

import java.lang.foreign.MemorySegment;

/**
 * An operand of a product, rearranged for this machine's kernels. It must not be stored or sent.
 *
 * @param outer the rows of a left operand, or the columns of a right one
 * @param inner the length of the index that the product sums over
 */
public record Packed(MemorySegment data, int outer, int inner, Side side) {
    public enum Side {
        LEFT,
        RIGHT
    }
}
