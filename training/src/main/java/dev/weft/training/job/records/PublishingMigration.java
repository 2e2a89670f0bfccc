package dev.weft.training.job.records;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.ValidationOptions;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.Standing;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionEdit;
import dev.weft.training.version.Versions;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The steps of the migration for what publishing and early stopping go by. */
public final class PublishingMigration {
    private static final int VERSIONS_AT_ONCE = 256;

    private PublishingMigration() {}

    /** In format 1, only a result's job tells that it was withheld. Where that record is gone, as in a backup, it counts as withheld. */
    public static void noteNextWithheld(Transaction.Builder change) {
        for (Model model : Models.all(change.snapshot())) {
            Optional<Long> withheld = withheldByAJob(change.snapshot(), model);
            if (withheld.isPresent()) {
                new VersionEdit(change, model).withhold(withheld.get()).apply();
                return;
            }
        }
    }

    private static Optional<Long> withheldByAJob(Snapshot snapshot, Model model) {
        Tags tags = Tags.of(snapshot, model);
        if (tags.withheld().isPresent()) {
            return Optional.empty();
        }
        return Versions.lasting(snapshot, model).reversed().stream()
                .filter(version ->
                        version.endsJob() && version.number() > tags.published().orElse(-1L))
                .filter(version -> Jobs.find(snapshot, version.job())
                        .map(Job::isMeantToPublish)
                        .orElse(version.job() != Version.NO_JOB && !version.isUntrained()))
                .map(Version::number)
                .findFirst();
    }

    /** Up to format 3, only a result's job tells that it was withheld, once a later version is published. */
    public static void noteNextPassedOver(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        for (Model model : Models.all(snapshot)) {
            Tags tags = Tags.of(snapshot, model);
            Set<Long> withheld = Versions.lasting(snapshot, model).stream()
                    .filter(version ->
                            version.number() < tags.published().orElse(-1L) && wasWithheld(snapshot, version))
                    .map(Version::number)
                    .collect(Collectors.toSet());
            if (!tags.passedOver().containsAll(withheld)) {
                Tags.notePassedOver(change, model, withheld);
                return;
            }
        }
    }

    private static boolean wasWithheld(Snapshot snapshot, Version version) {
        return Jobs.find(snapshot, version.job())
                .filter(Job::isMeantToPublish)
                .flatMap(Job::ending)
                .filter(ending -> ending.unpublishedBecause().isPresent())
                .flatMap(Job.Ending::version)
                .filter(result -> result.number() == version.number()
                        && result.fingerprint().equals(version.fingerprint()))
                .isPresent();
    }

    /**
     * In format 3 a refitted version has no held-out rows, nor has a copy of it, and they would be drawn from the tables of the refit. Each
     * gets those of the version that it was made from.
     */
    public static void handOnNextHeldOutRows(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        for (Model model : Models.all(snapshot)) {
            for (Version version : Versions.all(snapshot, model)) {
                Optional<Version> parent = version.origin()
                        .filter(origin -> origin.kind() != Version.Origin.Kind.TRIAL
                                && origin.model().equals(model.name()))
                        .flatMap(origin -> Versions.find(snapshot, model, origin.version()));
                boolean refitted = version.madeFrom(model.name(), Version.Origin.Kind.REFITTED)
                                .isPresent()
                        || parent.filter(known -> known.standing().refitted()).isPresent();
                if (refitted && !version.standing().refitted()) {
                    Optional<Version.HeldOut> rows = parent.flatMap(Version::heldOut)
                            .map(kept -> new Version.HeldOut(kept.rows(), Optional.empty()));
                    Versions.put(
                            change,
                            model,
                            version.measured(version.smoothedLoss(), version.trend(), rows)
                                    .judged(Standing::afterRefit));
                    return;
                }
            }
        }
    }

    /**
     * The held-out losses of formats 1 and 2 leave out the classes' weights, and sample a condition's rows by the model's seed.
     * Where either matters, the model's next check must not be
     * compared with the best so far, and so counts as the best whatever its loss.
     */
    public static void forgetNextBestLosses(Transaction.Builder change) {
        forgetNextBestLosses(
                change,
                model -> !model.options().classWeights().isEmpty()
                        || (model.options().seed() != Holdout.COMMON_SEED
                                && model.options()
                                        .validation()
                                        .flatMap(ValidationOptions::condition)
                                        .isPresent()));
    }

    /** Up to format 4, held-out rows were drawn without regard to their classes, so a classifier's next check may score others. */
    public static void forgetNextBestLossesOfClassifiers(Transaction.Builder change) {
        forgetNextBestLosses(
                change,
                model -> model.inputs().labelWidth() > 1
                        && model.options()
                                .validation()
                                .filter(checks -> !checks.scansForEachCheck())
                                .isPresent());
    }

    private static void forgetNextBestLosses(Transaction.Builder change, Predicate<Model> measuredOtherwise) {
        Snapshot snapshot = change.snapshot();
        Models.all(snapshot).stream()
                .filter(measuredOtherwise)
                .flatMap(model -> Versions.all(snapshot, model).stream()
                        .filter(version -> version.trend()
                                .filter(trend -> !trend.equals(trend.withoutBestLoss()))
                                .isPresent())
                        .map(version -> snapshot.get(Versions.key(model, version.number()))
                                .orElseThrow()))
                .limit(VERSIONS_AT_ONCE)
                .forEach(entry -> {
                    Version old = entry.as(Version.class);
                    Optional<HoldoutTrend> trend = old.trend().map(HoldoutTrend::withoutBestLoss);
                    change.put(entry.key(), old.measured(old.smoothedLoss(), trend, old.heldOut()), entry.roots());
                });
    }
}
