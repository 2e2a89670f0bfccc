package dev.weft.training.encoding;

import com.google.common.primitives.Doubles;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Writes one feature of many rows into a matrix of zeros. It is thread-safe. */
interface ColumnEncoder {
    /** @param offset of the feature's first input in the matrix. Inputs that fall outside the matrix are left out */
    void write(Cells cells, int[] rows, Matrix into, int offset);

    static ColumnEncoder of(Feature feature) {
        return switch (feature) {
            case Feature.Numeric numeric -> ofNumbers(numeric);
            case Feature.Category category -> ofCategories(FeatureEncoder.lookup(category));
            default -> byRows(feature);
        };
    }

    private static ColumnEncoder ofNumbers(Feature.Numeric numeric) {
        Feature.Scaling scaling = numeric.scaling();
        Optional<Bins> bins = numeric.bins();
        double[] knots = Doubles.toArray(bins.map(Bins::knots).orElse(List.of()));
        return (cells, rows, into, offset) -> {
            double[] numbers = new double[rows.length];
            cells.numbers(rows, numbers);
            int[] below = Bins.lastNotAbove(numbers, knots, knots.length - 1);
            var inputs = new Cursor(into);
            for (double number : numbers) {
                float scaled = scaling.apply(number);
                boolean missing = !Double.isFinite(number);
                if (bins.isPresent()) {
                    int knot = below[inputs.row];
                    float place = missing
                            ? numeric.placeOf(number)
                            : Bins.placeOf(number, knot, knots[knot], knots[knot + 1]);
                    numeric.expand(scaled, place, offset, inputs);
                } else {
                    inputs.accept(offset, scaled);
                    if (missing && numeric.flagsNull()) {
                        inputs.accept(offset + 1, 1);
                    }
                }
                inputs.row++;
            }
        };
    }

    private static ColumnEncoder ofCategories(FeatureEncoder.CategoryLookup lookup) {
        return (cells, rows, into, offset) -> {
            for (var inputs = new Cursor(into); inputs.row < rows.length; inputs.row++) {
                inputs.accept(offset + lookup.position(cells, rows[inputs.row]), 1);
            }
        };
    }

    private static ColumnEncoder byRows(Feature feature) {
        // A writer serves one thread at a time, and that of a bag is costly to make.
        Queue<FeatureEncoder.Writer> idle = new ConcurrentLinkedQueue<>();
        return (cells, rows, into, offset) -> {
            FeatureEncoder.Writer writer =
                    Objects.requireNonNullElseGet(idle.poll(), () -> FeatureEncoder.writer(feature));
            float[] inputs = new float[feature.width()];
            Span inside = new Span(Math.max(0, offset), Math.min(into.cols(), offset + inputs.length));
            for (int row = 0; row < rows.length; row++) {
                Arrays.fill(inputs, 0);
                writer.write(cells, rows[row], inputs, 0);
                MemorySegment.copy(
                        inputs,
                        inside.from() - offset,
                        into.data(),
                        ValueLayout.JAVA_FLOAT,
                        into.byteOffset(row, inside.from()),
                        inside.length());
            }
            idle.add(writer);
        };
    }

    /** One row of a matrix at a time. */
    final class Cursor implements InputConsumer {
        private final Matrix matrix;
        private int row;

        private Cursor(Matrix matrix) {
            this.matrix = matrix;
        }

        @Override
        public void accept(int position, float value) {
            if (position >= 0 && position < matrix.cols()) {
                matrix.set(row, position, value);
            }
        }
    }
}
