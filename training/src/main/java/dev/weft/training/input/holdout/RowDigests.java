package dev.weft.training.input.holdout;

import com.google.common.hash.Hashing;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.scoring.ScoringNodes.Chosen;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells which rows two samples share, by 128 bits of a digest of all that is stored of each. A version's loss on a row depends on nothing
 * else, so it need not score that row twice.
 */
final class RowDigests {
    private record Digest(long high, long low) {}

    static final class Builder {
        private final List<SourceColumn> columns;
        private final List<Integer> counts = new ArrayList<>();
        private final LongStream.Builder halves = LongStream.builder();

        Builder(List<SourceColumn> columns) {
            this.columns = columns;
        }

        void add(RowPage file) {
            counts.add(file.size());
            for (int row = 0; row < file.size(); row++) {
                ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256()
                        .hashBytes(StoredRows.write(columns, file, row))
                        .asBytes());
                halves.add(digest.getLong()).add(digest.getLong());
            }
        }

        RowDigests build() {
            return new RowDigests(columns, counts, halves.build().toArray());
        }
    }

    private final List<SourceColumn> columns;
    private final List<Integer> counts;
    private final long[] halves;

    private RowDigests(List<SourceColumn> columns, List<Integer> counts, long[] halves) {
        this.columns = columns;
        this.counts = counts;
        this.halves = halves;
    }

    int longs() {
        return halves.length;
    }

    /** Copies the values of the rows that another sample has too, and returns the other rows in order. */
    int[] copyFrom(RowDigests other, double[] known, double[] into) {
        Map<Digest, Double> values = new HashMap<>();
        if (columns.equals(other.columns)) {
            IntStream.range(0, known.length).forEach(row -> values.put(other.digestOf(row), known[row]));
        }
        IntStream.Builder missing = IntStream.builder();
        for (int row = 0; row < into.length; row++) {
            Double value = values.get(digestOf(row));
            if (value == null) {
                missing.add(row);
            } else {
                into[row] = value;
            }
        }
        return missing.build().toArray();
    }

    /** @param rows in ascending order */
    List<Chosen> byFile(int[] rows) {
        List<Chosen> chosen = new ArrayList<>();
        int next = 0;
        int first = 0;
        for (int file = 0; file < counts.size(); file++) {
            BitSet own = new BitSet();
            while (next < rows.length && rows[next] < first + counts.get(file)) {
                own.set(rows[next++] - first);
            }
            if (!own.isEmpty()) {
                chosen.add(new Chosen(file, own.toByteArray()));
            }
            first += counts.get(file);
        }
        return chosen;
    }

    private Digest digestOf(int row) {
        return new Digest(halves[2 * row], halves[2 * row + 1]);
    }
}
