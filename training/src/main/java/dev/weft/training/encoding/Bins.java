package dev.weft.training.encoding;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;

/**
 * The interpolated bins of a number. Each knot is an input, and a number is shared between the two knots around it, by how near
 * they are. So the first layer can follow any line that bends at the knots. journal/bins-and-rare-keys.md has the trials.
 *
 * @param height what the two inputs add up to. The lower it is, the more slowly the bins learn beside the number itself
 */
public record Bins(List<Double> knots, float height) {
    public Bins {
        checkArgument(
                knots.size() >= 2
                        && Comparators.isInStrictOrder(knots, Comparator.comparingDouble(knot -> knot + 0.0))
                        && Double.isFinite(knots.getLast() - knots.getFirst()),
                "Bins need two or more finite knots, in ascending order");
        checkArgument(height > 0 && Float.isFinite(height), "Bins need a positive height");
    }

    /** Where a number lies among the knots: 2.25 is a quarter of the way from the third to the fourth. It stops at the ends. */
    public float placeOf(double number) {
        int below = 0;
        for (int above = knots.size() - 1; above - below > 1; ) {
            int middle = (below + above) >>> 1;
            if (knots.get(middle) <= number) {
                below = middle;
            } else {
                above = middle;
            }
        }
        return placeOf(number, below, knots.get(below), knots.get(below + 1));
    }

    /**
     * For each number, the last among the first of some ascending values that is not above it, or 0 if all are. The searches go
     * step by step together and without a branch, so that the processor can overlap them.
     */
    static int[] lastNotAbove(double[] numbers, double[] values, int count) {
        int[] below = new int[numbers.length];
        for (int left = count; left > 1; left -= left >> 1) {
            int step = left >> 1;
            for (int index = 0; index < numbers.length; index++) {
                // Adding 0 clears the sign of -0.
                long less = Double.doubleToRawLongBits(numbers[index] - values[below[index] + step] + 0.0) >> 63;
                below[index] += step & ~(int) less;
            }
        }
        return below;
    }

    static float placeOf(double number, int below, double from, double to) {
        double onward = (number - from) / (to - from);
        return (float) (below + (onward < 0 ? 0 : onward > 1 ? 1 : onward));
    }

    /**
     * Gives the one or two inputs of a place.
     *
     * @param first the position of the first knot's input
     */
    void expand(float place, int first, InputConsumer inputs) {
        int below = (int) place;
        float onward = place - below;
        inputs.accept(first + below, (1 - onward) * height);
        if (onward > 0) {
            inputs.accept(first + below + 1, onward * height);
        }
    }
}
