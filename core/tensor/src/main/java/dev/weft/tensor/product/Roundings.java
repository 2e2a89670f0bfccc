package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.LANES;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Summation;
import dev.weft.tensor.raw.Raw;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The constants with which a kernel rounds its sums, and the code that uses them. For each length of significand there are two vectors of
 * ints: what is added to the bits of a sum, and the bits that are then kept.
 */
final class Roundings {
    private static final long TABLE = table();

    private Roundings() {}

    /** Returns the address of the constants for a sum that has just had this many terms. */
    static long after(int terms, Summation summation) {
        return TABLE + 2L * VECTOR_BYTES * summation.bitsAfter(terms);
    }

    /** Writes the code that rounds some sums, with the constants whose address is in the variable {@code constants}. */
    static void write(KernelWriter writer, int constants, int[]... sums) {
        // Constants that were loaded before the loop would take two of its registers.
        writer.keepLoadsInOrder();
        int[] vectors = writer.loadIntVectors(writer.address(constants), 2);
        for (int[] row : sums) {
            for (int sum : row) {
                writer.round(sum, vectors[0], vectors[1]);
            }
        }
    }

    private static long table() {
        MemorySegment table =
                Arena.global().allocate(2L * VECTOR_BYTES * (Summation.FLOAT32_BITS + 1), Matrix.ALIGNMENT);
        for (int bits = Summation.BFLOAT16_BITS; bits <= Summation.FLOAT32_BITS; bits++) {
            int unit = 1 << (Summation.FLOAT32_BITS - bits);
            for (int lane = 0; lane < LANES; lane++) {
                table.setAtIndex(Raw.INT, 2L * LANES * bits + lane, unit / 2);
                table.setAtIndex(Raw.INT, 2L * LANES * bits + LANES + lane, -unit);
            }
        }
        return table.address();
    }
}
