package dev.weft.trainer.job.driver;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Store;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.ModelException;
import dev.weft.trainer.version.Damage;
import dev.weft.trainer.version.Recipe;
import dev.weft.trainer.version.Trend;
import dev.weft.trainer.version.Version;
import dev.weft.trainer.version.Versions;
import java.util.Optional;

/**
 * Where an epoch starts. That is the model's latest version, unless its files are lost: then the epoch computes the
 * oldest of the lost versions again, by the recipe that made it, and the next epoch goes on from there.
 *
 * @param from empty to start from nothing
 */
record Footing(Recipe recipe, Optional<Version> from, Optional<Version> restoring) {
    /**
     * @throws ClusterException if some file cannot be reached, but may yet be
     * @throws ModelException if the latest version is lost for good
     */
    static Footing find(Catalog catalog, Snapshot snapshot, Recipe ofTheJob, Store store) {
        try {
            return find(snapshot, ofTheJob, store);
        } catch (ModelException loss) {
            // Until our epoch is open an earlier one may still commit, and the versions that it replaces are then
            // collected. A pin would not rule that out, since it lapses while its gateway is out of touch.
            Model model = ofTheJob.model();
            if (Versions.all(catalog.snapshot(), model).equals(Versions.all(snapshot, model))) {
                throw loss;
            }
            throw new ClusterException("The model's versions changed while an epoch was being opened");
        }
    }

    private static Footing find(Snapshot snapshot, Recipe ofTheJob, Store store) {
        Model model = ofTheJob.model();
        Optional<Version> lost = Optional.empty();
        Optional<String> firstLoss = Optional.empty();
        for (Version version : Versions.all(snapshot, model).reversed()) {
            Optional<String> loss = Damage.whatIsLost(version, store);
            if (loss.isEmpty()) {
                Recipe recipe =
                        lost.map(next -> recipeOf(snapshot, model, next)).orElse(ofTheJob);
                return new Footing(recipe, Optional.of(version), lost);
            }
            lost = Optional.of(version);
            firstLoss = firstLoss.or(() -> loss);
        }
        Recipe recipe = lost.map(oldest -> recipeOf(snapshot, model, oldest)).orElse(ofTheJob);
        if (recipe.after() >= 0) {
            throw new ModelException(
                    ModelException.Reason.LOST,
                    "%s, and no earlier version is left to compute it from".formatted(firstLoss.orElseThrow()));
        }
        return new Footing(recipe, Optional.empty(), lost);
    }

    /** Held-out losses so far. They count on from run to run, until the tables or the options change. */
    Optional<Trend> trend(Snapshot snapshot) {
        return from.filter(version -> version.trend().isPresent() && restoring.isEmpty())
                .filter(version -> recipeOf(snapshot, recipe.model(), version).isSameCourseAs(recipe))
                .flatMap(Version::trend);
    }

    private static Recipe recipeOf(Snapshot snapshot, Model model, Version version) {
        return Versions.recipe(snapshot, model, version.number()).orElseThrow();
    }
}
