package dev.weft.training.job.publish;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.Reading;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What a user can do with a model's versions, on any gateway. */
public record VersionCommands(ClusterNode cluster, Store store) {
    /** Commits an old version's content as the next version, and publishes that. */
    public void restore(ModelRef wanted, VersionSelector selector) {
        restore(wanted, selector, (recipe, _) -> recipe);
    }

    /** Does the same, with a change to the old version's recipe that leaves its predictions as they are. It returns the new number. */
    public long restore(
            ModelRef wanted, VersionSelector selector, BiFunction<TrainingRecipe, Lease, TrainingRecipe> adapted) {
        try (PinnedSnapshot pin = store.pin()) {
            Model model = wanted.get(pin.snapshot());
            Jobs.requireIdle(Transaction.on(pin.snapshot()), model);
            Version original = Versions.get(pin.snapshot(), model, selector);
            original.standing().ownFlaw().ifPresent(flaw -> {
                throw ModelException.invalid(
                        "%s, and a restore would publish it; CLONE that version to train on from it",
                        flaw.of(original.number()));
            });

            try (OpenLease open = store.openLease("RESTORE VERSION of model " + model.name())) {
                TrainingRecipe recipe = adapted.apply(Versions.recipeOf(pin.snapshot(), model, original), open.lease());
                Version restored = new SharedContent(store)
                        .restored(
                                pin.snapshot(),
                                model.definedAs(recipe.model()),
                                original,
                                Version.NO_JOB,
                                open.lease());
                cluster.catalog().update(snapshot -> {
                    new VersionGate(cluster, store).admit(snapshot, restored);
                    var change = ModelChanges.restore(
                            snapshot,
                            ModelRef.to(model).get(snapshot),
                            recipe,
                            Versions.latestNumber(pin.snapshot(), model),
                            restored.asOf(Instant.now()));
                    return open.lease().guardAndEnd(pin.guard(change)).build();
                });
                return restored.number();
            }
        }
    }

    /**
     * Creates a model from a version of another. The version keeps its number, so the clone goes on exactly as the original
     * would have. A model that has no version yet gives only its definition and its encoding.
     *
     * @param model the original, as it was when the clone's record was made from it
     * @param provenance that of the clone, from the snapshot at which the original is copied
     * @param rider adds to the transaction that creates the model, or replaces it with one that does nothing
     * @return the snapshot to which the change was made
     */
    public Snapshot clone(
            Model model,
            VersionSelector selector,
            Model clone,
            Function<Snapshot, Provenance> provenance,
            UnaryOperator<Transaction.Builder> rider) {
        try (PinnedSnapshot pin = store.pin()) {
            if (!ModelRef.to(model).get(pin.snapshot()).equals(model)) {
                throw new ModelException(
                        ModelException.Reason.BUSY,
                        "Model '%s' was changed just now; try again".formatted(model.name()));
            }
            Set<Reading> inherited = provenance.apply(pin.snapshot()).readings();
            UnaryOperator<Transaction.Builder> complete =
                    change -> rider.apply(pin.guard(Provenance.add(change, clone, inherited)));
            if (selector.equals(VersionSelector.LATEST)
                    && Versions.latest(pin.snapshot(), model).isEmpty()) {
                return cluster.catalog()
                        .update(snapshot -> complete.apply(ModelChanges.create(snapshot, clone))
                                .build());
            }
            Version original = Versions.get(pin.snapshot(), model, selector);
            TrainingRecipe recipe = Versions.recipeOf(pin.snapshot(), model, original);
            DamageProbe.requireReadable(original, store);
            // Early stopping counts on in the clone, which therefore needs the best version too, and those that are
            // unchecked.
            // If the best is lost, the clone says so when it stops.
            Optional<Long> best = original.trend().map(HoldoutTrend::bestVersion);
            boolean countsOn = clone.options()
                            .validation()
                            .filter(checks -> checks.patience() > 0)
                            .isPresent()
                    && new TrainingRecipe(recipe.after(), clone, recipe.source()).isSameCourseAs(recipe)
                    && best.stream()
                            .allMatch(number ->
                                    Versions.find(pin.snapshot(), model, number).isPresent());
            List<Version> before = Stream.concat(best.stream(), original.unchecked().stream())
                    .filter(number -> countsOn && number != original.number())
                    .flatMap(number -> Versions.find(pin.snapshot(), model, number).stream())
                    .filter(version -> DamageProbe.whatIsLost(version, store).isEmpty())
                    .map(version -> cloned(model, version, version.trend()))
                    .toList();
            Version first = cloned(model, original, original.trend().filter(_ -> countsOn))
                    .owing(countsOn ? original.unchecked() : List.of())
                    .endingJob();
            return cluster.catalog().update(snapshot -> {
                var gate = new VersionGate(cluster, store);
                before.forEach(version -> gate.admit(snapshot, version));
                gate.admit(snapshot, first);
                return complete.apply(
                                ModelChanges.createClone(snapshot, clone, recipe, before, first.asOf(Instant.now())))
                        .build();
            });
        }
    }

    /** The gate will count two copies, also of a version that was recorded with one and has been repaired since. */
    private static Version cloned(Model model, Version original, Optional<HoldoutTrend> trend) {
        return original.clonedFrom(model.name(), trend)
                .withFiles(original.manifest(), Math.max(original.minCopies(), Jobs.MACHINES_PER_BLOCK_MIN));
    }

    public void tag(ModelRef wanted, String tag, VersionSelector selector) {
        cluster.catalog().update(snapshot -> {
            Model model = wanted.get(snapshot);
            long version = Versions.get(snapshot, model, selector).number();
            return ModelChanges.retag(snapshot, model, edit -> edit.tag(tag, version));
        });
    }

    public void untag(ModelRef wanted, String tag, boolean ifExists) {
        cluster.catalog().update(snapshot -> {
            Model model = wanted.get(snapshot);
            if (!ifExists) {
                Versions.get(snapshot, model, new VersionSelector.Tagged(tag));
            }
            return ModelChanges.retag(snapshot, model, edit -> edit.untag(tag));
        });
    }

    /**
     * Moves the tag {@code published} to a version that can be read. While a job runs, the latest version is a checkpoint, which is published only if
     * it is asked for by its number.
     */
    public void publish(ModelRef wanted, VersionSelector selector) {
        cluster.catalog().update(snapshot -> {
            Model model = wanted.get(snapshot);
            if (selector.equals(VersionSelector.LATEST)
                    && Jobs.activeOn(snapshot, model).isPresent()) {
                throw new ModelException(
                        ModelException.Reason.BUSY,
                        "Model '%1$s' is being trained; name the version, as in ALTER MODEL %1$s PUBLISH VERSION n"
                                .formatted(model.name()));
            }
            long version = Versions.get(snapshot, model, selector).number();
            Transaction change = ModelChanges.retag(snapshot, model, edit -> edit.publish(version));
            requireReadable(model, version);
            return change;
        });
    }

    private void requireReadable(Model model, long number) {
        try (PinnedSnapshot pin = store.pin()) {
            Version version = Versions.get(pin.snapshot(), model, new VersionSelector.Numbered(number));
            DamageProbe.requireReadable(version, store);
        }
    }
}
