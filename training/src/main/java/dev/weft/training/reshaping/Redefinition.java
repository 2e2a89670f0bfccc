package dev.weft.training.reshaping;

import com.google.common.collect.Maps;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.LostSource;
import dev.weft.training.input.holdout.PredictionCheck;
import dev.weft.training.input.scan.Retries;
import dev.weft.training.job.publish.SharedContent;
import dev.weft.training.job.publish.VersionGate;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.Standing;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One change of a model's definition, on any gateway. Nothing has changed until one record commits the definition together with the
 * model's next version. The model keeps its id, and with that its versions, tags, grants and schedule.
 */
public final class Redefinition implements AutoCloseable {
    private final ClusterNode cluster;
    private final Store store;
    private final PredictionCheck predictions;
    private final Model seen;
    private final PinnedSnapshot pin;
    private final OpenLease open;

    /** The version that was committed. */
    public record Outcome(long version, boolean published) {}

    /**
     * What is committed.
     *
     * @param next the model as it trains on
     * @param passes the check of the new version, which is withheld if it fails
     */
    private record Plan(
            Version original,
            Version.Origin origin,
            Reshaping reshaping,
            FrozenQuery source,
            Model next,
            Predicate<Scorers.Subject> passes) {}

    /** Begins to change a model, which must stay as the caller saw it. */
    public Redefinition(ClusterNode cluster, Store store, PredictionCheck predictions, Model seen) {
        this.cluster = cluster;
        this.store = store;
        this.predictions = predictions;
        this.seen = seen;
        pin = store.pin();
        try {
            Jobs.requireIdle(Transaction.on(pin.snapshot()), seen);
            open = store.openLease("changing model " + seen.name());
        } catch (RuntimeException e) {
            pin.close();
            throw e;
        }
    }

    /** A snapshot whose files the commit may name. */
    public Snapshot snapshot() {
        return pin.snapshot();
    }

    /** A lease whose files the commit may name. */
    public Lease lease() {
        return open.lease();
    }

    /** Gives the model wider layers. The new version is published if the latest is, and it predicts as that does. */
    public Outcome widen(Model wide) {
        Version latest = latest();
        // Options that were altered since that version, such as the precision, would change its predictions.
        Model before = Versions.definedFor(snapshot(), seen, latest);
        Model after = before.withDefinition(
                before.definition().reshaped(Maps.filterKeys(wide.options().values(), "hidden"::equals)));
        var network = new WiderNetwork(before, after, latest.number());
        network.check();
        FrozenQuery source = Versions.recipeOf(snapshot(), seen, latest).source();
        return commit(
                new Plan(
                        latest,
                        originOf(seen, latest, Version.Origin.Kind.WIDENED),
                        network,
                        source,
                        wide,
                        // Attached rows may be gone by now. That a widening keeps predictions depends on no rows.
                        widened -> predictsAsLatest(widened, source, Optional.empty())
                                .orElse(true)),
                UnaryOperator.identity());
    }

    /**
     * Gives the model other inputs. The new version is published if the latest is, and it predicts as that does.
     *
     * @param refitted gives any of the model's definitions the new query and encoding
     * @param validator finds the latest version's held-out rows, which the new one keeps. Tonight's may be corrupt
     * @param drawsAgain whether those rows are to be drawn again, by the new definition, from the tables on which they were
     */
    public Outcome refit(
            Refit refit,
            UnaryOperator<Model> refitted,
            FrozenQuery source,
            PredictionCheck.Drawn drawn,
            Validator validator,
            boolean drawsAgain,
            UnaryOperator<Transaction.Builder> rider) {
        Version latest = latest();
        Model before = Versions.definedFor(snapshot(), seen, latest);
        if (before.options().network().isEmpty() && !refit.carryover().equals(Carryover.UNCHANGED)) {
            throw ModelException.invalid(
                    "Model '%1$s' has a program of its own, whose state cannot be carried over to other inputs or classes; train another model, and ALTER MODEL %1$s PROMOTE that",
                    seen.name());
        }
        var network = new RefittedNetwork(before, refitted.apply(before), latest.number(), refit.carryover());
        Version original = latest.measured(
                        latest.smoothedLoss(),
                        Optional.empty(),
                        rowsDrawnAgain(latest, refitted.apply(before), validator, drawsAgain)
                                .or(() -> rowsKeptWith(latest, validator))
                                .map(rows -> new Version.HeldOut(rows, Optional.empty())))
                .judged(Standing::afterRefit);
        return commit(
                new Plan(
                        original,
                        originOf(seen, latest, Version.Origin.Kind.REFITTED),
                        network,
                        source,
                        refitted.apply(seen),
                        next -> refit.keepsPredictions()
                                && predictsAsLatest(next, source, Optional.of(drawn))
                                        .orElse(false)),
                rider);
    }

    private Optional<FileRef> rowsDrawnAgain(Version version, Model next, Validator validator, boolean wanted) {
        try {
            return Optional.of(Versions.recipeOf(snapshot(), seen, version))
                    .filter(_ -> wanted
                            && !version.standing().refitted()
                            && next.options().validation().isPresent())
                    .map(judged -> validator.heldOutRows(judged.withModel(next), Optional.empty(), lease()));
        } catch (FeedException | EncodingException | LostSource | LostFileException _) {
            return Optional.empty();
        }
    }

    private Optional<FileRef> rowsKeptWith(Version version, Validator validator) {
        TrainingRecipe recipe = Versions.recipeOf(snapshot(), seen, version);
        try {
            return recipe.model().options().validation().flatMap(_ -> validator.rowsKeptWith(version, recipe, lease()));
        } catch (FeedException | EncodingException _) {
            // A refit is also the way out from tables that are gone. The next result then needs a person to publish it.
            return Optional.empty();
        }
    }

    private Optional<Boolean> predictsAsLatest(
            Scorers.Subject next, FrozenQuery source, Optional<PredictionCheck.Drawn> drawn) {
        return predictions.agree(
                Scorers.Subject.of(snapshot(), seen, latest()),
                next,
                source.running(next.model().definition().wholeSource()),
                drawn,
                lease());
    }

    /**
     * Gives the model the definition and a version of another, and publishes that.
     *
     * @param goingOn the other model, as it would train on from that version
     * @param inputs the version's own, as this model's clients need them
     */
    public Outcome promote(
            Model goingOn, Version version, Model.Inputs inputs, UnaryOperator<Transaction.Builder> rider) {
        version.standing().ownFlaw().ifPresent(flaw -> {
            throw ModelException.invalid("%s, and a promotion would publish it", flaw.of(version.number()));
        });
        TrainingRecipe recipe = Versions.recipeOf(snapshot(), goingOn, version);
        Model before = seen.definedAs(recipe.model());
        Encoding aligned = before.withInputs(inputs).encoding(store);
        Model after = before.fittedAs(aligned, inputs);
        Optional<List<Integer>> classes = before.encoding(store)
                .target()
                .flatMap(was -> KeptLabel.carryover(was, aligned.target().orElseThrow()));
        if (classes.isPresent() && before.options().network().isEmpty()) {
            throw ModelException.invalid(
                    "Model '%s' has a program of its own, so its classes cannot be put where the clients of '%s' expect them; use CREATE OR REPLACE MODEL with CLONE",
                    goingOn.name(), seen.name());
        }
        var network = new RefittedNetwork(
                before,
                after,
                version.number(),
                new Carryover(Optional.empty(), classes, Optional.empty(), Optional.empty()));
        return commit(
                new Plan(
                        classes.isEmpty()
                                ? version
                                : version.judged(standing -> standing.withClassSizes(Optional.empty())),
                        originOf(goingOn, version, Version.Origin.Kind.PROMOTED),
                        network,
                        recipe.source(),
                        seen.takingOver(goingOn).fittedAs(aligned, inputs),
                        _ -> true),
                rider);
    }

    private Version latest() {
        return Versions.get(snapshot(), seen, VersionSelector.LATEST);
    }

    private static Version.Origin originOf(Model model, Version version, Version.Origin.Kind kind) {
        return new Version.Origin(model.name(), version.number(), kind);
    }

    private Outcome commit(Plan plan, UnaryOperator<Transaction.Builder> rider) {
        var content = new SharedContent(store);
        DamageProbe.requireReadable(plan.original, store);
        Reshaper.Made made = new Reshaper(cluster, store).reshape(plan.original, plan.reshaping, lease());
        Supplier<Version> withTwoCopies = () -> {
            Version written = content.reshaped(
                    snapshot(), plan.reshaping.after(), made.record(), plan.origin, made.content(), lease());
            new VersionGate(cluster, store).admit(cluster.catalog().latest(), written);
            return written;
        };
        var retries = new Retries(cluster.membership());
        boolean passes =
                plan.passes.test(new Scorers.Subject(plan.reshaping.after(), retries.persistently(withTwoCopies)));
        // The check may be long, and a holder may have gone meanwhile.
        Version reshaped = retries.persistently(withTwoCopies);
        Version version = passes ? reshaped : reshaped.judged(standing -> standing.withheldIf(true));
        var recipe = new TrainingRecipe(Versions.latestNumber(snapshot(), seen), plan.reshaping.after(), plan.source);
        Snapshot decidedAt = cluster.catalog().update(snapshot -> {
            new VersionGate(cluster, store).admit(snapshot, version);
            var change = ModelChanges.redefine(snapshot, seen, plan.next, recipe, version.asOf(Instant.now()));
            return rider.apply(lease().guardAndEnd(pin.guard(change))).build();
        });
        return new Outcome(
                version.number(),
                ModelChanges.redefinition(Transaction.on(decidedAt), plan.next, recipe, version)
                        .isPublished(version.number()));
    }

    @Override
    public void close() {
        open.close();
        pin.close();
    }
}
