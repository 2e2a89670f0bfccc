package dev.weft.training.scoring.metrics;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RareClasses;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures how much a model relies on each feature: by how much its loss rises when that column's values are shuffled
 * among the rows. It works on a {@link RowSample}, and on another of the rare classes, whose few rows make most of the loss.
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

    private final BitSet rareClasses;
    private final RowSample usual = new RowSample();
    private final RowSample rare = new RowSample();

    /**
     * @param quantile as for {@link Metrics#lossOf}
     * @param columns the features in the encoding's order, then the label, and then any sample weight
     */
    public PermutationImportance(Encoding encoding, double quantile, List<SourceColumn> columns) {
        this.encoding = encoding;
        this.target = encoding.target().orElseThrow();
        this.quantile = quantile;
        this.columns = columns;
        rareClasses = RareClasses.of(target);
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
            double label = labels.actual(page, row);
            if (Double.isFinite(label)) {
                RowSample sample = label >= 0 && rareClasses.get((int) label) ? rare : usual;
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
        int end = Integer.BYTES + Ints.fromByteArray(bytes);
        usual.add(Arrays.copyOfRange(bytes, Integer.BYTES, end));
        rare.add(Arrays.copyOfRange(bytes, end, bytes.length));
    }

    public byte[] toBytes() {
        byte[] first = usual.toBytes();
        return Bytes.concat(Ints.toByteArray(first.length), first, rare.toBytes());
    }

    public long sampleBytes() {
        return usual.bytes() + rare.bytes();
    }

    public long rowsToScore() {
        return size() * (encoding.features().size() + 1L);
    }

    private int size() {
        return Math.min(RowSample.ROWS_MAX, usual.size() + rare.size());
    }

    /**
     * Measures each feature, and lists the most important first. Without a labelled row that has weight there is
     * nothing to measure, and no result.
     *
     * @param score hands each row's number and prediction to the consumer
     */
    public List<Result> results(BiConsumer<RowPage, BiConsumer<Integer, double[]>> score) {
        if (size() == 0) {
            return List.of();
        }
        List<RowSample.Weighted> usualRows = usual.rows();
        List<RowSample.Weighted> rareRows = rare.rows();
        ByteArrayDataOutput bytes = ByteStreams.newDataOutput();
        Stream.concat(usualRows.stream(), rareRows.stream()).forEach(row -> {
            bytes.writeLong(1);
            bytes.write(row.values());
        });
        int ofRare = Math.min(rare.size(), Math.max(size() / 2, size() - usual.size()));
        int ofUsual = size() - ofRare;
        int[] positions = IntStream.concat(
                        evenly(
                                ofUsual,
                                usualRows.size(),
                                row -> usualRows.get(row).weight()),
                        evenly(ofRare, rareRows.size(), row -> rareRows.get(row).weight())
                                .map(row -> usualRows.size() + row))
                .toArray();
        RowPage rows = new RowPage(
                positions.length,
                StoredRows.read(kept, bytes.toByteArray()).page().columns().stream()
                        .map(column -> StoredRows.reordered(column, positions))
                        .toList());

        double ofARareRow =
                ofRare == 0 || ofUsual == 0 ? 1 : (double) rare.rowsAdded() / ofRare / usual.rowsAdded() * ofUsual;
        IntToDoubleFunction standsFor = row -> row < ofUsual ? 1 : ofARareRow;
        var sampleWeights = new SampleWeights(encoding, columns);
        double[] weights = IntStream.range(0, rows.size())
                .mapToDouble(row -> standsFor.applyAsDouble(row) * sampleWeights.of(rows, row))
                .toArray();
        if (Arrays.stream(weights).allMatch(weight -> weight == 0)) {
            return List.of();
        }
        int[] lenders = evenly(rows.size(), rows.size(), standsFor).toArray();
        int[] shuffled = Arrays.stream(shuffledPositions(rows.size()))
                .map(at -> lenders[at])
                .toArray();
        double loss = loss(rows, weights, score);
        List<Result> results = new ArrayList<>();
        for (int feature = 0; feature < encoding.features().size(); feature++) {
            List<Cells> cells = new ArrayList<>(rows.columns());
            cells.set(feature, StoredRows.reordered(cells.get(feature), shuffled));
            double increase = loss(new RowPage(rows.size(), cells), weights, score) - loss;
            results.add(new Result(encoding.features().get(feature).column(), increase, loss, rows.size()));
        }
        results.sort(Comparator.comparingDouble(Result::increase).reversed());
        return results;
    }

    /** Picks so many times among some rows, each in proportion to its weight. So a common row also lends its values to others more often. */
    private static IntStream evenly(int picks, int rows, IntToDoubleFunction weights) {
        double total = IntStream.range(0, rows).mapToDouble(weights).reduce(0, Double::sum);
        int[] positions = new int[picks];
        int row = -1;
        double seen = 0;
        for (int index = 0; index < picks; index++) {
            while (seen <= (index + 0.5) / picks * total) {
                seen += weights.applyAsDouble(++row);
            }
            positions[index] = row;
        }
        return Arrays.stream(positions);
    }

    private static int[] shuffledPositions(int size) {
        return IntStream.range(0, size)
                .boxed()
                .sorted(Comparator.comparingLong(row -> RowHashes.combine(SEED, row)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private double loss(RowPage rows, double[] ofRows, BiConsumer<RowPage, BiConsumer<Integer, double[]>> score) {
        LabelEncoder labels = new LabelEncoder(target, columns);
        ExactSum losses = new ExactSum();
        ExactSum weights = new ExactSum();
        score.accept(rows, (row, prediction) -> {
            double weight = ofRows[row];
            losses.addProduct(Metrics.lossOf(target, quantile, labels.actual(rows, row), prediction), weight);
            weights.add(weight);
        });
        return losses.value() / weights.value();
    }
}
