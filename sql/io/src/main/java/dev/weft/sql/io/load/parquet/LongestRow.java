package dev.weft.sql.io.load.parquet;

import java.nio.ByteBuffer;

/** Finds the most values that a column of lists has in one row. A row begins at each repetition level of 0, and may span pages. */
final class LongestRow {
    private final int bitsPerLevel;
    private long current;
    private long longest = 1;

    LongestRow(int levelMax) {
        bitsPerLevel = Integer.SIZE - Integer.numberOfLeadingZeros(levelMax);
    }

    long values() {
        return longest;
    }

    /** @param levels one page's, as runs that are either repeated or bit-packed */
    void add(ByteBuffer levels, int count) {
        for (long left = count; left > 0; ) {
            long header = ThriftSkipper.varint(levels);
            long length = header >>> 1;
            if ((header & 1) == 0) {
                long repeats = Math.min(left, length);
                // No schema is nested deeply enough for a level to need a second byte.
                addRun(levels.get() == 0, repeats);
                left -= repeats;
            } else {
                long packed = Math.min(left, Math.min(left, length) * Byte.SIZE);
                addPacked(levels, packed);
                left -= packed;
            }
        }
    }

    private void addPacked(ByteBuffer levels, long count) {
        int bits = 0;
        int available = 0;
        for (long left = count; left > 0; left--) {
            if (available < bitsPerLevel) {
                bits |= Byte.toUnsignedInt(levels.get()) << available;
                available += Byte.SIZE;
            }
            addRun((bits & (1 << bitsPerLevel) - 1) == 0, 1);
            bits >>>= bitsPerLevel;
            available -= bitsPerLevel;
        }
    }

    private void addRun(boolean beginRows, long count) {
        if (count > 0) {
            current = beginRows ? 1 : current + count;
            longest = Math.max(longest, current);
        }
    }
}
