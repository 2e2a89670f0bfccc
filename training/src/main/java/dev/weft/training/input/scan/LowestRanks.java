package dev.weft.training.input.scan;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The ranks that decide a {@link SourceScan.Lowest}, of one node or of several: the lowest of all, and the lowest of each stratum.
 *
 * @param seen how many rows each stratum has
 * @param complete for each stratum, the rank up to which no row was passed over on a guess
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record LowestRanks(long[] all, long[][] byStratum, long[] seen, long[] complete) {
    static LowestRanks none(SourceScan.Lowest task) {
        long[] complete = new long[task.strata()];
        Arrays.fill(complete, Long.MAX_VALUE);
        return new LowestRanks(new long[0], new long[task.strata()][0], new long[task.strata()], complete);
    }

    LowestRanks plus(LowestRanks other, SourceScan.Lowest task) {
        return new LowestRanks(
                lowest(all, other.all, task.rows()),
                strata().mapToObj(at -> lowest(byStratum[at], other.byStratum[at], task.ranksOfEachStratum()))
                        .toArray(long[][]::new),
                strata().mapToLong(at -> seen[at] + other.seen[at]).toArray(),
                strata().mapToLong(at -> Math.min(complete[at], other.complete[at]))
                        .toArray());
    }

    /** These ranks once copies have been counted. Those beyond a sample's bounds were not numbered. */
    LowestRanks counted(SourceScan.Hold hold, long[] rows) {
        return new LowestRanks(
                all,
                byStratum,
                rows,
                strata().mapToLong(at -> Math.min(complete[at], hold.rankMax(at)))
                        .toArray());
    }

    private IntStream strata() {
        return IntStream.range(0, seen.length);
    }

    private static long[] lowest(long[] some, long[] more, int count) {
        return Arrays.stream(Longs.concat(some, more))
                .sorted()
                .distinct()
                .limit(count)
                .toArray();
    }

    /** No row of a higher rank can be in the sample, whatever other nodes have. */
    RankBounds candidates(SourceScan.Lowest task) {
        return new RankBounds(
                last(all, task.rows()),
                strata().mapToLong(at -> last(byStratum[at], task.ranksOfEachStratum()))
                        .toArray());
    }

    private static long last(long[] ranks, int wanted) {
        return wanted == 0 ? Long.MIN_VALUE : ranks.length < wanted ? Long.MAX_VALUE : ranks[wanted - 1];
    }

    /** Whether the candidates are all that there are. */
    boolean suffice(SourceScan.Lowest task) {
        RankBounds needed = candidates(task);
        return strata().allMatch(at -> Math.max(needed.all(), needed.byStratum()[at]) <= complete[at]);
    }

    /** The lowest of each stratum come first, and the lowest of the others fill the sample up. */
    RankBounds sample(SourceScan.Lowest task) {
        long[] ofStrata = strata().mapToLong(at -> last(byStratum[at], task.rowsOfEachStratum()))
                .toArray();
        if (isUniform(task)) {
            return new RankBounds(last(all, task.rows()), ofStrata);
        }
        long[] first = firstOfStrata(task).sorted().distinct().toArray();
        long[] others = Arrays.stream(all)
                .filter(rank -> Arrays.binarySearch(first, rank) < 0)
                .toArray();
        return new RankBounds(others[task.rows() - first.length - 1], ofStrata);
    }

    private LongStream firstOfStrata(SourceScan.Lowest task) {
        return Arrays.stream(byStratum)
                .flatMapToLong(ranks -> Arrays.stream(ranks).limit(task.rowsOfEachStratum()));
    }

    /** Whether the lowest of all have enough of each stratum. */
    boolean isUniform(SourceScan.Lowest task) {
        long bound = last(all, task.rows());
        return firstOfStrata(task).allMatch(rank -> rank <= bound);
    }

    /** Estimates each stratum's rows from how many the {@link #sample} has. A row was drawn if it ranks below the first that was not. */
    double[] rowsBehind(SourceScan.Lowest task, long[] drawn) {
        long ofAll = sample(task).all();
        long[] leftOut = candidates(task).byStratum();
        return strata().mapToDouble(at -> drawn[at] / (0.5 + Math.max(ofAll, leftOut[at]) * 0x1p-64))
                .toArray();
    }
}
