package dev.weft.training.scoring.metrics;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Measures how much a model relies on each feature: by how much its loss rises when that column's values are shuffled
 * among the rows. It works on a bounded sample, which is made of the rows whose hashes are lowest. So samples of any parts
 * of the input merge into the same whole, and the result does not depend on the order of the rows or on where they were read.
 */
public final class PermutationImportance {
    private static final int ROWS_MAX = 4096;
    private static final int VECTOR_BYTES_MAX = 16 << 20;
    private static final long SEED = 0x696D_706F_7274L;

    /** @param increase the loss with the column shuffled, less the loss without */
    public record Result(String column, double increase, double loss, int rows) {}

    /** One row of the sample, as it travels between nodes. */
    record Sampled(long rank, long copies, byte[] values) {}

    private final Encoding encoding;
    private final PredictionTarget target;
    private final double quantile;
    private final List<SourceColumn> columns;
    private final int rowsMax;
    private final NavigableMap<Long, Sampled> sample = new TreeMap<>();

    /**
     * @param quantile as for {@link Metrics#lossOf}
     * @param columns the features in the encoding's order, and then the label
     */
    public PermutationImportance(Encoding encoding, double quantile, List<SourceColumn> columns) {
        this.encoding = encoding;
        this.target = encoding.target().orElseThrow();
        this.quantile = quantile;
        this.columns = columns;
        this.rowsMax = Math.clamp(VECTOR_BYTES_MAX / Math.max(1, encoding.vectorBytes()), 2, ROWS_MAX);
    }

    public void add(RowPage page) {
        LabelEncoder labels = new LabelEncoder(target, columns);
        for (int row = 0; row < page.size(); row++) {
            long rank = SEED;
            for (Cells column : page.columns()) {
                rank = RowHashes.combine(rank, column.hash(row));
            }
            if ((sample.size() < rowsMax || rank <= sample.lastKey()) && Double.isFinite(labels.actual(page, row))) {
                add(new Sampled(rank, 1, StoredRows.write(columns, page, row)));
            }
        }
    }

    /** @param bytes from {@link #toBytes} */
    public void add(byte[] bytes) {
        Arrays.stream(Json.read(bytes, Sampled[].class)).forEach(this::add);
    }

    public byte[] toBytes() {
        return Json.toBytes(sample.values());
    }

    private void add(Sampled row) {
        sample.merge(row.rank, row, (old, _) -> new Sampled(old.rank, old.copies + row.copies, old.values));
        if (sample.size() > rowsMax) {
            sample.pollLastEntry();
        }
    }

    public long rowsToScore() {
        return size() * (encoding.features().size() + 1L);
    }

    /**
     * Measures each feature, and lists the most important first. Without a labelled row there is nothing to measure,
     * and no result.
     *
     * @param score hands each row's number and prediction to the consumer
     */
    public List<Result> results(BiConsumer<RowPage, BiConsumer<Integer, double[]>> score) {
        if (sample.isEmpty()) {
            return List.of();
        }
        RowPage rows = evenlyWeighted();
        int[] shuffled = shuffledPositions(rows.size());
        double loss = loss(rows, score);
        List<Result> results = new ArrayList<>();
        for (int feature = 0; feature < encoding.features().size(); feature++) {
            List<Cells> cells = new ArrayList<>(rows.columns());
            cells.set(feature, StoredRows.reordered(cells.get(feature), shuffled));
            double increase = loss(new RowPage(rows.size(), cells), score) - loss;
            results.add(new Result(encoding.features().get(feature).column(), increase, loss, rows.size()));
        }
        results.sort(Comparator.comparingDouble(Result::increase).reversed());
        return results;
    }

    private int size() {
        return (int) Math.min(
                rowsMax, sample.values().stream().mapToLong(Sampled::copies).sum());
    }

    /** Repeats each row in proportion to its copies, so that a common row also lends its values to others more often. */
    private RowPage evenlyWeighted() {
        double share = (double) size()
                / sample.values().stream().mapToLong(Sampled::copies).sum();
        ByteArrayDataOutput bytes = ByteStreams.newDataOutput();
        long seen = 0;
        long written = 0;
        for (Sampled row : sample.values()) {
            for (seen += row.copies; written < Math.round(seen * share); written++) {
                bytes.writeLong(1);
                bytes.write(row.values);
            }
        }
        return StoredRows.read(columns, bytes.toByteArray()).page();
    }

    private static int[] shuffledPositions(int size) {
        return IntStream.range(0, size)
                .boxed()
                .sorted(Comparator.comparingLong(row -> RowHashes.combine(SEED, row)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private double loss(RowPage rows, BiConsumer<RowPage, BiConsumer<Integer, double[]>> score) {
        LabelEncoder labels = new LabelEncoder(target, columns);
        ExactSum losses = new ExactSum();
        score.accept(
                rows,
                (row, prediction) ->
                        losses.add(Metrics.lossOf(target, quantile, labels.actual(rows, row), prediction)));
        return losses.dividedBy(rows.size());
    }
}
