package dev.weft.training.encoding;

import dev.weft.tensor.SplitMix;
import dev.weft.tensor.sparse.SparseRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Turns an embedded column's values into rows of a sparse input. For one thread.
 *
 * <p>A value's <em>id</em> is the number itself if it is a whole number, and otherwise the xxHash64 of its bytes. Its
 * <em>key</em> is a permutation of the id, which spreads neighbouring numbers evenly over the nodes. So there is no map
 * from values to rows that would have to be built, stored or extended. Stored models depend on both steps.
 */
public final class KeyEncoder {
    private static final long FIRST_INVERSE = 0x96de1b173f119089L;
    private static final long SECOND_INVERSE = 0x319642b2d24d8ec3L;

    private static final int TERMS_AT_ONCE_MAX = 1 << 18;

    private record Term(long key, double weight) {}

    private final boolean bag;
    private final KeyType type;
    private final Optional<Feature.KeyWeights> scaling;

    private long[] keys = new long[1];
    private float[] weights = {1};

    public KeyEncoder(Feature.Embedded feature) {
        bag = feature.bag();
        type = feature.keyType();
        scaling = feature.weights();
    }

    public static long keyOf(long id) {
        return SplitMix.mix(id);
    }

    public static long idOf(long key) {
        long x = (key ^ key >>> 31 ^ key >>> 62) * SECOND_INVERSE;
        x = (x ^ x >>> 27 ^ x >>> 54) * FIRST_INVERSE;
        return x ^ x >>> 30 ^ x >>> 60;
    }

    /** How many of the first of some rows have few enough terms in these bags to hold their keys on the heap. It is at least one, if there is a row. */
    public static int rowsToEncodeAtOnce(List<Cells> bags, int[] rows) {
        long[] terms = {0};
        for (int index = 0; index < rows.length; index++) {
            for (Cells bag : bags) {
                if (!bag.isNull(rows[index])) {
                    bag.termIds(rows[index], (_, _) -> terms[0]++);
                }
            }
            if (terms[0] > TERMS_AT_ONCE_MAX) {
                return Math.max(1, index);
            }
        }
        return rows.length;
    }

    /** The {@link EncodingMemory} that it takes to hold the keys that some rows have in these bags. */
    public static long heapBytes(List<Cells> bags, int[] rows) {
        return bags.stream()
                .flatMapToLong(bag -> Arrays.stream(rows).mapToLong(bag::heapBytes))
                .sum();
    }

    /** Reads a row, and returns how many different keys it has. They are then at hand in ascending order. */
    public int count(Cells cells, int row) {
        if (cells.isNull(row)) {
            return 0;
        }
        if (!bag) {
            keys[0] = keyOf(cells.hash(row));
            return 1;
        }
        List<Term> terms = new ArrayList<>();
        type.termsIn(cells).termIds(row, (id, weight) -> terms.add(new Term(keyOf(id), weight)));
        // A map's entries come in any order, so they are sorted before the weights of equal keys are added up.
        terms.sort(Comparator.comparingLong(Term::key).thenComparingDouble(Term::weight));
        scaling.ifPresent(scaled -> scale(terms, scaled));
        if (keys.length < terms.size()) {
            keys = new long[terms.size()];
            weights = new float[terms.size()];
        }
        int count = 0;
        double sum = 0;
        for (int index = 0; index < terms.size(); index++) {
            Term term = terms.get(index);
            sum += term.weight();
            if (index + 1 == terms.size() || terms.get(index + 1).key() != term.key()) {
                keys[count] = term.key();
                weights[count] = (float) sum;
                count += weights[count] == 0 ? 0 : 1;
                sum = 0;
            }
        }
        return count;
    }

    private static void scale(List<Term> terms, Feature.KeyWeights scaled) {
        double total = 0;
        for (Term term : terms) {
            total += Math.abs(scaled.each().precisely(term.weight()));
        }
        double shrinking = total > scaled.totalMax() ? scaled.totalMax() / total : 1;
        terms.replaceAll(term -> new Term(term.key(), scaled.each().precisely(term.weight()) * shrinking));
    }

    public long key(int entry) {
        return keys[entry];
    }

    public float weight(int entry) {
        return weights[entry];
    }

    /** @param rowCount of the result, whose rows beyond the given ones are empty */
    public SparseRows encode(Cells cells, int[] rows, int rowCount) {
        SparseRows.Builder builder = new SparseRows.Builder(rowCount);
        for (int row : rows) {
            for (int entry = 0, count = count(cells, row); entry < count; entry++) {
                builder.add(keys[entry], weights[entry]);
            }
            builder.endRow();
        }
        return builder.build();
    }
}
