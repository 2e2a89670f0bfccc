package dev.weft.training.job.driver;

import dev.weft.store.Lease;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import java.util.Optional;

/**
 * The loss of a version on the held-out rows.
 *
 * @param drawn those rows, for the next check
 */
record HoldoutCheck(float loss, Optional<Version.HeldOut> drawn) {
    /** A job's first check draws the rows under the lease. */
    static HoldoutCheck of(
            Version version, TrainingRecipe recipe, Optional<Version.HeldOut> drawn, Validator validator, Lease lease) {
        HoldoutCheck check;
        if (recipe.model().options().validation().orElseThrow().scansForEachCheck()) {
            check = new HoldoutCheck(validator.lossOfAllHeldOutRows(recipe, version), drawn);
        } else {
            var rows = new Version.HeldOut(validator.heldOutRows(recipe, drawn, lease), Optional.empty());
            check = new HoldoutCheck(validator.loss(recipe.model(), version, rows.rows()), Optional.of(rows));
        }
        if (!Float.isFinite(check.loss)) {
            throw ModelException.invalid(
                    "Training diverged: the held-out loss is NaN or infinite at iteration %d", version.number());
        }
        return check;
    }
}
