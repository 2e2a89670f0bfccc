package dev.weft.training.scoring;

import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;

/** Measures versions on the rows that training never sees. */
public interface Validator {
    /** On a gateway. It reads the whole source, and its sums are exact, so the result is the same on any nodes. */
    float heldOutLoss(TrainingRecipe recipe, Version version);
}
