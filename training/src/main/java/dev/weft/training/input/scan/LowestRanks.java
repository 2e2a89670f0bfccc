package dev.weft.training.input.scan;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.stream.IntStream;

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
                strata().mapToObj(at -> lowest(byStratum[at], other.byStratum[at], task.rowsOfEachStratum()))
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
                strata().mapToLong(at -> last(byStratum[at], task.rowsOfEachStratum()))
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
        RankBounds candidates = candidates(task);
        long[] first =
                Arrays.stream(Longs.concat(byStratum)).sorted().distinct().toArray();
        long[] others = Arrays.stream(all)
                .filter(rank -> Arrays.binarySearch(first, rank) < 0)
                .toArray();
        return isUniform(task)
                ? candidates
                : new RankBounds(others[task.rows() - first.length - 1], candidates.byStratum());
    }

    /** Whether the lowest of all have enough of each stratum. */
    boolean isUniform(SourceScan.Lowest task) {
        long bound = last(all, task.rows());
        return Arrays.stream(byStratum).flatMapToLong(Arrays::stream).allMatch(rank -> rank <= bound);
    }
}
