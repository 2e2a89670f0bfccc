package dev.weft.training.scoring.metrics;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Measures how much a model relies on each feature: by how much its loss rises when that column's values are shuffled
 * among the rows. It works on a {@link RowSample}.
 */
public final class PermutationImportance {

    private static final long SEED = 0x696D_706F_7274L;

    /** @param increase the loss with the column shuffled, less the loss without */
    public record Result(String column, double increase, double loss, int rows) {}

    private final Encoding encoding;
    private final PredictionTarget target;
    private final double quantile;
    private final List<SourceColumn> columns;

    /** The columns as the sample keeps them. A number is kept as a time is, without its text, which only a label needs. */
    private final List<SourceColumn> kept;

    private final RowSample sample = new RowSample();

    /**
     * @param quantile as for {@link Metrics#lossOf}
     * @param columns the features in the encoding's order, then the label, and then any sample weight
     */
    public PermutationImportance(Encoding encoding, double quantile, List<SourceColumn> columns) {
        this.encoding = encoding;
        this.target = encoding.target().orElseThrow();
        this.quantile = quantile;
        this.columns = columns;
        kept = columns.stream()
                .map(column -> column.kind() == SourceColumn.Kind.NUMBER
                                && !ColumnSpelling.matching(target.column()).test(column.name())
                        ? new SourceColumn(column.name(), column.type(), SourceColumn.Kind.TIME)
                        : column)
                .toList();
    }

    public void add(RowPage page) {
        LabelEncoder labels = new LabelEncoder(target, columns);
        long[] hashes = hashes(page);
        for (int row = 0; row < page.size(); row++) {
            int position = row;
            if (Double.isFinite(labels.actual(page, row))) {
                sample.add(hashes[row], () -> StoredRows.write(kept, page, position));
            }
        }
    }

    private long[] hashes(RowPage page) {
        long[] hashes = new long[page.size()];
        long[] ofColumn = new long[page.size()];
        Arrays.fill(hashes, SEED);
        for (int column = 0; column < columns.size(); column++) {
            Cells cells = page.column(column);
            boolean vectors = columns.get(column).kind() == SourceColumn.Kind.VECTOR;
            cells.hashes(ofColumn);
            for (int row = 0; row < hashes.length; row++) {
                long hash = RowHashes.combine(hashes[row], ofColumn[row]);
                hashes[row] = vectors && !cells.isNull(row) ? withElements(hash, cells, row) : hash;
            }
        }
        return hashes;
    }

    /** Mixes in each element of a vector, since different vectors often share their usual hash. */
    private static long withElements(long before, Cells vectors, int row) {
        double[] vector = new double[vectors.length(row)];
        vectors.vector(row, vector);
        long hash = before;
        for (double element : vector) {
            hash = RowHashes.combine(hash, Double.doubleToLongBits(element + 0.0));
        }
        return hash;
    }

    /** @param bytes from {@link #toBytes} */
    public void add(byte[] bytes) {
        sample.add(bytes);
    }

    public byte[] toBytes() {
        return sample.toBytes();
    }

    public long sampleBytes() {
        return sample.bytes();
    }

    public long rowsToScore() {
        return sample.size() * (encoding.features().size() + 1L);
    }

    /**
     * Measures each feature, and lists the most important first. Without a labelled row that has weight there is
     * nothing to measure, and no result.
     *
     * @param score hands each row's number and prediction to the consumer
     */
    public List<Result> results(BiConsumer<RowPage, BiConsumer<Integer, double[]>> score) {
        if (sample.size() == 0) {
            return List.of();
        }
        RowPage rows = evenlyWeighted();
        var weights = new SampleWeights(encoding, columns);
        if (IntStream.range(0, rows.size()).allMatch(row -> weights.of(rows, row) == 0)) {
            return List.of();
        }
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

    /** Repeats each row in proportion to its weight, so that a common row also lends its values to others more often. */
    private RowPage evenlyWeighted() {
        List<RowSample.Weighted> rows = sample.rows();
        double total = 0;
        ByteArrayDataOutput bytes = ByteStreams.newDataOutput();
        for (RowSample.Weighted row : rows) {
            total += row.weight();
            bytes.writeLong(1);
            bytes.write(row.values());
        }
        int[] positions = new int[sample.size()];
        int row = 0;
        double seen = rows.getFirst().weight();
        for (int index = 0; index < positions.length; index++) {
            while (seen <= (index + 0.5) / positions.length * total) {
                seen += rows.get(++row).weight();
            }
            positions[index] = row;
        }
        return new RowPage(
                positions.length,
                StoredRows.read(kept, bytes.toByteArray()).page().columns().stream()
                        .map(column -> StoredRows.reordered(column, positions))
                        .toList());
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
        var sampleWeights = new SampleWeights(encoding, columns);
        ExactSum losses = new ExactSum();
        ExactSum weights = new ExactSum();
        score.accept(rows, (row, prediction) -> {
            double weight = sampleWeights.of(rows, row);
            losses.addProduct(Metrics.lossOf(target, quantile, labels.actual(rows, row), prediction), weight);
            weights.add(weight);
        });
        return losses.value() / weights.value();
    }
}
