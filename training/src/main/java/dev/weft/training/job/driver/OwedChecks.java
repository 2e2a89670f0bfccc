package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Makes up the checks that the last job had no time for, so that early stopping ends where it would have without that hurry. */
record OwedChecks(ClusterNode cluster, Store store, Validator validator) {
    /** Changes nothing if the job or the versions are no longer those of the snapshot. A version that is lost goes unchecked. */
    void makeUp(Snapshot snapshot, Job job) {
        Model model = job.recipe().orElseThrow().model();
        Version latest = Versions.latest(snapshot, model).orElseThrow();
        TrainingRecipe recipe = Versions.recipeOf(snapshot, model, latest);
        Optional<HoldoutTrend> trend = latest.trend();
        Optional<Version.HeldOut> drawn = latest.heldOut();
        List<Version> settled = new ArrayList<>();
        try (OpenLease open = store.openLease("the checks of model " + model.name())) {
            for (Version version : Versions.all(snapshot, model)) {
                if (latest.unchecked().contains(version.number())
                        && DamageProbe.whatIsLost(version, store).isEmpty()) {
                    HoldoutCheck check = HoldoutCheck.of(version, recipe, drawn, validator, open.lease());
                    drawn = check.drawn();
                    trend = Optional.of(HoldoutTrend.after(
                            trend,
                            version.number(),
                            check.loss(),
                            model.options().validation().orElseThrow()));
                }
                if (version.number() >= latest.unchecked().getFirst()) {
                    settled.add(version.measured(version.smoothedLoss(), trend, version.heldOut())
                            .owing(List.of()));
                }
            }
        }
        cluster.catalog().commit(Jobs.amend(snapshot, job, settled));
    }
}
