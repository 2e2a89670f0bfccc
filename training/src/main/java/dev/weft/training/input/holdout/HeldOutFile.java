package dev.weft.training.input.holdout;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.metrics.Metrics;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Some rows of a drawn file, as a version reads them. Whoever computes their predictions, this makes their losses. */
final class HeldOutFile {
    private final Scorer scorer;
    private final double quantile;
    private final RowPage rows;
    private final LabelEncoder labels;
    private final RowPage features;
    private final FeatureEncoder encoder;

    HeldOutFile(Scorer scorer, double quantile, List<SourceColumn> columns, byte[] bytes, int[] chosen) {
        this.scorer = scorer;
        this.quantile = quantile;
        rows = new RowPage(
                chosen.length,
                StoredRows.read(columns, bytes).page().columns().stream()
                        .map(column -> StoredRows.reordered(column, chosen))
                        .toList());
        labels = new LabelEncoder(scorer.encoding().target().orElseThrow(), columns);
        var atHand = FeaturesAtHand.of(scorer.encoding(), columns, rows);
        features = atHand.page();
        encoder = scorer.encoderOf(atHand.columns());
    }

    /** Scores all rows on this thread, and returns their losses as doubles. */
    byte[] losses() {
        ByteBuffer losses = ByteBuffer.allocate(rows.size() * Double.BYTES);
        scorer.score(encoder, features, (row, prediction) -> losses.putDouble(lossOf(row, prediction)));
        return losses.array();
    }

    /** The losses of some rows, from their part of {@code PREDICT}. */
    byte[] losses(Span some, Matrix predicted) {
        ByteBuffer losses = ByteBuffer.allocate(some.length() * Double.BYTES);
        scorer.report(predicted, some, (row, prediction) -> losses.putDouble(lossOf(row, prediction)));
        return losses.array();
    }

    private double lossOf(int row, double[] prediction) {
        PredictionTarget target = scorer.target().orElseThrow();
        double label = labels.actual(rows, row);
        // A version from before a class was added gives that no probability.
        return label == LabelEncoder.UNKNOWN_CLASS
                ? Metrics.lossOf(target, quantile, 0, new double[1])
                : Metrics.lossOf(target, quantile, label, prediction);
    }

    void features(Span some, int firstColumn, Matrix into) {
        inChunks(
                some,
                chunk -> encoder.encode(features, chunk, firstColumn, HeldOutShare.rowsOf(into, spanOf(chunk), some)));
    }

    /** Shows the keys of some rows, a few rows at a time and in order. */
    void keys(Span some, int input, Consumer<SparseRows> reader) {
        inChunks(some, chunk -> reader.accept(encoder.encodeKeys(input, features, chunk, chunk.length)));
    }

    private static Span spanOf(int[] chunk) {
        return Span.of(chunk.length).shift(chunk[0]);
    }

    private void inChunks(Span some, Consumer<int[]> encoding) {
        for (int first = some.from(); first < some.to(); ) {
            int[] rest = IntStream.range(first, some.to()).toArray();
            int[] chunk = Arrays.copyOf(rest, encoder.rowsToEncodeAtOnce(features, rest));
            try (var _ = EncodingMemory.reserve(encoder.heapBytes(features, chunk))) {
                encoding.accept(chunk);
            }
            first += chunk.length;
        }
    }
}
