package dev.weft.training.input.spool;

import com.google.common.primitives.Doubles;
import dev.weft.language.Operator.BatchPart;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.scan.ByteCursor;
import dev.weft.training.input.scan.ExampleFormat;
import dev.weft.training.source.FeedSpec;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * How spooled examples become the matrices of a batch.
 *
 * @param classWeights one for each class, or none if the model does not classify
 * @param fedWeights those {@linkplain Portions#asFed as they are fed}
 * @param logSharesFed see {@link SourceFigures#logSharesFed}
 * @param meanWeight of all examples that the job can train on
 */
record BatchShape(
        int batchSize,
        ExampleFormat examples,
        List<Double> classWeights,
        List<Double> fedWeights,
        List<Double> logSharesFed,
        double meanWeight,
        Portions portions,
        Blend blend) {
    BatchShape {
        fedWeights = Objects.requireNonNullElse(fedWeights, classWeights);
        logSharesFed = Objects.requireNonNullElse(logSharesFed, List.of());
    }

    /** Fills one row of a matrix from the example at a position of the model's order. */
    interface RowFiller {
        void fill(int row, ByteCursor example, long position);
    }

    static BatchShape of(FeedSpec spec, int batchSize, SourceFigures figures, Blend blend) {
        List<Double> weights = spec.encoding().target().orElse(null) instanceof PredictionTarget.Classes classes
                ? classes.weights()
                : List.of();
        return new BatchShape(
                batchSize,
                ExampleFormat.of(spec.encoding()),
                weights,
                Doubles.asList(figures.portions().asFed(Doubles.toArray(weights))),
                figures.logSharesFed(),
                figures.meanWeightOfAnExample(),
                figures.portions(),
                blend);
    }

    BatchShape ofSize(int rows) {
        return new BatchShape(rows, examples, classWeights, fedWeights, logSharesFed, meanWeight, portions, blend);
    }

    /** Reads the label, and gives into how many examples the row is divided. */
    int readPortions(ByteCursor example) {
        return portions.of(examples.readWeight(example, fedWeights));
    }

    private double meanWeightAt(long position) {
        Optional<Blend.Thinned> thinned = blend.thinnedAt(position);
        return thinned.isPresent() ? thinned.get().meanWeight() : meanWeight;
    }

    private float readWeight(ByteCursor example) {
        float ofRow = examples.readWeight(example, fedWeights);
        return ofRow / portions.of(ofRow);
    }

    /** The position of an iteration's first example in the endless order. */
    long start(long iteration) {
        return Math.multiplyExact(iteration - 1, batchSize);
    }

    /** @param cols the columns of the batch that the matrix is to hold */
    RowFiller filler(BatchPart part, Span cols, long seed, Matrix into) {
        return switch (part) {
            case FEATURES -> featureFiller(cols, seed, into);
            case LOG_CHANCES -> chanceFiller(cols, into);
            case LABELS -> labelFiller(cols, into);
            case WEIGHTS -> (row, example, _) -> into.set(row, 0, readWeight(example));
            case RELATIVE_WEIGHTS ->
                (row, example, position) -> into.set(row, 0, (float) (readWeight(example) / meanWeightAt(position)));
        };
    }

    private RowFiller featureFiller(Span cols, long seed, Matrix into) {
        float[] inputs = new float[examples.width()];
        Objects.checkFromToIndex(cols.from(), cols.to(), inputs.length);
        return (row, example, position) -> {
            examples.readLabel(example);
            examples.readFeatures(example, ExampleFormat.draw(seed, position), inputs);
            MemorySegment.copy(
                    inputs,
                    cols.from(),
                    into.data(),
                    ValueLayout.JAVA_FLOAT_UNALIGNED,
                    into.byteOffset(row, 0),
                    cols.length());
        };
    }

    private RowFiller chanceFiller(Span cols, Matrix into) {
        float[] natural = new float[cols.length()];
        float[] thinned = new float[cols.length()];
        for (int col = 0; col < natural.length; col++) {
            int label = cols.from() + col;
            double fed = logSharesFed.isEmpty() ? 0 : logSharesFed.get(label);
            double drawn = blend.thinned()
                    .map(some -> some.logChances().get(blend.strata().of(label)))
                    .orElse(0.0);
            natural[col] = (float) fed;
            thinned[col] = (float) (fed + drawn);
        }
        return (row, _, position) -> MemorySegment.copy(
                blend.thinnedAt(position).isPresent() ? thinned : natural,
                0,
                into.data(),
                ValueLayout.JAVA_FLOAT_UNALIGNED,
                into.byteOffset(row, 0),
                natural.length);
    }

    private RowFiller labelFiller(Span cols, Matrix into) {
        if (classWeights.isEmpty()) {
            return (row, example, _) -> into.set(row, 0, examples.readLabel(example));
        }
        into.clear();
        return (row, example, _) -> {
            int label = (int) examples.readLabel(example);
            if (cols.from() <= label && label < cols.to()) {
                into.set(row, label - cols.from(), 1);
            }
        };
    }
}
