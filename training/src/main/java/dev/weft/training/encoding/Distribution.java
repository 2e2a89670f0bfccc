package dev.weft.training.encoding;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import dev.weft.tensor.SplitMix;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * How the fitted rows were spread over some buckets of a column's values. The first bucket is for the rows without a value.
 *
 * @param cuts where a number passes from one bucket into the next. Without any, a value's hash chooses its bucket
 * @param common the rows of each of the commonest categories, which may share a bucket
 * @param amounts of each of a map's common terms
 * @param keys is present for an embedded column, unless an older release fitted it
 */
public record Distribution(
        List<Double> cuts,
        List<Long> counts,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> common,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Amounts> amounts,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<KeySlice> keys) {
    /** So many numbers, and what would standardise them. */
    public record Amounts(Feature.Scaling standard, long count) {}

    /**
     * All the fitted keys whose {@linkplain KeyEncoder#keyOf hashes} go up to some limit, which are a fair sample.
     *
     * @param uses how often those occurred
     * @param once how many of them occurred once
     */
    public record KeySlice(long limit, List<Long> known, long uses, long once) {}

    /** There are so many that two common values seldom share one. */
    public static final int HASH_BUCKETS = 257;

    public Distribution(List<Double> cuts, List<Long> counts) {
        this(cuts, counts, Map.of(), Map.of(), Optional.empty());
    }

    public Distribution {
        common = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(common, Map.of()));
        amounts = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(amounts, Map.of()));
        keys = Objects.requireNonNullElse(keys, Optional.empty());
        checkArgument(
                counts.size() == (cuts.isEmpty() ? HASH_BUCKETS : cuts.size() + 2)
                        && counts.stream().allMatch(count -> count >= 0),
                "A distribution needs a count for each bucket");
    }

    /** The cuts for numbers that have been rounded to floats. An empty last bucket begins just above the largest number. */
    public double[] cutsAmongFloats() {
        double[] rounded = cuts.stream().mapToDouble(Double::floatValue).toArray();
        if (counts.getLast() == 0) {
            rounded[rounded.length - 1] = Math.nextUp(rounded[rounded.length - 1]);
        }
        return rounded;
    }

    /** Counts keys or categories, given the {@linkplain Cells#hashes hashes} of all rows. */
    public static void countKeys(Cells cells, long[] hashes, int[] rows, long[] counts) {
        boolean mayHaveNull = cells.mayHaveNull();
        for (int row : rows) {
            counts[mayHaveNull && cells.isNull(row) ? 0 : bucketOf(hashes[row])]++;
        }
    }

    /** Counts one term of each bag, as if drawn at random. A bag's terms go together, so all of them would seem more evidence than they are. */
    public static void countBags(Cells cells, int[] rows, long[] counts) {
        for (int row : rows) {
            counts[cells.isNull(row) ? 0 : bucketOfATerm(cells, row)]++;
        }
    }

    private static int bucketOfATerm(Cells cells, int row) {
        long[] seed = {0};
        long[] leastRank = {Long.MAX_VALUE};
        int[] bucket = {0};
        cells.termIds(row, (id, _) -> seed[0] += SplitMix.mix(id));
        cells.termIds(row, (id, _) -> {
            long rank = RowHashes.combine(seed[0], id);
            if (rank <= leastRank[0]) {
                leastRank[0] = rank;
                bucket[0] = bucketOf(id);
            }
        });
        return bucket[0];
    }

    private static int bucketOf(long id) {
        return 1 + (int) (SplitMix.mix(id) >>> (Long.SIZE - Byte.SIZE));
    }

    public static void countNumbers(double[] numbers, int[] rows, double[] cuts, long[] counts) {
        int[] cutBelow = Bins.lastNotAbove(numbers, cuts, cuts.length);
        for (int row : rows) {
            double number = numbers[row];
            counts[!Double.isFinite(number) ? 0 : number < cuts[0] ? 1 : 2 + cutBelow[row]]++;
        }
    }
}
