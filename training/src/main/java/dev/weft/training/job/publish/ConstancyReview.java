package dev.weft.training.job.publish;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.job.records.Job;
import dev.weft.training.model.ModelOptions;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.IterationLoss;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.Optional;

/**
 * Keeps a constant from being published where no held-out rows would. A result whose training loss has beaten the best constant is
 * none, so most jobs score nothing for this.
 */
record ConstancyReview(Validator validator) {
    Optional<String> objection(Snapshot snapshot, Job job) {
        TrainingRecipe recipe = job.recipe().orElseThrow();
        return Versions.latest(snapshot, recipe.model())
                .filter(result -> job.hasMade(result) && !result.isUntrained() && mayBeConstant(job, result))
                .filter(result -> validator.ignoresItsInputs(recipe, result))
                .map(result ->
                        "Version %d predicts nearly the same for every row, although the label plainly depends on the inputs; train for longer, or try optimizer = 'adam' or a lower learning_rate"
                                .formatted(result.number()));
    }

    /** A quantile may be constant where the mean is not, and the loss of a program of one's own may be anything. */
    private static boolean mayBeConstant(Job job, Version result) {
        ModelOptions options = job.recipe().orElseThrow().model().options();
        double rows = options.batchSize() * IterationLoss.iterationsSmoothedAt(result.number());
        return options.network().isPresent()
                && options.quantile() == 0
                && job.counts()
                        .flatMap(RowCounts::constantLoss)
                        .flatMap(constant -> result.smoothedLoss().filter(loss -> !constant.isBeatenBy(loss, rows)))
                        .isPresent();
    }
}
