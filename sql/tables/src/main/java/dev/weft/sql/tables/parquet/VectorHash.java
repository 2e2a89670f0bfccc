package dev.weft.sql.tables.parquet;

import dev.weft.training.encoding.RowHashes;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import java.util.Optional;

/**
 * The hash by which training's sampler knows a vector. Files store it beside every {@code ARRAY(REAL)}, so that rows
 * can be drawn without being read. Changing it changes every model's batches, and makes every stored hash wrong.
 */
public final class VectorHash {
    /** The hash of a NULL of any type. Its lower half stands for a NULL element. */
    public static final long OF_NULL = 0x6A09_E667_F3BC_C908L;

    private static final long ODD_MULTIPLIER = 0xD6E8_FEB8_6659_FD93L;

    private VectorHash() {}

    /**
     * Hashes a vector, taking 32 bits of each element and two elements to a step.
     *
     * @param floats whether the bits are those of floats, in which case all zeros count as one value, and so do all
     *     NaNs
     */
    public static long of(int[] bits, int start, int length, boolean floats) {
        long hash = length;
        int index = start;
        for (int end = start + length - 1; index < end; index += 2) {
            long pair = (long) canonical(bits[index], floats) << 32
                    | Integer.toUnsignedLong(canonical(bits[index + 1], floats));
            hash = Long.rotateLeft((hash ^ pair) * ODD_MULTIPLIER, 29);
        }
        return length % 2 == 0 ? hash : RowHashes.combine(hash, canonical(bits[index], floats));
    }

    /** Returns a {@code BIGINT} hash for each of some vectors, NULL ones included. */
    public static Block ofEach(Block vectors) {
        long[] hashes = new long[vectors.getPositionCount()];
        Floats floats = new Floats(vectors);
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = floats.moveTo(row) ? of(floats.bits(), floats.start(), floats.length(), true) : OF_NULL;
        }
        return new LongArrayBlock(hashes.length, Optional.empty(), hashes);
    }

    private static int canonical(int bits, boolean floats) {
        return floats ? Float.floatToIntBits(Float.intBitsToFloat(bits) + 0f) : bits;
    }
}
