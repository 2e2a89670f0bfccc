package dev.weft.training.version;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;

/**
 * @param seconds since the end of the iteration before, on the node that computed the loss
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
}
