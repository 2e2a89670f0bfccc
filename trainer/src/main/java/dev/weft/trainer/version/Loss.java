package dev.weft.trainer.version;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;

/**
 * @param seconds since the end of the iteration before, on the node that computed the loss
 * @param heldOut the loss of the held-out rows, if they were scored after this iteration
 */
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record Loss(long iteration, float value, float seconds, Optional<Float> heldOut) {
    public Loss(long iteration, float value, float seconds) {
        this(iteration, value, seconds, Optional.empty());
    }

    public Loss withHeldOut(Optional<Float> loss) {
        return new Loss(iteration, value, seconds, loss);
    }
}
