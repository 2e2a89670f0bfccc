package dev.weft.training.input.spool;

import dev.weft.language.Operator.BatchPart;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.source.FeedSpec;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;

/**
 * How spooled examples become the parts of a batch.
 *
 * @param classWeights one for each class, or none if the model does not classify
 */
record BatchShape(int batchSize, int featureWidth, List<Double> classWeights) {
    private static final ValueLayout.OfFloat SPOOLED =
            ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    static BatchShape of(FeedSpec spec) {
        List<Double> weights = spec.encoding().target().orElse(null) instanceof PredictionTarget.Classes classes
                ? classes.weights()
                : List.of();
        return new BatchShape(spec.batchSize(), spec.encoding().featureWidth(), weights);
    }

    long start(long iteration) {
        return Math.multiplyExact(iteration - 1, batchSize);
    }

    /** Fills one row of a matrix from the example at an offset. */
    void copy(MemorySegment records, long example, BatchPart part, Span cols, Matrix into, int row) {
        float label = records.get(SPOOLED, example + (long) featureWidth * Float.BYTES);
        long target = into.byteOffset(row, 0);
        switch (part) {
            case FEATURES -> {
                Objects.checkFromToIndex(cols.from(), cols.to(), featureWidth);
                long first = example + (long) cols.from() * Float.BYTES;
                MemorySegment.copy(
                        records, SPOOLED, first, into.data(), ValueLayout.JAVA_FLOAT_UNALIGNED, target, cols.length());
            }
            case LABELS -> {
                if (classWeights.isEmpty()) {
                    into.set(row, 0, label);
                    return;
                }
                into.data().asSlice(target, (long) cols.length() * Float.BYTES).fill((byte) 0);
                if (cols.from() <= label && label < cols.to()) {
                    into.set(row, (int) label - cols.from(), 1);
                }
            }
            case WEIGHTS ->
                into.set(
                        row,
                        0,
                        classWeights.isEmpty()
                                ? 1
                                : classWeights.get((int) label).floatValue());
        }
    }
}
