package dev.weft.training.version;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;

/**
 * The loss of one iteration.
 *
 * @param seconds the time since the end of the iteration before, on the node that computed the loss
 * @param heldOut the loss of the held-out rows, if they were scored after this iteration
 */
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record IterationLoss(long iteration, float value, float seconds, Optional<Float> heldOut) {
    public IterationLoss(long iteration, float value, float seconds) {
        this(iteration, value, seconds, Optional.empty());
    }

    public IterationLoss withHeldOut(Optional<Float> loss) {
        return new IterationLoss(iteration, value, seconds, loss);
    }

    /**
     * Continues a running average. It follows the first iterations closely, since their losses fall fast, and in the end
     * spans about a hundred. It is carried from version to version, so it does not depend on which ones were committed.
     */
    public static Optional<Double> smoothed(Optional<Double> before, List<IterationLoss> losses) {
        Optional<Double> average = before;
        for (IterationLoss loss : losses) {
            double weight = shareOfNewest(loss.iteration);
            average = Optional.of(
                    average.map(old -> old + weight * (loss.value - old)).orElse((double) loss.value));
        }
        return average;
    }

    /** The smoothed loss varies as a plain mean of so many iterations would. */
    public static double iterationsSmoothedAt(long iteration) {
        return 2 / shareOfNewest(iteration) - 1;
    }

    private static double shareOfNewest(long iteration) {
        return Math.max(0.01, 10.0 / (iteration + 9));
    }
}
