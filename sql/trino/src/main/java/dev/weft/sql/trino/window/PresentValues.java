package dev.weft.sql.trino.window;

import dev.weft.sql.preempt.Checkpoint;
import io.trino.spi.function.WindowIndex;

/** Numbers the rows of a partition whose first argument is not NULL, from 0, in a bit and a half for each row. */
final class PresentValues {
    private final WindowMemory.Share memory = WindowMemory.newShare();
    private long[] bits = {};
    private int[] beforeWord = {};
    private int words;
    private int count;

    void read(WindowIndex rows) {
        int size = rows.size();
        words = size / Long.SIZE + 1;
        if (words > bits.length) {
            memory.holdAtLeast((long) words * (Long.BYTES + Integer.BYTES));
            bits = new long[words];
            beforeWord = new int[words];
        }
        count = 0;
        for (int word = 0; word < words; word++) {
            Checkpoint.pass();
            int first = word * Long.SIZE;
            long present = 0;
            for (int bit = 0; bit < Math.min(Long.SIZE, size - first); bit++) {
                present |= rows.isNull(0, first + bit) ? 0 : 1L << bit;
            }
            bits[word] = present;
            beforeWord[word] = count;
            count += Long.bitCount(present);
        }
    }

    int count() {
        return count;
    }

    /** How many values come before a row, which may be the one after the last. */
    int before(int row) {
        int word = row / Long.SIZE;
        return beforeWord[word] + Long.bitCount(bits[word] & ((1L << (row % Long.SIZE)) - 1));
    }

    int rowOf(int number) {
        int word = 0;
        for (int step = Integer.highestOneBit(words); step > 0; step /= 2) {
            if (word + step < words && beforeWord[word + step] <= number) {
                word += step;
            }
        }
        return word * Long.SIZE
                + Long.numberOfTrailingZeros(Long.expand(1L << (number - beforeWord[word]), bits[word]));
    }
}
