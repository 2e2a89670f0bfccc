package dev.weft.training.scoring;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.Heap;
import dev.weft.executor.NodeMemory;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.ProgramException;
import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.model.Loans;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.metrics.Probabilities;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Scores rows with one version of a model. It is thread-safe. */
public final class Scorer {
    private static final long ACTIVATION_BYTES_MAX = 8L << 20;

    /** A chunk's matrices should stay in a core's own cache, unless each chunk has far more weights to read. */
    private static final long ACTIVATION_BYTES_IN_CACHE = 256 << 10;

    private static final int WEIGHT_BYTES_FOR_ONE_OF_ACTIVATION = 16;
    private static final int CHUNK_ROWS_MAX = 512;
    private static final int CHUNK_ROWS_MIN = 8;

    /** What each of the few scoring threads may take without asking. A pass that needs more borrows it from the node. */
    private static final long PASS_BYTES_FREE = 32L << 20;

    /**
     * The work in one slice, as rows times bytes of weights. Each byte takes half an operation, so this is some tens of
     * milliseconds.
     */
    private static final long SLICE_WORK = 4L << 30;

    private static final int SLICE_ROWS_MAX = 8192;
    private static final int SLICE_RESULT_BYTES = 4 << 20;

    /** The predictions of the smallest chunk go on the heap, and may take a sixteenth of it. */
    private static final long RESULT_WIDTH_MAX = Heap.BYTES / 16 / CHUNK_ROWS_MIN / Double.BYTES;

    /** With fewer rows, a product waits for its weights to come from memory. */
    private static final int SHARED_ROWS_MIN = 64;

    private static final int ENCODERS_KEPT = 2;

    public interface Predictions {
        /** @param values a classifier's probabilities, or else the row of {@code PREDICT}; the next call overwrites it */
        void accept(int row, double[] values);
    }

    private final Program program;
    private final long version;
    private final Encoding encoding;
    private final Map<Integer, ForwardPass> byRows = new ConcurrentHashMap<>();
    private final NodeMemory memory;
    private final ScoringThreads threads;
    private final VersionWeights weights;
    private final long workForARow;
    private final Cache<List<SourceColumn>, FeatureEncoder> encoders =
            CacheBuilder.newBuilder().maximumSize(ENCODERS_KEPT).build();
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
            NodeMemory memory,
            ScoringThreads threads,
            Function<ForwardPass, VersionWeights> weights) {
        this.program = program;
        this.version = version;
        this.encoding = encoding;
        this.memory = memory;
        this.threads = threads;
        this.logits = standardNetwork ? Optional.of(false) : Optional.empty();
        ForwardPass smallest = forward(CHUNK_ROWS_MIN);
        this.weights = weights.apply(smallest);
        chunkRows = chunkRows(smallest);
        workForARow = smallest.stateBytes() / Float.BYTES;
        width = smallest.resultWidth();
        if (width > RESULT_WIDTH_MAX) {
            throw new ModelException(
                    ModelException.Reason.TOO_LARGE,
                    "PREDICT has %d columns, and a node's memory limit allows %d".formatted(width, RESULT_WIDTH_MAX));
        }
        briefRows = Math.min(SLICE_WORK / Math.max(1, smallest.stateBytes()), resultRowsMax());
    }

    private static int chunkRows(ForwardPass smallest) {
        long rowsOfFreePass = PASS_BYTES_FREE * CHUNK_ROWS_MIN / smallest.exampleBytes();
        long rowBytes = (long) Float.BYTES * smallest.widthMax();
        long bestBytes =
                Math.max(ACTIVATION_BYTES_IN_CACHE, smallest.cachedBytes() / WEIGHT_BYTES_FOR_ONE_OF_ACTIVATION);
        long bestRows = Math.min(ACTIVATION_BYTES_MAX / rowBytes, Math.max(SHARED_ROWS_MIN, bestBytes / rowBytes));
        return Integer.highestOneBit(Math.clamp(Math.min(bestRows, rowsOfFreePass), CHUNK_ROWS_MIN, CHUNK_ROWS_MAX));
    }

    /** What a job's check of its held-out rows borrows from a node at a time, and what the job must therefore leave free there. */
    public static long bytesBorrowedByChecksOf(Model model) {
        if (model.options().validation().isEmpty()) {
            return 0;
        }
        Program program = model.program();
        try {
            ForwardPass smallest = passOf(program, program.steadyFrom(), CHUNK_ROWS_MIN);
            long bytes =
                    passOf(program, program.steadyFrom(), chunkRows(smallest)).peakBytes();
            return bytes <= PASS_BYTES_FREE ? 0 : bytes;
        } catch (ModelException | ProgramException _) {
            // Such a program cannot score at all, and the first check says why.
            return 0;
        }
    }

    /** Whether even a few rows take so much memory that scoring them borrows it from the node. */
    public boolean borrowsMemory() {
        return forward(chunkRows).peakBytes() > PASS_BYTES_FREE;
    }

    /** How many rows to score at a time: enough to keep every core busy, and otherwise little work with a small result. */
    public int sliceRows() {
        long wanted = Math.max(briefRows / chunkRows, 2L * threads.cores);
        return (int) Math.max(1, Math.min(wanted, resultRowsMax() / chunkRows)) * chunkRows;
    }

    private int resultRowsMax() {
        return Math.min(SLICE_ROWS_MAX, SLICE_RESULT_BYTES / Double.BYTES / width);
    }

    /** About how many multiplications a row takes. */
    public long workForARow() {
        return workForARow;
    }

    /** The encoder for rows with these columns, which is cached. */
    public FeatureEncoder encoderOf(List<SourceColumn> columns) {
        return encoders.asMap().computeIfAbsent(columns, _ -> new FeatureEncoder(encoding, columns));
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
        try (var workspace = new Workspace(0)) {
            run(forward(CHUNK_ROWS_MIN), new TrialRows(encoding.fed()), workspace, result -> {
                double[] values = new double[width];
                for (int row = 0; row < result.rows(); row++) {
                    copyRow(result, row, values);
                    missed[0] |= Probabilities.missesOne(values);
                }
            });
        }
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
        if (rows.length > chunkRows && encoder.rowsToEncodeAtOnce(rowPage, rows) == rows.length) {
            for (Operator.Lookup lookup : forward(chunkRows).lookups()) {
                try (var _ = EncodingMemory.reserve(encoder.heapBytes(rowPage, rows))) {
                    weights.vectors()
                            .prefetch(
                                    lookup.slot(),
                                    () -> encoder.encodeKeys(lookup.input(), rowPage, rows, rows.length));
                }
            }
        }
        // Other work has no helpers, since theirs would be charged to the clients' quota. A pass that borrows memory
        // has none either.
        if (ScoringThrottle.isPacing()
                && sliceRows() > chunkRows
                && forward(chunkRows).peakBytes() <= PASS_BYTES_FREE) {
            for (int first = 0; first < rows.length; first += sliceRows()) {
                share(
                        new EncodedRows(encoder, rowPage, rows),
                        new Span(first, Math.min(rows.length, first + sliceRows())),
                        ofLogits,
                        predictions);
            }
            return;
        }
        try (var workspace = new Workspace(PASS_BYTES_FREE)) {
            score(new EncodedRows(encoder, rowPage, rows), Span.of(rows.length), ofLogits, workspace, predictions);
        }
    }

    /** Scores a slice on all the paced threads that are free, and reports it from this one. */
    private void share(EncodedRows all, Span slice, boolean ofLogits, Predictions predictions) {
        int each = Math.min(
                chunkRows, Math.max(SHARED_ROWS_MIN, Integer.highestOneBit(slice.length() / threads.cores / 2)));
        double[] results = new double[slice.length() * width];
        Predictions keep = (row, values) -> System.arraycopy(values, 0, results, (row - slice.from()) * width, width);
        SharedPieces.run(Math.ceilDiv(slice.length(), each), threads.cores, threads.paced, pieces -> {
            try (var workspace = new Workspace(PASS_BYTES_FREE)) {
                for (int piece = pieces.next(); piece >= 0; piece = pieces.next()) {
                    score(
                            all,
                            Span.of(each).shift(slice.from() + piece * each).intersect(slice),
                            ofLogits,
                            workspace,
                            keep);
                }
            }
        });
        double[] values = new double[width];
        for (int row = 0; row < slice.length(); row++) {
            System.arraycopy(results, row * width, values, 0, width);
            predictions.accept(slice.from() + row, values);
        }
    }

    private void score(EncodedRows all, Span part, boolean ofLogits, Workspace workspace, Predictions predictions) {
        for (int first = part.from(); first < part.to(); ) {
            ScoringThrottle.awaitTurn();
            int[] next = Arrays.copyOfRange(all.rows(), first, Math.min(part.to(), first + chunkRows));
            Span chunk =
                    Span.of(all.encoder().rowsToEncodeAtOnce(all.page(), next)).shift(first);
            var examples = new EncodedRows(all.encoder(), all.page(), Arrays.copyOf(next, chunk.length()));
            try (var _ = EncodingMemory.reserve(all.encoder().heapBytes(all.page(), examples.rows()))) {
                run(passFor(chunk), examples, workspace, result -> report(result, ofLogits, chunk, predictions));
            }
            first = chunk.to();
        }
    }

    /** Predicts so many rows that are encoded already. */
    public void score(int rows, Function<Span, EncodedInputs> examples, Predictions predictions) {
        boolean ofLogits = predictsLogits();
        try (var workspace = new Workspace(PASS_BYTES_FREE)) {
            for (int first = 0; first < rows; first += chunkRows) {
                var chunk = new Span(first, Math.min(rows, first + chunkRows));
                run(
                        passFor(chunk),
                        examples.apply(chunk),
                        workspace,
                        result -> report(result, ofLogits, chunk, predictions));
            }
        }
    }

    /** Rows do not affect each other, so padding to a few sizes saves binding the program for every size. */
    private ForwardPass passFor(Span chunk) {
        return forward(Math.max(CHUNK_ROWS_MIN, Integer.highestOneBit(2 * chunk.length() - 1)));
    }

    /** By embedded column, how many rows have keys, of which the version has learned none. Columns without such rows are left out. */
    public SortedMap<String, Long> rowsOfUnknownKeys(FeatureEncoder encoder, RowPage rowPage) {
        Map<Integer, Slot> slots = new HashMap<>();
        forward(CHUNK_ROWS_MIN).lookups().forEach(lookup -> slots.putIfAbsent(lookup.input(), lookup.slot()));
        SortedMap<String, Long> counts = new TreeMap<>();
        for (int first = 0; !slots.isEmpty() && first < rowPage.size(); ) {
            int[] next = IntStream.range(first, Math.min(rowPage.size(), first + chunkRows))
                    .toArray();
            int[] rows = Arrays.copyOf(next, encoder.rowsToEncodeAtOnce(rowPage, next));
            try (var _ = EncodingMemory.reserve(encoder.heapBytes(rowPage, rows))) {
                slots.forEach((input, slot) -> counts.merge(
                        encoding.keyNames().get(input),
                        weights.vectors()
                                .rowsOfUnknownKeys(slot, encoder.encodeKeys(input, rowPage, rows, rows.length)),
                        Long::sum));
            }
            first += rows.length;
        }
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    private void run(ForwardPass pass, EncodedInputs examples, Workspace workspace, Consumer<Matrix> result) {
        if (pass.peakBytes() <= PASS_BYTES_FREE) {
            pass.run(weights, version + 1, examples, workspace, result);
            return;
        }
        try (NodeMemory.Loan _ = Loans.take(memory, pass.peakBytes(), "Scoring with this model's PREDICT");
                var borrowed = new Workspace(0)) {
            pass.run(weights, version + 1, examples, borrowed, result);
        }
    }

    private record EncodedRows(FeatureEncoder encoder, RowPage page, int[] rows) implements EncodedInputs {
        @Override
        public void features(int firstColumn, Matrix into) {
            encoder.encode(page, rows, firstColumn, into);
        }

        @Override
        public SparseRows keys(int input, int rowCount) {
            return encoder.encodeKeys(input, page, rows, rowCount);
        }
    }

    /** Hands on rows of {@code PREDICT} that were computed elsewhere, as {@link #score} would have. */
    public void report(Matrix result, Span rows, Predictions predictions) {
        report(result, predictsLogits(), rows, predictions);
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
        return byRows.computeIfAbsent(rows, _ -> passOf(program, version, rows));
    }

    private static ForwardPass passOf(Program program, long version, int rows) {
        return new ForwardPass(program.scoring(version, rows)
                .orElseThrow(
                        () -> ModelException.invalid("The model's program has no PREDICT clause, so it cannot score")));
    }
}
