package dev.weft.training.job.driver;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Store;
import dev.weft.training.input.Feeds;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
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
 * @param loss what is lost of the latest version. It is empty if that version is only computed again to {@linkplain
 *     #orCheckOfOlderWork check it}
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
                TrainingRecipe recipe = lost.map(next -> Versions.recipeOf(snapshot, model, next))
                        .orElse(ofTheJob);
                return new ResumePoint(recipe, Optional.of(version), lost, firstLoss);
            }
            lost = Optional.of(version);
            firstLoss = firstLoss.or(() -> loss);
            if (version.origin().isPresent()) {
                throw new ModelException(
                        ModelException.Reason.LOST,
                        "%s, and no iteration made version %d, so it cannot be computed again; RESTORE VERSION can go back to one that is whole"
                                .formatted(firstLoss.orElseThrow(), version.number()));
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

    /**
     * This point, unless an older release made the job's versions so far. Its query may give other rows today, since faults of the
     * engine have been mended, and nothing was recorded that they could be compared with. So the job first computes its latest version
     * again, from the oldest whole one since its start, and goes on only if the weights are the same. If that leaves out some of its
     * iterations, its query must be one that no such fault can have touched.
     */
    ResumePoint orCheckOfOlderWork(Snapshot snapshot, Job job, Store store, Feeds feeds) {
        long latest = from.map(Version::number).orElse(0L);
        boolean goesOnFromOlderWork = !recipe.source().mendedEngine()
                && restoring.isEmpty()
                && job.iterationsUpTo(latest) > 0
                && latest < job.terms().target().orElse(Long.MAX_VALUE);
        if (!goesOnFromOlderWork) {
            return this;
        }
        if (recipe.after() < 0) {
            return new ResumePoint(recipe, Optional.empty(), from, Optional.empty());
        }
        Version oldest = Versions.all(snapshot, recipe.model()).stream()
                .filter(version -> version.number() >= recipe.after() && version.number() < latest)
                .filter(version -> DamageProbe.whatIsLost(version, store).isEmpty())
                .findFirst()
                .orElseThrow(
                        () -> Jobs.cannotContinueOlderWork("no version is left from which its work could be checked"));
        if (oldest.number() > recipe.after() && !feeds.hasTheRowsThatItHad(recipe.source())) {
            throw Jobs.cannotContinueOlderWork(
                    "a mended fault may have changed the rows of the model's query, which cannot be checked before version %d"
                            .formatted(oldest.number()));
        }
        return new ResumePoint(recipe, Optional.of(oldest), from, Optional.empty());
    }

    boolean checksOlderWork() {
        return restoring.isPresent() && loss.isEmpty();
    }

    /** The held-out losses so far. They count on from run to run, until the tables or the options change. */
    Optional<HoldoutTrend> trend(Snapshot snapshot) {
        return from.filter(version -> version.trend().isPresent() && restoring.isEmpty())
                .filter(version ->
                        Versions.recipeOf(snapshot, recipe.model(), version).isSameCourseAs(recipe))
                .flatMap(Version::trend);
    }
}
