package dev.weft.training.scoring;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.metrics.Probabilities;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Scores rows with one version of a model. It is thread-safe. */
public final class Scorer {
    private static final long ACTIVATION_BYTES_MAX = 8L << 20;
    private static final int CHUNK_ROWS_MAX = 512;
    private static final int CHUNK_ROWS_MIN = 8;

    /**
     * The work in one slice, as rows times bytes of weights. Each byte takes half an operation, so this is some tens of
     * milliseconds.
     */
    private static final long SLICE_WORK = 4L << 30;

    private static final int SLICE_ROWS_MAX = 8192;
    private static final int SLICE_RESULT_BYTES = 4 << 20;

    public interface Predictions {
        /** @param values a classifier's probabilities, or else the row of {@code PREDICT}; the next call overwrites it */
        void accept(int row, double[] values);
    }

    private final Program program;
    private final long version;
    private final Encoding encoding;
    private final Map<Integer, ForwardPass> byRows = new ConcurrentHashMap<>();
    private final VersionWeights weights;
    private final int chunkRows;
    private final int width;
    private final long briefRows;
    private volatile Optional<Boolean> logits;

    /** @param standardNetwork whether the program is that, whose classifiers predict probabilities */
    Scorer(
            Program program,
            boolean standardNetwork,
            long version,
            Encoding encoding,
            Function<ForwardPass, VersionWeights> weights) {
        this.program = program;
        this.version = version;
        this.encoding = encoding;
        this.logits = standardNetwork ? Optional.of(false) : Optional.empty();
        ForwardPass smallest = forward(CHUNK_ROWS_MIN);
        this.weights = weights.apply(smallest);
        chunkRows = Integer.highestOneBit(
                Math.clamp(ACTIVATION_BYTES_MAX / Float.BYTES / smallest.widthMax(), CHUNK_ROWS_MIN, CHUNK_ROWS_MAX));
        width = smallest.resultWidth();
        briefRows = Math.min(
                SLICE_ROWS_MAX,
                Math.min(SLICE_WORK / Math.max(1, smallest.stateBytes()), SLICE_RESULT_BYTES / Double.BYTES / width));
    }

    /** How many rows to score at a time: enough to be efficient, and otherwise little work with a small result. */
    public int sliceRows() {
        return (int) Math.max(1, briefRows / chunkRows) * chunkRows;
    }

    /** Whether so many rows take this node a moment, and other nodes nothing. */
    public boolean isBrief(long rows) {
        return rows <= briefRows && weights.holders().isEmpty();
    }

    public Encoding encoding() {
        return encoding;
    }

    /** The number of columns of {@code PREDICT}. */
    public int width() {
        return width;
    }

    /** The label, if {@code PREDICT} has its shape and so can be taken to predict it. */
    public Optional<PredictionTarget> target() {
        return encoding.target().filter(target -> target.width() == width);
    }

    /**
     * Whether the version is a classifier that predicts logits. One row cannot show that, since logits may happen to sum to 1,
     * so it is decided once, by what the version makes of some made-up rows.
     */
    public boolean predictsLogits() {
        if (logits.isEmpty()) {
            logits = Optional.of(target().orElse(null) instanceof PredictionTarget.Classes && missesOneOnTrialRows());
        }
        return logits.get();
    }

    private boolean missesOneOnTrialRows() {
        boolean[] missed = {false};
        forward(CHUNK_ROWS_MIN).run(weights, version + 1, new TrialRows(), result -> {
            double[] values = new double[width];
            for (int row = 0; row < result.rows(); row++) {
                copyRow(result, row, values);
                missed[0] |= Probabilities.missesOne(values);
            }
        });
        return missed[0];
    }

    private static void copyRow(Matrix result, int row, double[] into) {
        for (int col = 0; col < into.length; col++) {
            into[col] = result.get(row, col);
        }
    }

    /** Predicts every row, in order. An interrupt ends it early. */
    public void score(FeatureEncoder encoder, RowPage rowPage, Predictions predictions) {
        score(encoder, rowPage, IntStream.range(0, rowPage.size()).toArray(), predictions);
    }

    /** Predicts some of a page's rows. A prediction is reported under its row's place among those. */
    public void score(FeatureEncoder encoder, RowPage rowPage, int[] rows, Predictions predictions) {
        boolean ofLogits = rows.length > 0 && predictsLogits();
        for (Operator.Lookup lookup :
                rows.length > chunkRows ? forward(chunkRows).lookups() : List.<Operator.Lookup>of()) {
            weights.vectors().prefetch(lookup.slot(), encoder.encodeKeys(lookup.input(), rowPage, rows, rows.length));
        }
        for (int first = 0; first < rows.length; first += chunkRows) {
            ScoringThrottle.awaitTurn();
            Span chunk = new Span(first, Math.min(rows.length, first + chunkRows));
            // Rows do not affect each other, so padding to a few sizes saves binding the program for every size.
            int padded = Math.max(CHUNK_ROWS_MIN, Integer.highestOneBit(2 * chunk.length() - 1));
            var examples = new EncodedRows(encoder, rowPage, Arrays.copyOfRange(rows, chunk.from(), chunk.to()));
            forward(padded).run(weights, version + 1, examples, result -> report(result, ofLogits, chunk, predictions));
        }
    }

    private record EncodedRows(FeatureEncoder encoder, RowPage page, int[] rows) implements ForwardPass.Examples {
        @Override
        public void features(int firstColumn, Matrix into) {
            for (int row = 0; row < rows.length; row++) {
                MemorySegment.copy(
                        encoder.encode(page, rows[row]),
                        firstColumn,
                        into.data(),
                        ValueLayout.JAVA_FLOAT,
                        into.byteOffset(row, 0),
                        into.cols());
            }
        }

        @Override
        public SparseRows keys(int input, int rowCount) {
            return encoder.encodeKeys(input, page, rows, rowCount);
        }
    }

    private void report(Matrix result, boolean ofLogits, Span chunk, Predictions predictions) {
        PredictionTarget target = target().orElse(null);
        double[] values = new double[width];
        for (int row = 0; row < chunk.length(); row++) {
            copyRow(result, row, values);
            switch (target) {
                case PredictionTarget.Classes _ -> Probabilities.normalize(values, ofLogits);
                case PredictionTarget.Quantity quantity -> values[0] = quantity.inUnitsOfLabel(values[0]);
                case null -> {}
            }
            predictions.accept(chunk.from() + row, values);
        }
    }

    private ForwardPass forward(int rows) {
        return byRows.computeIfAbsent(
                rows,
                _ -> new ForwardPass(program.scoring(version, rows)
                        .orElseThrow(() -> ModelException.invalid(
                                "The model's program has no PREDICT clause, so it cannot score"))));
    }
}
