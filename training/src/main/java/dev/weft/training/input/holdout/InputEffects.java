package dev.weft.training.input.holdout;

import dev.weft.tensor.SplitMix;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.input.spool.RecentRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds how far the label's weighted mean moves with any one input. Bins and categories are inputs of their own, so the effect need
 * not be linear. A classifier's labels are the shares of a few groups of classes. Keys count by groups too.
 */
final class InputEffects {
    private static final int CLASS_GROUPS = 4;
    private static final int KEY_GROUPS = 16;
    private static final int TELLING_EFFECTS_MAX = 256;

    /** The standard errors by which an effect must exceed the largest that chance would give. */
    private static final double CAUTION = 2;

    /** Rounding gives an input that never varies about this share of its square for a variance. */
    private static final double NEGLIGIBLE = 1e-9;

    /**
     * The effects that chance does not explain.
     *
     * @param largest change of the label over two deviations of an input, in the units of a prediction
     * @param tellingRows those in which the largest effects show most
     */
    record Plain(double largest, Set<Integer> tellingRows) {}

    private record Effect(double size, Sums input) {}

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

        /** The extremes of the terms of xy, and their rows. */
        double highest = Double.NEGATIVE_INFINITY;

        double lowest = Double.POSITIVE_INFINITY;
        int highestRow;
        int lowestRow;

        void add(int row, double input, double label, double weight) {
            double term = weight * input * label;
            highestRow = term > highest ? row : highestRow;
            lowestRow = term < lowest ? row : lowestRow;
            highest = Math.max(highest, term);
            lowest = Math.min(lowest, term);
            x += weight * input;
            xx += weight * input * input;
            xy += term;
            xxy += weight * input * input * label;
            reach = Math.max(reach, Math.abs(input) * weight);
            errorX += weight * weight * input;
            errorXx += weight * weight * input * input;
        }
    }

    private final Encoding encoding;
    private final int keyInputs;
    private final boolean classified;

    /** For each label, the sums of each input, and last those of the label itself. */
    private final Sums[][] sums;

    private double weights;
    private double squaredWeights;

    InputEffects(Encoding encoding) {
        this.encoding = encoding;
        PredictionTarget target = encoding.target().orElseThrow();
        keyInputs = encoding.keyNames().size();
        classified = target instanceof PredictionTarget.Classes;
        sums = new Sums[groupsOf(target.width())][];
        int inputs = encoding.featureWidth() + KEY_GROUPS * keyInputs;
        Arrays.setAll(sums, _ -> Stream.generate(Sums::new).limit(inputs + 1L).toArray(Sums[]::new));
    }

    /** A class belongs to the group that its position leaves as a remainder. */
    static int groupsOf(int classes) {
        return Math.min(CLASS_GROUPS, classes);
    }

    void add(RecentRows.Part part) {
        for (int row = 0; row < part.size; row++) {
            add(part, row);
        }
    }

    private void add(RecentRows.Part part, int row) {
        double weight = part.weight(row);
        float encoded = part.label(row);
        weights += weight;
        squaredWeights += weight * weight;
        BitSet keyGroups = new BitSet();
        for (int input = 0; input < keyInputs; input++) {
            int first = input * KEY_GROUPS;
            part.keys(row, input, (key, _) -> keyGroups.set(first + Math.floorMod(SplitMix.mix(key), KEY_GROUPS)));
        }
        int number = part.first + row;
        for (int group = 0; group < sums.length; group++) {
            double label = !classified ? encoded : (int) encoded % sums.length == group ? 1 : 0;
            Sums[] each = sums[group];
            part.nonZeros(row, (input, value) -> each[input].add(number, value, label, weight));
            keyGroups.stream().forEach(at -> each[each.length - 2 - at].add(number, 1, label, weight));
            each[each.length - 1].add(number, label, label, weight);
        }
    }

    Plain plain() {
        double needed = CAUTION + Math.sqrt(2 * StrictMath.log((double) sums.length * sums[0].length));
        List<Effect> effects = new ArrayList<>();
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
                    effects.add(new Effect(2 * covariance / Math.sqrt(varianceOf(input)), input));
                }
            }
        }
        effects.sort(Comparator.comparingDouble(Effect::size).reversed());
        double largest = effects.isEmpty() ? 0 : effects.getFirst().size();
        return new Plain(
                encoding.target().orElseThrow() instanceof PredictionTarget.Quantity quantity
                        ? quantity.inUnitsOfLabel(largest) - quantity.inUnitsOfLabel(0)
                        : largest,
                effects.stream()
                        .limit(TELLING_EFFECTS_MAX)
                        .flatMap(effect -> Stream.of(effect.input().highestRow, effect.input().lowestRow))
                        .collect(Collectors.toSet()));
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
