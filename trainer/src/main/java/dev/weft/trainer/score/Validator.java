package dev.weft.trainer.score;

import dev.weft.trainer.version.Recipe;
import dev.weft.trainer.version.Version;

/** Measures versions on the rows that training never sees. */
public interface Validator {
    /** On a gateway. It reads the whole source, and its sums are exact, so the result is the same on any nodes. */
    float heldOutLoss(Recipe recipe, Version version);
}
