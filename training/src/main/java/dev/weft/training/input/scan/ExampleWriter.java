package dev.weft.training.input.scan;

import dev.weft.training.encoding.BagCounter;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.CrossEncoder;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.KeyEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.scoring.metrics.Metrics;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Writes rows in the {@link ExampleFormat} of an encoding. It is not thread-safe. */
final class ExampleWriter {
    private record KeyColumn(int position, KeyEncoder keys) {}

    private interface FieldWriter {
        void write(Cells cells, int row, ByteSink out);
    }

    /** A float holds the sum of any batch of such weights. */
    private static final double WEIGHT_MAX = 0x1p104;

    private final Optional<PredictionTarget> target;
    private final boolean classified;
    private final Optional<SampleWeights> weights;
    private final int[] positions;
    private final FieldWriter[] writers;
    private final List<KeyColumn> embedded;
    private final List<CrossEncoder> crosses;

    ExampleWriter(Encoding encoding, List<SourceColumn> columns) {
        FeatureEncoder.check(encoding, columns);
        target = encoding.target();
        classified = ExampleFormat.of(encoding).classified();
        weights = encoding.sampleWeight().map(_ -> new SampleWeights(encoding, columns));
        positions = encoding.fed().stream()
                .mapToInt(feature -> SourceColumn.positionOf(feature.column(), columns))
                .toArray();
        writers = encoding.fed().stream().map(ExampleWriter::writer).toArray(FieldWriter[]::new);
        embedded = encoding.embedded().stream()
                .map(feature ->
                        new KeyColumn(SourceColumn.positionOf(feature.column(), columns), new KeyEncoder(feature)))
                .toList();
        crosses = encoding.crosses().stream()
                .map(cross -> new CrossEncoder(encoding, cross, columns))
                .toList();
    }

    /** Gives a row's keys of a sparse input. */
    void keysOf(int input, RowPage page, int row, LongConsumer into) {
        if (input >= embedded.size()) {
            into.accept(KeyEncoder.keyOf(crosses.get(input - embedded.size()).id(page, row)));
            return;
        }
        KeyColumn column = embedded.get(input);
        for (int entry = column.keys.count(page.column(column.position), row) - 1; entry >= 0; entry--) {
            into.accept(column.keys.key(entry));
        }
    }

    boolean isWeightless(RowPage page, int row) {
        return weights.isPresent() && weights.get().isZero(page, row);
    }

    float ownWeight(RowPage page, int row, double label) {
        if (weights.isEmpty()) {
            return 1;
        }
        float weight = weights.get().of(page, row);
        if (weight * classWeight(label) > WEIGHT_MAX) {
            throw weights.get().tooLarge();
        }
        return weight;
    }

    private double classWeight(double label) {
        return target.isPresent() ? Metrics.classWeight(target.get(), label) : 1;
    }

    void write(RowPage page, int row, double label, ByteSink out) {
        if (classified) {
            out.putVarint((int) label);
        } else {
            out.putFloat((float) label);
        }
        if (weights.isPresent()) {
            out.putFloat(ownWeight(page, row, label));
        }
        for (int feature = 0; feature < writers.length; feature++) {
            writers[feature].write(page.column(positions[feature]), row, out);
        }
        for (CrossEncoder cross : crosses) {
            out.putLong(cross.id(page, row));
        }
    }

    private static FieldWriter writer(Feature feature) {
        return switch (feature) {
            case Feature.Numeric numeric
            when numeric.bins().isPresent() ->
                (cells, row, out) -> {
                    double number = cells.numberOrNaN(row);
                    out.putFloat(numeric.scaling().apply(number));
                    out.putFloat(numeric.placeOf(number));
                };
            case Feature.Numeric numeric
            when !numeric.flagsNull() ->
                (cells, row, out) -> out.putFloat(numeric.scaling().apply(cells.numberOrNaN(row)));
            case Feature.Moment _ -> (cells, row, out) -> out.putLong(Double.doubleToLongBits(cells.numberOrNaN(row)));
            case Feature.Category category -> {
                FeatureEncoder.CategoryLookup lookup = FeatureEncoder.lookup(category);
                yield (cells, row, out) -> out.putVarint(lookup.position(cells, row));
            }
            case Feature.Bag bag -> {
                var counter = new BagCounter(bag);
                yield reserving(feature, (cells, row, out) -> writeBag(counter, counter.count(cells, row), out));
            }
            case Feature.Embedded embedded -> {
                var keys = new KeyEncoder(embedded);
                FieldWriter writer =
                        (cells, row, out) -> SpooledKeys.write(keys, keys.count(cells, row), embedded.bag(), out);
                yield embedded.bag() ? reserving(feature, writer) : writer;
            }
            default -> {
                FeatureEncoder.Writer dense = FeatureEncoder.writer(feature);
                float[] inputs = new float[feature.width()];
                FieldWriter writer = (cells, row, out) -> {
                    Arrays.fill(inputs, 0);
                    dense.write(cells, row, inputs, 0);
                    out.putFloats(inputs);
                };
                yield feature instanceof Feature.Series || feature instanceof Feature.Steps
                        ? reserving(feature, writer)
                        : writer;
            }
        };
    }

    private static FieldWriter reserving(Feature feature, FieldWriter writer) {
        return (cells, row, out) -> {
            try (var _ = EncodingMemory.reserve(feature.view(cells).heapBytes(row))) {
                writer.write(cells, row, out);
            }
        };
    }

    private static void writeBag(BagCounter bag, int entries, ByteSink out) {
        out.putVarint(entries);
        for (int entry = 0; entry < entries; entry++) {
            int distance = bag.position(entry) - (entry == 0 ? 0 : bag.position(entry - 1));
            boolean weighted = bag.weight(entry) != 1;
            out.putVarint(2 * distance + (weighted ? 1 : 0));
            if (weighted) {
                out.putFloat(bag.weight(entry));
            }
        }
    }
}
