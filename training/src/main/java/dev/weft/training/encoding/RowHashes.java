package dev.weft.training.encoding;

import static dev.weft.tensor.SplitMix.STEP;
import static dev.weft.tensor.SplitMix.mix;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/** The hash by which rows are shuffled and sampled. Changing it changes every model's batches. */
public final class RowHashes {
    private RowHashes() {}

    public static long combine(long hash, long value) {
        return mix(mix(hash + STEP) ^ value);
    }

    /** A number from 0 to 1, as if drawn at random. */
    public static double chance(long hash, long value) {
        return (combine(hash, value) >>> 11) * 0x1p-53;
    }

    /** The hash of each row's values. Different rows can share one, so it may place rows but must not merge them. */
    public static long[] ofEach(RowPage page) {
        long[] contents = new long[page.size()];
        long[] hashes = new long[page.size()];
        for (Cells column : page.columns()) {
            column.hashes(hashes);
            for (int row = 0; row < contents.length; row++) {
                contents[row] = combine(contents[row], hashes[row]);
            }
        }
        return contents;
    }

    /** Turns the hash of a row's values into one that differs among its copies. The first, whose number is 0, keeps it. */
    public static long ofCopy(long content, long copy) {
        return copy == 0 ? content : combine(content, copy);
    }

    /** A cryptographic hash of a row that has been written out, by which rows may be taken for copies. */
    public static long digest(ByteBuffer row) {
        return Hashing.sha256().hashBytes(row).asLong();
    }
}
