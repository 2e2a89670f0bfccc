package dev.weft.training.encoding.drift;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Distribution.KeySlice;
import dev.weft.training.encoding.KeyEncoder;
import java.util.Arrays;
import java.util.Set;

/**
 * Compares the share of keys that the fitted rows lack with what like rows would bring, which is the share that occurred once (Good, 1953).
 * It looks at a slice of all keys. The new ones are counted in buckets, and the last sum counts the others.
 */
record NewKeys(KeySlice fitted, Set<Long> known, boolean bags) implements Gauge {
    private static final int BUCKETS = 16;

    NewKeys(KeySlice fitted, boolean bags) {
        this(fitted, Set.copyOf(fitted.known()), bags);
    }

    @Override
    public int sums() {
        return BUCKETS + 1;
    }

    @Override
    public void add(Cells cells, int size, int[] rows, long[] sums) {
        long[] hashes = new long[size];
        if (!bags) {
            cells.hashes(hashes);
        }
        for (int row : rows) {
            if (cells.isNull(row)) {
                continue;
            }
            if (bags) {
                cells.termIds(row, (id, _) -> count(KeyEncoder.keyOf(id), sums));
            } else {
                count(KeyEncoder.keyOf(hashes[row]), sums);
            }
        }
    }

    private void count(long key, long[] sums) {
        if (key <= fitted.limit()) {
            sums[known.contains(key) ? BUCKETS : Math.floorMod(key, BUCKETS)]++;
        }
    }

    /** One common key would stand for far too many rows outside the slice, so the fullest bucket counts as the next does. */
    @Override
    public Drift driftOf(long[] sums) {
        long[] ascending = Arrays.stream(sums, 0, BUCKETS).sorted().toArray();
        long unknown = Arrays.stream(ascending).sum() - ascending[BUCKETS - 1] + ascending[BUCKETS - 2];
        double expected = (double) (unknown + sums[BUCKETS]) * fitted.once() / fitted.uses();
        return unknown > expected
                ? Drift.between(
                        new long[] {fitted.once(), fitted.uses() - fitted.once()}, new long[] {unknown, sums[BUCKETS]})
                : new Drift(0, false);
    }
}
