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
import java.util.List;
import java.util.Optional;

/** Makes up the checks that the last job had no time for, so that early stopping ends where it would have without that hurry. */
public record OwedChecks(ClusterNode cluster, Store store, Validator validator) {
    /**
     * Records each check as it is made, so that a job which must end leaves fewer to the next. It ends early if someone else changes the
     * job or the versions. A version that is lost goes unchecked.
     */
    public void makeUp(Snapshot start, Job job) {
        Model model = job.recipe().orElseThrow().model();
        Snapshot snapshot = start;
        Version latest = Versions.latest(snapshot, model).orElseThrow();
        TrainingRecipe recipe = Versions.recipeOf(snapshot, model, latest);
        Optional<HoldoutTrend> trend = latest.trend();
        Optional<Version.HeldOut> drawn = latest.heldOut();
        try (OpenLease open = store.openLease("the checks of model " + model.name())) {
            for (long number : latest.unchecked()) {
                Optional<Version> whole = Versions.find(snapshot, model, number)
                        .filter(version ->
                                DamageProbe.whatIsLost(version, store).isEmpty());
                if (whole.isPresent()) {
                    HoldoutCheck check = HoldoutCheck.of(whole.get(), recipe, drawn, validator, open.lease());
                    drawn = check.drawn();
                    trend = Optional.of(HoldoutTrend.after(
                            trend,
                            number,
                            check.loss(),
                            model.options().validation().orElseThrow()));
                }
                List<Version> settled = settled(Versions.all(snapshot, model), number, trend);
                cluster.catalog().commit(Jobs.amend(snapshot, job, settled));
                snapshot = cluster.catalog().snapshot();
                if (!Jobs.find(snapshot, job.id()).equals(Optional.of(job))
                        || !Versions.latest(snapshot, model).equals(Optional.of(settled.getLast()))) {
                    return;
                }
            }
        }
    }

    private static List<Version> settled(List<Version> versions, long checked, Optional<HoldoutTrend> trend) {
        return versions.stream()
                .filter(version -> version.number() >= checked)
                .map(version -> version.measured(version.smoothedLoss(), trend, version.heldOut())
                        .owing(version.unchecked().stream()
                                .filter(owed -> owed > checked)
                                .toList()))
                .toList();
    }
}
