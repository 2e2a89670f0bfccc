package dev.weft.executor.keyed;

import java.util.Arrays;

/** Numbers keys in the order in which they are first seen. */
final class KeyPositions {
    private final long[] keys;

    /** Open addressing. An entry is 0, or a key's position plus one. */
    private final int[] index;

    private int count;

    KeyPositions(int keysMax) {
        keys = new long[keysMax];
        index = new int[4 * Integer.highestOneBit(Math.max(1, keysMax))];
    }

    int[] of(long[] seen) {
        int[] positions = new int[seen.length];
        for (int entry = 0; entry < seen.length; entry++) {
            int place = (int) seen[entry] & (index.length - 1);
            while (index[place] != 0 && keys[index[place] - 1] != seen[entry]) {
                place = (place + 1) & (index.length - 1);
            }
            if (index[place] == 0) {
                keys[count++] = seen[entry];
                index[place] = count;
            }
            positions[entry] = index[place] - 1;
        }
        return positions;
    }

    long[] keys() {
        return Arrays.copyOf(keys, count);
    }
}
