package dev.weft.training.job.driver;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Store;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.Optional;

/**
 * Where an attempt starts. That is the model's latest version, unless its files are lost: then the attempt computes the
 * oldest of the lost versions again, by the recipe that made it, and the next attempt goes on from there.
 *
 * @param from empty to start from nothing
 * @param restoring the committed version that the attempt computes again
 * @param loss what is lost of the latest version, if the attempt computes one again
 */
record ResumePoint(TrainingRecipe recipe, Optional<Version> from, Optional<Version> restoring, Optional<String> loss) {
    /**
     * @throws ClusterException if some file cannot be reached, but may yet be
     * @throws ModelException if the latest version is lost for good
     */
    static ResumePoint find(Catalog catalog, Snapshot snapshot, TrainingRecipe ofTheJob, Store store) {
        try {
            return find(snapshot, ofTheJob, store);
        } catch (ModelException loss) {
            // Until our attempt is open an earlier one may still commit, and the versions that it replaces are then
            // collected. A pin would not rule that out, since it lapses while its gateway is out of touch.
            Model model = ofTheJob.model();
            if (Versions.all(catalog.snapshot(), model).equals(Versions.all(snapshot, model))) {
                throw loss;
            }
            throw new ClusterException("The model's versions changed while an attempt was being opened");
        }
    }

    private static ResumePoint find(Snapshot snapshot, TrainingRecipe ofTheJob, Store store) {
        Model model = ofTheJob.model();
        Optional<Version> lost = Optional.empty();
        Optional<String> firstLoss = Optional.empty();
        for (Version version : Versions.all(snapshot, model).reversed()) {
            Optional<String> loss = DamageProbe.whatIsLost(version, store);
            if (loss.isEmpty()) {
                TrainingRecipe recipe = lost.map(
                                next -> Versions.recipeOf(snapshot, model, next).reachingBackTo(version))
                        .orElse(ofTheJob);
                return new ResumePoint(recipe, Optional.of(version), lost, firstLoss);
            }
            lost = Optional.of(version);
            firstLoss = firstLoss.or(() -> loss);
            if (version.origin().isPresent()) {
                throw beyondComputing(firstLoss.orElseThrow(), "no iteration", version);
            }
            if (!Versions.recipeOf(snapshot, model, version).source().isOfThisRelease()) {
                throw beyondComputing(firstLoss.orElseThrow(), "an older release", version);
            }
        }
        TrainingRecipe recipe =
                lost.map(oldest -> Versions.recipeOf(snapshot, model, oldest)).orElse(ofTheJob);
        if (recipe.after() >= 0) {
            throw new ModelException(
                    ModelException.Reason.LOST,
                    "%s, and no earlier version is left to compute it from".formatted(firstLoss.orElseThrow()));
        }
        return new ResumePoint(recipe, Optional.empty(), lost, firstLoss);
    }

    private static ModelException beyondComputing(String loss, String maker, Version version) {
        return new ModelException(
                ModelException.Reason.LOST,
                "%s, and %s made version %d, so it cannot be computed again; RESTORE VERSION can go back to one that is whole"
                        .formatted(loss, maker, version.number()));
    }

    /** The held-out losses so far. They count on from run to run, until the tables or the options change. */
    Optional<HoldoutTrend> trend(Snapshot snapshot) {
        return from.flatMap(Version::trend).filter(_ -> staysOnCourse(snapshot));
    }

    /** Whether checks must be made up before the attempt can begin. */
    boolean owesChecks(Snapshot snapshot) {
        return from.filter(version -> !version.unchecked().isEmpty()).isPresent() && staysOnCourse(snapshot);
    }

    private boolean staysOnCourse(Snapshot snapshot) {
        return restoring.isEmpty()
                && Versions.recipeOf(snapshot, recipe.model(), from.orElseThrow())
                        .isSameCourseAs(recipe);
    }
}
