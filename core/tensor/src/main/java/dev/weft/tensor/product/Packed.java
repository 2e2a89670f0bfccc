package dev.weft.tensor.product;

import dev.weft.tensor.Quantization;
import java.lang.foreign.MemorySegment;

/**
 * An operand of a product, rearranged for this machine's kernels. It must not be stored or sent.
 *
 * @param outer the rows of a left operand, or the columns of a right one
 * @param inner the length of the index that the product sums over
 * @param skipsZeros whether products with this right operand may leave out the left one's zeros; see {@link Products#skippingZeros}
 */
public record Packed(
        MemorySegment data, int outer, int inner, Side side, Quantization quantization, boolean skipsZeros) {
    public enum Side {
        LEFT,
        RIGHT
    }

    /** Returns the same operand, after its bytes have been moved. */
    public Packed at(MemorySegment moved) {
        return new Packed(moved, outer, inner, side, quantization, skipsZeros);
    }

    /**
     * Returns a bound on the packed size, for the planner. It holds on any processor, and computing it loads no kernel.
     */
    public static long bytesAtMost(Side side, int outer, int inner, Quantization quantization) {
        if (quantization == Quantization.NONE) {
            return bytesAtMost(side, outer, inner);
        }
        return side == Side.LEFT ? IntegerBlock.leftBytes(outer, inner) : IntegerBlock.rightBytes(inner, outer);
    }

    public static long bytesAtMost(Side side, int outer, int inner) {
        return switch (side) {
            case LEFT ->
                (long) Math.ceilDiv(inner, Packing.DEPTH) * (outer + Products.ROW_ALIGN) * Packing.LEFT_ROW_BYTES;
            case RIGHT -> (long) Math.ceilDiv(outer, Products.COL_ALIGN) * Products.COL_ALIGN * inner * Float.BYTES;
        };
    }
}
