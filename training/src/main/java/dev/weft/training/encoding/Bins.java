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
        double from = knots.get(below);
        return (float) (below + Math.clamp((number - from) / (knots.get(below + 1) - from), 0, 1));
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
