package dev.weft.training.job.records;

import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Versions;
import java.time.Instant;
import java.util.Optional;

/**
 * Ends the jobs that an upgrade finds running, each at its last commit. A job's versions must all follow from one recipe, and
 * another release may not compute the same from it.
 */
public final class UpgradedJobs {
    private UpgradedJobs() {}

    /** A step of the migration. */
    public static void endNext(Transaction.Builder change) {
        Jobs.all(change.snapshot()).stream()
                .filter(job ->
                        job.isActive() && !job.recipe().orElseThrow().source().isOfThisRelease())
                .findFirst()
                .ifPresent(job -> end(change, job));
    }

    private static void end(Transaction.Builder change, Job job) {
        TrainingRecipe recipe = job.recipe().orElseThrow();
        long latest = Versions.latestNumber(change.snapshot(), recipe.model());
        String error = latest > recipe.after()
                ? "An upgrade ended this job at its last commit, version %d; a new TRAIN goes on from there"
                        .formatted(latest)
                : "An upgrade ended this job before its first commit; TRAIN the model again";
        Jobs.end(change, new RunId(job.id(), job.attempt()), Optional.of(error), HoldoutVerdict.NONE, Instant.now());
    }
}
