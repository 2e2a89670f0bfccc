package dev.weft.training.input.holdout;

import dev.weft.tensor.Matrix;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds how far the label's weighted mean moves with any one input. Bins and categories are inputs of their own, so the effect need
 * not be linear. A classifier's labels are the shares of a few groups of classes. Keys count by groups too.
 */
final class InputEffects {
    private static final int CLASS_GROUPS = 4;
    private static final int KEY_GROUPS = 16;
    private static final int VALUES_AT_ONCE = 1 << 18;

    /** The standard errors by which an effect must exceed the largest that chance would give. */
    private static final double CAUTION = 2;

    /** Rounding gives an input that never varies about this share of its square for a variance. */
    private static final double NEGLIGIBLE = 1e-9;

    /** The weighted sums of one input x beside one label y. Rows in which x is 0 add nothing to them. */
    private static final class Sums {
        double x;
        double xx;
        double xy;
        double xxy;

        /** The most that one row adds to the sum of x. */
        double reach;

        /** These have each weight squared, so that errors count rows. */
        double errorX;

        double errorXx;

        void add(double input, double label, double weight, double squaredWeight) {
            x += weight * input;
            xx += weight * input * input;
            xy += weight * input * label;
            xxy += weight * input * input * label;
            reach = Math.max(reach, weight == 0 ? 0 : Math.abs(input) * squaredWeight / weight);
            errorX += squaredWeight * input;
            errorXx += squaredWeight * input * input;
        }
    }

    private final Encoding encoding;
    private final FeatureEncoder features;
    private final LabelEncoder encoder;
    private final WeightedLabels labels;
    private final int[] keys;
    private final boolean classified;

    /** For each label, the sums of each input, and last those of the label itself. */
    private final Sums[][] sums;

    private double weights;
    private double squaredWeights;

    InputEffects(Encoding encoding, List<SourceColumn> columns) {
        this.encoding = encoding;
        PredictionTarget target = encoding.target().orElseThrow();
        features = new FeatureEncoder(encoding, columns);
        encoder = new LabelEncoder(target, columns);
        labels = new WeightedLabels(encoding, columns, Optional.empty());
        keys = encoding.embedded().stream()
                .mapToInt(feature -> SourceColumn.positionOf(feature.column(), columns))
                .toArray();
        classified = target instanceof PredictionTarget.Classes;
        sums = new Sums[groupsOf(target.width())][];
        int inputs = encoding.featureWidth() + KEY_GROUPS * keys.length;
        Arrays.setAll(sums, _ -> Stream.generate(Sums::new).limit(inputs + 1L).toArray(Sums[]::new));
    }

    /** A class belongs to the group that its position leaves as a remainder. */
    static int groupsOf(int classes) {
        return Math.min(CLASS_GROUPS, classes);
    }

    void add(StoredRows stored) {
        int[] usable = IntStream.range(0, stored.page().size())
                .filter(row -> Double.isFinite(encoder.encode(stored.page(), row)))
                .toArray();
        int width = encoding.featureWidth();
        int step = Math.max(1, VALUES_AT_ONCE / width);
        for (int first = 0; first < usable.length; first += step) {
            int[] rows = Arrays.copyOfRange(usable, first, Math.min(usable.length, first + step));
            Matrix inputs = Matrix.zeros(rows.length, width);
            features.encode(stored.page(), rows, 0, inputs);
            for (int at = 0; at < rows.length; at++) {
                add(stored, rows[at], inputs, at);
            }
        }
    }

    private void add(StoredRows stored, int row, Matrix inputs, int at) {
        double weight = labels.weight(stored, row);
        double squared = weight * weight / stored.copies()[row];
        weights += weight;
        squaredWeights += squared;
        double encoded = encoder.encode(stored.page(), row);
        for (int group = 0; group < sums.length; group++) {
            double label = !classified ? encoded : (int) encoded % sums.length == group ? 1 : 0;
            Sums[] each = sums[group];
            for (int input = 0; input < inputs.cols(); input++) {
                if (inputs.get(at, input) != 0) {
                    each[input].add(inputs.get(at, input), label, weight, squared);
                }
            }
            for (int key = 0; key < keys.length; key++) {
                Cells cells = stored.page().column(keys[key]);
                if (!cells.isNull(row)) {
                    each[inputs.cols() + key * KEY_GROUPS + Math.floorMod(cells.hash(row), KEY_GROUPS)].add(
                            1, label, weight, squared);
                }
            }
            each[each.length - 1].add(label, label, weight, squared);
        }
    }

    /** The largest change of the label over two deviations of an input, in the units of a prediction, among those that chance does not explain. */
    double largestPlain() {
        double needed = CAUTION + Math.sqrt(2 * StrictMath.log((double) sums.length * sums[0].length));
        double largest = 0;
        for (Sums[] each : sums) {
            Sums label = each[each.length - 1];
            for (int at = 0; at + 1 < each.length; at++) {
                Sums input = each[at];
                double mean = input.x / weights;
                double covariance = Math.abs(input.xy - mean * label.x) / weights;
                double scatter = input.errorXx - 2 * mean * input.errorX + mean * mean * squaredWeights;
                double error = Math.sqrt(varianceOf(label) * scatter) / weights;
                // One rare label in a small category lies many errors out. This is Cornish and Fisher's term for the
                // skew.
                double byChance = needed * error + needed * needed / 6 * skewOf(label) * input.reach / weights;
                if (varianceOf(input) > NEGLIGIBLE * mean * mean && error > 0 && covariance > byChance) {
                    largest = Math.max(largest, 2 * covariance / Math.sqrt(varianceOf(input)));
                }
            }
        }
        return encoding.target().orElseThrow() instanceof PredictionTarget.Quantity quantity
                ? quantity.inUnitsOfLabel(largest) - quantity.inUnitsOfLabel(0)
                : largest;
    }

    /** The size of a label's third central moment, over its variance. */
    private double skewOf(Sums label) {
        double mean = label.x / weights;
        return Math.abs((label.xxy / weights - mean * mean * mean) / varianceOf(label) - 3 * mean);
    }

    private double varianceOf(Sums of) {
        return (of.xx - of.x * of.x / weights) / weights;
    }
}
