package dev.weft.simulation.training;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.simulation.training.world.ToyValidator;
import dev.weft.simulation.training.world.World;
import dev.weft.training.model.Model;
import dev.weft.training.model.ValidationOptions;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.Optional;

/** Checks that early stopping counts each check once, also one that a job had to skip. */
record CheckReferee(World world, Referee referee, Model model, ValidationOptions rules) {
    void decided(Snapshot before, Snapshot after) {
        Optional<Version> parent = Versions.latest(before, model);
        Optional<Version> latest =
                Versions.latest(after, model).filter(version -> version.origin().isEmpty());
        if (rules.patience() == 0 || parent.isEmpty() || latest.isEmpty() || latest.equals(parent)) {
            return;
        }
        Version version = latest.get();
        Optional<HoldoutTrend> expected = settled(before, parent.get());
        if (version.number() > parent.get().number()) {
            TrainingRecipe recipe = Versions.recipeOf(after, model, version);
            expected = expected.filter(
                    _ -> Versions.recipeOf(before, model, parent.get()).isSameCourseAs(recipe));
            world.check(expected.filter(HoldoutTrend::stopped).isEmpty(), "Training went on after its patience");
            expected = rules.isDueAt(version.number()) ? checked(expected, after, version.number()) : expected;
            if (version.unchecked().contains(version.number())) {
                world.count("skipped check");
            }
        } else if (!version.unchecked().equals(parent.get().unchecked())) {
            world.count("check made up");
            if (parent.get().unchecked().stream().anyMatch(number -> referee.isDestroyed(kept(before, number)))) {
                return;
            }
        }
        world.check(
                settled(after, version).equals(expected),
                "The checks up to version %d are not those of an undisturbed run",
                version.number());
    }

    private Optional<HoldoutTrend> settled(Snapshot snapshot, Version version) {
        Optional<HoldoutTrend> trend = version.trend();
        for (long owed : version.unchecked()) {
            trend = checked(trend, snapshot, owed);
        }
        return trend;
    }

    private Optional<HoldoutTrend> checked(Optional<HoldoutTrend> trend, Snapshot snapshot, long number) {
        Version version = kept(snapshot, number);
        long source = Long.parseLong(
                Versions.recipeOf(snapshot, model, version).source().snapshot());
        return Optional.of(HoldoutTrend.after(trend, number, ToyValidator.loss(version, source), rules));
    }

    private Version kept(Snapshot snapshot, long number) {
        Optional<Version> version = Versions.find(snapshot, model, number);
        world.check(version.isPresent(), "Version %d is gone before its check", number);
        return version.orElseThrow();
    }
}
