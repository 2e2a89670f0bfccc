package dev.weft.training.job.records;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.ValidationOptions;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionEdit;
import dev.weft.training.version.Versions;
import java.util.Optional;

/** The steps of the migration for what publishing and early stopping go by. */
public final class PublishingMigration {
    private static final int VERSIONS_AT_ONCE = 256;

    private PublishingMigration() {}

    /** In format 1, only a result's job tells that it was withheld. */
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
                        .filter(Job::isMeantToPublish)
                        .isPresent())
                .map(Version::number)
                .findFirst();
    }

    /**
     * The held-out losses of formats 1 and 2 leave out the classes' weights, and sample a condition's rows by the model's seed.
     * Where either matters, the model's next check must not be
     * compared with the best so far, and so counts as the best whatever its loss.
     */
    public static void forgetNextBestLosses(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        Models.all(snapshot).stream()
                .filter(model -> !model.options().classWeights().isEmpty()
                        || (model.options().seed() != Holdout.COMMON_SEED
                                && model.options()
                                        .validation()
                                        .flatMap(ValidationOptions::condition)
                                        .isPresent()))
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
