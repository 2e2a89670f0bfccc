package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The training loss of the best constant prediction on some rows, and its deviation from row to row. */
public record ConstantLoss(float mean, float deviation) {
    /** Whether the mean of a model's losses on so many rows shows that it is no constant. */
    public boolean isBeatenBy(double loss, double rows) {
        return loss < 0.99 * mean - 3 * deviation / Math.sqrt(rows);
    }

    /** Whether that mean is over so many times a constant's, beyond what chance can do. */
    public boolean isExceededBy(double loss, double rows, double times) {
        return mean > 0 && loss > times * mean + 3 * deviation / Math.sqrt(rows);
    }

    /**
     * Gathers labels. They are rounded sums, since no verdict needs their last digits.
     *
     * @param sums in pairs, of the weights and of their squares: for each class, or times each power of a quantity
     */
    public record Labels(@JsonValue double[] sums) {
        private static final int POWERS = 5;
        private static final int RECORDED_CLASSES_MAX = 128;

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        public Labels {}

        public static Labels noneOf(Encoding encoding) {
            return new Labels(new double[2 * Math.max(POWERS, encoding.labelWidth())]);
        }

        public void addClass(int position, double weight, long rows) {
            sums[2 * position] += weight * rows;
            sums[2 * position + 1] += weight * weight * rows;
        }

        public void addQuantity(double label, double weight, long rows) {
            double term = weight * rows;
            for (int power = 0; power < POWERS; power++, term *= label) {
                sums[2 * power] += term;
                sums[2 * power + 1] += term * weight;
            }
        }

        public void add(Labels other) {
            Arrays.setAll(sums, at -> sums[at] + other.sums[at]);
        }

        /** The classes' shares, or the mean in the label's own units. */
        public List<Float> bestPrediction(PredictionTarget target) {
            if (target instanceof PredictionTarget.Quantity quantity) {
                return Stream.of((float) quantity.inUnitsOfLabel(sums[2] / sums[0]))
                        .filter(Float::isFinite)
                        .toList();
            }
            double[] weights = IntStream.range(0, target.width())
                    .mapToDouble(at -> sums[2 * at])
                    .toArray();
            double all = Arrays.stream(weights).sum();
            return weights.length > RECORDED_CLASSES_MAX
                    ? List.of()
                    : Arrays.stream(weights)
                            .mapToObj(weight -> (float) (weight / all))
                            .toList();
        }

        public Optional<ConstantLoss> lossOf(PredictionTarget target, long rows) {
            double weight = 0;
            double losses = 0;
            double squares = 0;
            if (target instanceof PredictionTarget.Classes) {
                for (int at = 0; at < sums.length; at += 2) {
                    weight += sums[at];
                }
                for (int at = 0; at < sums.length; at += 2) {
                    double loss = sums[at] > 0 ? StrictMath.log(weight / sums[at]) : 0;
                    losses += sums[at] * loss;
                    squares += sums[at + 1] * loss * loss;
                }
            } else {
                weight = sums[0];
                double mean = sums[2] / weight;
                losses = sums[4] - mean * sums[2];
                squares = sums[9] - mean * (4 * sums[7] - mean * (6 * sums[5] - mean * (4 * sums[3] - mean * sums[1])));
            }
            double variance = (rows * squares - losses * losses) / (weight * weight);
            return Optional.of(new ConstantLoss((float) (losses / weight), (float) Math.sqrt(Math.max(0, variance))))
                    .filter(loss -> Float.isFinite(loss.mean + loss.deviation));
        }
    }
}
