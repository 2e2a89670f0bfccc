package dev.weft.training.scoring.metrics;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.RowHashes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A bounded sample of rows, in which each copy of a row has its chance. Samples of any parts of the input merge into the same
 * whole, so it does not depend on the order of the rows or on where they were read.
 *
 * <p>Each different row has a rank, which is its hash. The rows of the lowest ranks are kept, and counted exactly. Those alone
 * would nearly always miss a row that makes up most of the input. So a row is also taken if it is <em>common</em>: if its
 * copies, doubled for each leading zero of its rank, come to a share of all rows. That takes it with a chance in proportion
 * to its copies, as in priority sampling (Duffield, Lund and Thorup, 2007). The copies of such rows are counted in a count-min
 * sketch (Cormode and Muthukrishnan, 2005), and a row's values are kept once it is halfway to being common. A row that is common
 * in the whole is so in some part. Only an error of the sketch of half that share, whose chance is below one in a million, could
 * let the order show.
 */
final class RowSample {
    static final int ROWS_MAX = 4096;
    private static final int ROWS_MIN = 2;
    private static final int BYTES_MAX = 16 << 20;
    private static final int COMMON_IS_ONE_IN = 128;

    /** A longer row needs more copies to be common, in proportion, so that such rows take about 10 MB together at most. */
    private static final int SHORT_ROW_BYTES = 24 << 10;

    private static final int DOUBLINGS_MAX = 24;
    private static final int SKETCH_DEPTH = 8;
    private static final int SKETCH_WIDTH = 8192;

    /** @param weight how many rows of the input it stands for, up to a factor that all share */
    record Weighted(byte[] values, double weight) {}

    record Counted(long rank, long copies, byte[] values) {}

    /** A sample as it travels between nodes. */
    record Part(long rows, long rankMax, List<Counted> lowest, long[] sketch, Map<Long, byte[]> candidates) {}

    private final NavigableMap<Long, Counted> lowest = new TreeMap<>();
    private final Map<Long, byte[]> candidates = new HashMap<>();
    private long rows;
    private long rankMax = Long.MAX_VALUE;
    private long bytesOfLowest;
    private int candidatesAfterPruning;

    /** The doubled copies of all rows that are not among the lowest. It is empty while there is none. */
    private long[] sketch = {};

    /** @param hash of all the row's bits, by which rows are taken for copies */
    void add(long hash, Supplier<byte[]> values) {
        rows++;
        add(hash >>> 1, 1, values);
    }

    /** @param bytes from {@link #toBytes} */
    void add(byte[] bytes) {
        Part part = Json.read(bytes, Part.class);
        rows += part.rows;
        for (int counter = 0; counter < part.sketch.length; counter++) {
            sketch()[counter] += part.sketch[counter];
        }
        rankMax = Math.min(rankMax, part.rankMax);
        trimLowest();
        part.lowest.forEach(row -> add(row.rank, row.copies, row::values));
        candidates.putAll(part.candidates);
        pruneCandidates();
    }

    byte[] toBytes() {
        pruneCandidates();
        return Json.toBytes(new Part(rows, rankMax, List.copyOf(lowest.values()), sketch, candidates));
    }

    long bytes() {
        return bytesOfLowest
                + candidates.values().stream().mapToLong(row -> row.length).sum()
                + (long) sketch.length * Long.BYTES;
    }

    long rowsAdded() {
        return rows;
    }

    /** How many equally weighted rows the sample is worth scoring as. */
    int size() {
        return rankMax == Long.MAX_VALUE ? (int) Math.min(ROWS_MAX, rows) : lowest.size();
    }

    /** The sampled rows, in the order of their ranks. */
    List<Weighted> rows() {
        Stream<Counted> common = candidates.entrySet().stream()
                .filter(row -> estimate(row.getKey()) >= threshold(row.getValue().length))
                .map(row ->
                        new Counted(row.getKey(), estimate(row.getKey()) >> doublings(row.getKey()), row.getValue()));
        return Stream.concat(lowest.values().stream(), common)
                .sorted(Comparator.comparingLong(Counted::rank))
                .map(row -> new Weighted(row.values, row.copies / chanceOf(row)))
                .toList();
    }

    /** The chance that a row with so many copies has a rank that puts it in the sample. */
    private double chanceOf(Counted row) {
        double chanceToBeCommon = 1;
        while (row.copies / chanceToBeCommon < threshold(row.values.length)) {
            chanceToBeCommon /= 2;
        }
        return Math.max(rankMax * 0x1p-63, chanceToBeCommon);
    }

    private void add(long rank, long copies, Supplier<byte[]> values) {
        if (rank > rankMax) {
            addBeyondLowest(rank, copies, values);
            return;
        }
        Counted known = lowest.get(rank);
        Counted row = known == null
                ? new Counted(rank, copies, values.get())
                : new Counted(rank, known.copies + copies, known.values);
        lowest.put(rank, row);
        bytesOfLowest += known == null ? row.values.length : 0;
        trimLowest();
    }

    private void trimLowest() {
        while (!lowest.isEmpty()
                && (lowest.lastKey() > rankMax
                        || lowest.size() > ROWS_MAX
                        || (lowest.size() > ROWS_MIN && bytesOfLowest > BYTES_MAX))) {
            Counted last = lowest.pollLastEntry().getValue();
            bytesOfLowest -= last.values.length;
            rankMax = Math.min(rankMax, last.rank - 1);
            addBeyondLowest(last.rank, last.copies, last::values);
        }
    }

    private void addBeyondLowest(long rank, long copies, Supplier<byte[]> values) {
        for (int depth = 0; depth < SKETCH_DEPTH; depth++) {
            sketch()[counterOf(rank, depth)] += copies << doublings(rank);
        }
        if (isHalfwayCommon(rank, 0) && !candidates.containsKey(rank)) {
            byte[] row = values.get();
            if (isHalfwayCommon(rank, row.length)) {
                candidates.put(rank, row);
            }
            if (candidates.size() > 2 * candidatesAfterPruning) {
                pruneCandidates();
            }
        }
    }

    private void pruneCandidates() {
        candidates.entrySet().removeIf(row -> !isHalfwayCommon(row.getKey(), row.getValue().length));
        candidatesAfterPruning = candidates.size();
    }

    private boolean isHalfwayCommon(long rank, int bytes) {
        return estimate(rank) >= threshold(bytes) / 2;
    }

    private double threshold(int bytes) {
        return (double) rows / COMMON_IS_ONE_IN * Math.max(1, (double) bytes / SHORT_ROW_BYTES);
    }

    private long estimate(long rank) {
        long least = Long.MAX_VALUE;
        for (int depth = 0; depth < SKETCH_DEPTH; depth++) {
            least = Math.min(least, sketch[counterOf(rank, depth)]);
        }
        return least;
    }

    private long[] sketch() {
        sketch = sketch.length == 0 ? new long[SKETCH_DEPTH * SKETCH_WIDTH] : sketch;
        return sketch;
    }

    private static int counterOf(long rank, int depth) {
        return depth * SKETCH_WIDTH + ((int) RowHashes.combine(depth, rank) & (SKETCH_WIDTH - 1));
    }

    private static int doublings(long rank) {
        return Math.min(DOUBLINGS_MAX, Long.numberOfLeadingZeros(rank) - 1);
    }
}
