package dev.weft.tensor.sparse;

import dev.weft.tensor.Span;
import java.util.Arrays;

/**
 * Rows of a sparse matrix, in compressed form. A column is named by a key, which may be any 64-bit number.
 *
 * @param starts where each row's entries begin, and then where the last row's end
 * @param keys ascending within a row, and never repeated there
 */
public record SparseRows(int[] starts, long[] keys, float[] weights) {
    public int rows() {
        return starts.length - 1;
    }

    /** The same rows, with only some of their entries. */
    public SparseRows only(Span entries) {
        return new SparseRows(
                Arrays.stream(starts)
                        .map(start -> Math.clamp(start - entries.from(), 0, entries.length()))
                        .toArray(),
                Arrays.copyOfRange(keys, entries.from(), entries.to()),
                Arrays.copyOfRange(weights, entries.from(), entries.to()));
    }

    /**
     * The keys that some of the rows have.
     *
     * @param keys each once, ascending
     * @param positions for each entry of those rows, where its key is in {@code keys}
     */
    public record Distinct(long[] keys, int[] positions) {}

    public Distinct distinct(Span rows) {
        int first = starts[rows.from()];
        long[] sorted = Arrays.copyOfRange(keys, first, starts[rows.to()]);
        int[] positions = new int[sorted.length];
        Arrays.sort(sorted);
        int count = 0;
        for (long key : sorted) {
            if (count == 0 || sorted[count - 1] != key) {
                sorted[count++] = key;
            }
        }
        for (int entry = 0; entry < positions.length; entry++) {
            positions[entry] = Arrays.binarySearch(sorted, 0, count, keys[first + entry]);
        }
        return new Distinct(Arrays.copyOf(sorted, count), positions);
    }

    /** Collects entries row by row. */
    public static final class Builder {
        private final int[] starts;
        private long[] keys;
        private float[] weights;
        private int rows;
        private int entries;

        public Builder(int rows) {
            starts = new int[rows + 1];
            keys = new long[Math.max(1, rows)];
            weights = new float[keys.length];
        }

        /** Adds an entry. A row's keys must come in ascending order. */
        public void add(long key, float weight) {
            if (entries == keys.length) {
                keys = Arrays.copyOf(keys, 2 * entries);
                weights = Arrays.copyOf(weights, 2 * entries);
            }
            keys[entries] = key;
            weights[entries++] = weight;
        }

        public void endRow() {
            starts[++rows] = entries;
        }

        /** Returns the matrix. Rows that were never begun are empty. */
        public SparseRows build() {
            Arrays.fill(starts, rows + 1, starts.length, entries);
            return new SparseRows(starts, keys, weights);
        }
    }
}
