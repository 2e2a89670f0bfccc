package dev.weft.training.job.publish;

import com.google.common.base.Suppliers;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.TrainedLabels;
import dev.weft.training.input.FeedException;
import dev.weft.training.job.records.HoldoutVerdict;
import dev.weft.training.job.records.Job;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.Standing;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import io.airlift.log.Logger;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Judges one job's result on held-out rows, at a pinned snapshot. It restores the best version after an early stop, and compares the
 * result with a constant and with the published version, each of which reads the rows through its own definition. See journal/measuring-a-night.md.
 */
final class HoldoutReview {
    static final String NOT_SCORED = "The held-out rows could not be scored; the gateway's log says why";

    private static final Logger LOG = Logger.get(HoldoutReview.class);

    /** Small declines, each within the margin, may add up to this many margins. */
    private static final int MARGINS_OF_DECLINE = 3;

    /** The losses of one version on two samples of like rows seldom differ by a larger share. */
    private static final double SAMPLES_DIFFER_BY = 0.15;

    /** A constant that moves halfway to other labels loses a quarter of what the whole way costs, and this is a quarter of the default margin. */
    private static final double LABELS_DIFFER_BY = 0.005;

    /**
     * The losses of two versions on the same rows.
     *
     * @param error the standard error of their difference, which takes scoring both again
     */
    private record Losses(float ofResult, float ofRival, Supplier<Double> error) {
        /** Whether chance can account for a rise by so much. */
        boolean leaveInDoubt(double rise) {
            return Double.isFinite(rise) && rise <= error.get();
        }
    }

    private final Store store;
    private final Validator validator;
    private final Snapshot snapshot;
    private final Job job;
    private final TrainingRecipe recipe;
    private final Model model;
    private final Version latest;
    private final Lease lease;

    /** A scan is made once. */
    private final Map<List<?>, Float> lossesOfAllRows = new HashMap<>();

    HoldoutReview(Store store, Validator validator, Snapshot snapshot, Job job, Version latest, Lease lease) {
        this.store = store;
        this.validator = validator;
        this.snapshot = snapshot;
        this.job = job;
        this.recipe = job.recipe().orElseThrow();
        this.model = recipe.model();
        this.latest = latest;
        this.lease = lease;
    }

    HoldoutVerdict verdict() {
        Version result;
        try {
            result = restoredBest().orElse(latest);
        } catch (ModelException e) {
            String reason = "Training stopped early, but cannot go back to its best version. " + e.getMessage();
            return new HoldoutVerdict(Optional.empty(), Optional.of(reason));
        }
        return job.hasMade(result) ? verdictOn(result) : new HoldoutVerdict(Optional.empty(), checksStillOwed());
    }

    private Optional<String> checksStillOwed() {
        return latest.unchecked().isEmpty()
                        || !Versions.recipeOf(snapshot, model, latest).isSameCourseAs(recipe)
                ? Optional.empty()
                : Optional.of(
                        "An earlier job skipped checks, which must be made before training goes on, and %d are left; a job with a longer interval, or with none, gets through them"
                                .formatted(latest.unchecked().size()));
    }

    /** A trial has learned nothing from the model's own versions, so it gets no margin: it must beat the latest and the published one. */
    HoldoutVerdict verdictOnTrial(Optional<Version> own) {
        HoldoutVerdict verdict = verdictOn(latest);
        if (verdict.objection().isPresent()) {
            return verdict;
        }
        Version result = verdict.result().orElseThrow();
        FileRef tonight = result.heldOut().orElseThrow().rows();
        Optional<Version> published = Versions.published(snapshot, model).filter(version -> !version.isUntrained());
        for (Version rival :
                Stream.concat(own.stream(), published.stream()).distinct().toList()) {
            boolean lost = DamageProbe.whatIsLost(rival, store).isPresent();
            Optional<Losses> losses = lost ? againstRecordOf(rival, result) : lossesTonight(result, rival, tonight);
            if (losses.isEmpty()) {
                return lost ? nothingToCompareWith(rival, result) : withheld(result, incomparable(result, rival));
            }
            float loss = losses.get().ofResult;
            float toBeat = losses.get().ofRival;
            if (loss >= toBeat) {
                return withheld(
                        result,
                        String.format(
                                Locale.ROOT,
                                "The best trial, version %d, has a held-out loss of %.4g against %.4g for version %d; search for longer, or RESTORE VERSION %1$d to take it all the same",
                                result.number(),
                                loss,
                                toBeat,
                                rival.number()));
            }
        }
        return verdict;
    }

    private HoldoutVerdict verdictOn(Version result) {
        try {
            Optional<Version.HeldOut> drawn = latest.heldOut().filter(_ -> job.hasMade(latest));
            FileRef tonight = validator.heldOutRows(recipe, drawn, lease);
            float loss = loss(result, tonight);
            Optional<Float> ofAll = scansForEachCheck() ? Optional.of(lossOfAllRows(recipe, result)) : Optional.empty();
            result = result.measured(
                    result.smoothedLoss(),
                    result.trend(),
                    Optional.of(new Version.HeldOut(tonight, Optional.of(loss), ofAll)));
            return judge(result, tonight, loss);
        } catch (FeedException | EncodingException | ModelException e) {
            // The message can quote the source, which not everyone who sees the job may read.
            LOG.warn("Job %d cannot score its held-out rows: %s", job.id(), e.getMessage());
            String reason =
                    e instanceof FeedException.NothingHeldOut ? Objects.requireNonNull(e.getMessage()) : NOT_SCORED;
            return new HoldoutVerdict(Optional.of(result), Optional.of(reason));
        }
    }

    /**
     * Restores the best version, if the job stopped early. The restored version keeps the trend, which says that
     * training has stopped, so sending TRAIN again does nothing.
     *
     * @throws ModelException if that version is lost, or no longer fits the program
     */
    private Optional<Version> restoredBest() {
        boolean allowed = model.options().validation().orElseThrow().restoreBest()
                && Versions.recipeOf(snapshot, model, latest).isSameCourseAs(recipe);
        long target = job.terms().target().orElse(Long.MAX_VALUE);
        return latest.trend()
                .filter(trend -> allowed && trend.stopped() && trend.checkedVersion() == latest.number())
                .map(trend -> Versions.get(snapshot, model, new VersionSelector.Numbered(trend.bestVersion())))
                .filter(best -> SharedContent.numberOfRestored(snapshot, model, best) <= target)
                .map(best -> new SharedContent(store).restored(snapshot, model, best, job.id(), lease))
                .map(version -> version.measured(version.smoothedLoss(), latest.trend(), version.heldOut()));
    }

    private HoldoutVerdict judge(Version result, FileRef tonight, float loss) {
        if (!Float.isFinite(loss)) {
            return withheld(
                    flawed(result), "The held-out loss of version %d is NaN or infinite".formatted(result.number()));
        }
        float ofConstant = lossOfConstant(tonight);
        Optional<String> unlearned = loss < ofConstant
                ? toDividedCopies(result, tonight, loss / ofConstant)
                : Optional.of(noBetterThanAConstant(result, loss, ofConstant));
        HoldoutVerdict compared = compareWithPublished(unlearned.isEmpty() ? result : flawed(result), tonight);
        if (compared.objection().isPresent()) {
            return compared;
        }
        return unlearned
                .map(reason -> withheld(flawed(result), reason))
                .or(() -> new TrainingReview(store, validator, snapshot, job)
                        .toLostClass(result)
                        .map(reason -> withheld(result, reason)))
                .orElse(compared);
    }

    /** Rows that a condition holds out may be unlike the others, and a constant that is fitted to them knows what no model can. */
    private float lossOfConstant(FileRef tonight) {
        return job.counts()
                .flatMap(RowCounts::labels)
                .map(TrainedLabels::constant)
                .filter(constant -> !constant.isEmpty()
                        && model.options().quantile() == 0
                        && model.definition().markedSource().isPresent())
                .map(constant -> validator.lossOfConstant(model, tonight, constant))
                .orElseGet(() -> validator.lossOfBestConstant(model, tonight));
    }

    /** A model can learn by heart the held-out rows whose copies it trains on, so it must gain more over a constant than those could give it. */
    private Optional<String> toDividedCopies(Version result, FileRef tonight, float shareOfAConstant) {
        return job.counts()
                .flatMap(RowCounts::labels)
                .map(TrainedLabels::dividedShare)
                .filter(divided -> shareOfAConstant >= 1 - divided && !validator.repeatsAreObservations(model, tonight))
                .map(divided -> String.format(
                        Locale.ROOT,
                        "%.0f%% of the held-out rows have copies that were trained on, and only those may make version %d better than a constant; remove the duplicates, or create the model with an id",
                        100 * divided,
                        result.number()));
    }

    private static Version flawed(Version version) {
        return version.judged(standing -> standing.withFlaw(Optional.of(Standing.Flaw.NO_BETTER_THAN_A_CONSTANT)));
    }

    private static HoldoutVerdict withheld(Version result, String reason) {
        return new HoldoutVerdict(Optional.of(result), Optional.of(reason));
    }

    private static String noBetterThanAConstant(Version result, float loss, float ofConstant) {
        return ofConstant == 0
                ? "Tonight's held-out rows all have the same label, so no version can do better on them than a constant; look at the labels, or hold out more rows"
                : String.format(
                        Locale.ROOT,
                        "On tonight's held-out rows, version %d has a loss of %.4g, which is no better than the %.4g of a constant; train for longer, or look at the features and the learning_rate",
                        result.number(),
                        loss,
                        ofConstant);
    }

    private HoldoutVerdict compareWithPublished(Version result, FileRef tonight) {
        Optional<Version> incumbent =
                Versions.published(snapshot, model).filter(version -> version.number() < result.number());
        if (incumbent.isEmpty()) {
            return new HoldoutVerdict(Optional.of(result), Optional.empty());
        }
        Version published = incumbent.get();
        if (DamageProbe.whatIsLost(published, store).isPresent()) {
            return againstRecordOf(published, result)
                    .map(losses -> concluded(
                            result,
                            published,
                            losses,
                            compare(
                                    result,
                                    published,
                                    losses,
                                    "the held-out rows kept with the published version, whose weights are lost")))
                    .orElseGet(() -> nothingToCompareWith(published, result));
        }
        return lossesTonight(result, published, tonight)
                .map(losses -> concluded(
                        result,
                        published,
                        losses,
                        compare(result, published, losses, "tonight's held-out rows")
                                .or(() -> compareOnEarlierRows(result, published, losses.ofRival))))
                .orElseGet(() -> withheld(result, incomparable(result, published)));
    }

    private static String incomparable(Version result, Version rival) {
        return "Version %d cannot be compared with version %d, which has another definition: that takes an id, the same labels, and tables on which both queries run; look at it, and PUBLISH it"
                .formatted(result.number(), rival.number());
    }

    /** A lost version cannot be scored, but it has recorded its loss on the rows kept with it, unless that was measured otherwise. */
    private Optional<Losses> againstRecordOf(Version lost, Version result) {
        TrainingRecipe earlier = Versions.recipeOf(snapshot, model, lost);
        var weights = model.options().classWeights();
        boolean measuredAlike = !lost.standing().refitted()
                && meansTheSame(lost)
                && weights.equals(earlier.model().options().classWeights())
                && (weights.isEmpty() || earlier.source().isOfThisRelease());
        return lost.heldOut()
                .flatMap(Version.HeldOut::loss)
                .filter(_ -> measuredAlike)
                .flatMap(recorded -> validator
                        .rowsKeptWith(lost, earlier, lease)
                        // An older release may have drawn other rows than are drawn now in place of lost ones.
                        .filter(rows -> earlier.source().isOfThisRelease()
                                || rows.equals(lost.heldOut().orElseThrow().rows()))
                        .map(rows -> new Losses(loss(result, rows), recorded, () -> 0.0)));
    }

    private static HoldoutVerdict nothingToCompareWith(Version lost, Version result) {
        return withheld(
                result,
                "Version %d is lost, and has recorded no loss to compare with; ALTER MODEL can PUBLISH version %d"
                        .formatted(lost.number(), result.number()));
    }

    private HoldoutVerdict concluded(Version result, Version published, Losses losses, Optional<String> objection) {
        float decline = published.standing().declineAfter(losses.ofRival, losses.ofResult);
        return objection
                .or(() -> objectionToDecline(result, decline)
                        .filter(_ -> losses.ofResult > losses.ofRival
                                && !losses.leaveInDoubt(losses.ofResult - losses.ofResult / (1 + decline))))
                .map(reason -> withheld(result.judged(standing -> standing.withDecline(0)), reason))
                .orElseGet(() -> new HoldoutVerdict(
                        Optional.of(result.judged(standing -> standing.withDecline(decline))), Optional.empty()));
    }

    /** Tonight's rows may be as corrupt as those that the result was trained on, and would then make it look better. */
    private Optional<String> compareOnEarlierRows(Version result, Version published, float publishedTonight) {
        String which = "the held-out rows kept with the published version";
        TrainingRecipe earlier = Versions.recipeOf(snapshot, model, published);
        if (!meansTheSame(published)) {
            return compareOnEarlierTables(result, published, earlier);
        }
        if (scansAllRows()
                && !published.standing().refitted()
                && earlier.source().hasSameTablesAs(recipe.source())) {
            return compare(
                    result,
                    published,
                    new Losses(
                            lossOfAllRows(earlier, result),
                            lossOfAllRows(earlier, published),
                            () -> errorOnAllRows(earlier, result, published)),
                    which);
        }
        Optional<FileRef> kept = validator.rowsKeptWith(published, earlier, lease);
        if (kept.isEmpty()) {
            return Optional.of(
                    "The published version, %d, has no held-out rows from before its refit, so nothing shows that tonight's data is sound; look at that, and PUBLISH version %d"
                            .formatted(published.number(), result.number()));
        }
        float publishedThen = loss(published, kept.get());
        float resultThen = loss(result, kept.get());
        Supplier<Double> error =
                () -> dataHasChanged(result, published, kept.get()) ? 0 : error(result, published, kept.get());
        return compare(result, published, new Losses(resultThen, publishedThen, error), which)
                .filter(_ -> !validator.lackFeaturesOf(model, kept.get())
                        || !doesAsWellTonight(publishedThen, publishedTonight, result)
                        || labelsHaveShifted(kept.get(), result)
                        || !lackExplains(resultThen, kept.get(), result));
    }

    /** The result cannot read the kept rows, which another definition has made, so it reads the tables that those came from. */
    private Optional<String> compareOnEarlierTables(Version result, Version published, TrainingRecipe earlier) {
        boolean refitted = published.standing().refitted();
        if (!refitted && earlier.source().hasSameTablesAs(recipe.source())) {
            return Optional.empty();
        }
        // Under an equal query it is a view or a type that has changed, and those tables still have the old one.
        Optional<Losses> losses = refitted
                        || definedFor(published)
                                .definition()
                                .wholeSource()
                                .equals(model.definition().wholeSource())
                ? Optional.empty()
                : lossesById(earlier, result, published);
        return losses.isPresent()
                ? compare(result, published, losses.get(), "the held-out rows kept with the published version")
                : Optional.of(incomparable(result, published)).filter(_ -> !findsRowsUnchanged(published, earlier));
    }

    /** Whether the published version, by its own definition, has about the loss tonight that it has on its kept rows. */
    private boolean findsRowsUnchanged(Version published, TrainingRecipe earlier) {
        Model then = definedFor(published);
        return validator
                .rowsKeptWith(published, earlier, lease)
                .filter(kept -> {
                    FileRef tonight = validator.heldOutRows(recipe.withModel(then), Optional.empty(), lease);
                    return Math.abs(loss(published, tonight) / loss(published, kept) - 1)
                            <= model.options().publishing().margin();
                })
                .isPresent();
    }

    /**
     * A rise within its standard error is put down to chance because a night on data like the last seldom gets worse. Few rows leave even a
     * gross rise in doubt, so that excuse is not made once tonight's rows themselves look different. See journal/judging-soundly.md.
     */
    private boolean dataHasChanged(Version result, Version published, FileRef earlierRows) {
        FileRef tonight = result.heldOut().orElseThrow().rows();
        float then = loss(published, earlierRows);
        double rise = loss(published, tonight) - then;
        var subject = new Scorers.Subject(definedFor(published), published);
        return labelsHaveShifted(earlierRows, result)
                || (rise > then * SAMPLES_DIFFER_BY
                        && rise
                                > Math.hypot(
                                        validator.errorOfLoss(subject, earlierRows),
                                        validator.errorOfLoss(subject, tonight)));
    }

    /** Whether the result does about as badly on tonight's rows, once they lack what the earlier ones do. */
    private boolean lackExplains(float lossThen, FileRef earlierRows, Version result) {
        FileRef tonight = result.heldOut().orElseThrow().rows();
        return lossThen <= validator.lossWithColumnsOf(model, result, tonight, earlierRows) * (1 + SAMPLES_DIFFER_BY);
    }

    /** Wrong labels need not raise the published version's loss, if they lean to a class that it finds as likely. */
    private boolean labelsHaveShifted(FileRef earlierRows, Version result) {
        FileRef tonight = result.heldOut().orElseThrow().rows();
        return validator.lossOfSharedConstant(model, earlierRows, tonight)
                > validator.lossOfBestConstant(model, earlierRows) * (1 + LABELS_DIFFER_BY);
    }

    /** Tonight's rows are sound if the published version, which has learned nothing from tonight, predicts them as it did its own. */
    private boolean doesAsWellTonight(float then, float tonight, Version result) {
        return Math.abs(tonight - then) <= then * SAMPLES_DIFFER_BY
                && tonight
                        < validator.lossOfBestConstant(
                                model, result.heldOut().orElseThrow().rows());
    }

    /** Is empty if the two cannot be compared. */
    private Optional<Losses> lossesTonight(Version result, Version rival, FileRef tonight) {
        if (!meansTheSame(rival) || validator.lackFeaturesOf(definedFor(rival), tonight)) {
            return lossesById(recipe, result, rival);
        }
        return Optional.of(new Losses(
                lossTonight(result, tonight),
                lossTonight(rival, tonight),
                Suppliers.memoize(
                        () -> scansAllRows() ? errorOnAllRows(recipe, result, rival) : error(result, rival, tonight))));
    }

    /** Whether an earlier version can read the rows that the model's definition makes. */
    private boolean meansTheSame(Version rival) {
        return definedFor(rival).meaning().equals(model.meaning());
    }

    private Optional<Losses> lossesById(TrainingRecipe tables, Version result, Version rival) {
        return validator
                .pairedById(
                        tables,
                        new Scorers.Subject(model, result),
                        new Scorers.Subject(definedFor(rival), rival),
                        lease)
                .map(paired -> new Losses(paired.loss(), paired.lossOfOther(), paired::error));
    }

    private double error(Version result, Version rival, FileRef rows) {
        return validator.errorOfGap(
                new Scorers.Subject(definedFor(result), result), new Scorers.Subject(definedFor(rival), rival), rows);
    }

    private double errorOnAllRows(TrainingRecipe ofTheRows, Version result, Version rival) {
        return validator.errorOfGapOnAllHeldOutRows(
                ofTheRows.withModel(definedFor(result)), result, new Scorers.Subject(definedFor(rival), rival));
    }

    private float lossTonight(Version version, FileRef tonight) {
        return scansAllRows() ? lossOfAllRows(recipe, version) : loss(version, tonight);
    }

    private boolean scansForEachCheck() {
        return model.options().validation().orElseThrow().scansForEachCheck();
    }

    /** A published version of another encoding may have another query, and so is compared on the drawn rows. */
    private boolean scansAllRows() {
        return scansForEachCheck()
                && Versions.published(snapshot, model).stream()
                        .allMatch(published -> definedFor(published)
                                .inputs()
                                .encoding()
                                .equals(model.inputs().encoding()));
    }

    private Optional<String> objectionToDecline(Version result, float decline) {
        double margin = model.options().publishing().margin();
        return decline <= MARGINS_OF_DECLINE * margin
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "With version %d the held-out loss has risen by %.1f%% over several jobs, which is more than %d times publish_margin = %s; RESTORE a better version, or PUBLISH this one to accept that",
                        result.number(),
                        100 * decline,
                        MARGINS_OF_DECLINE,
                        margin));
    }

    private Optional<String> compare(Version result, Version published, Losses losses, String rows) {
        float loss = losses.ofResult;
        float publishedLoss = losses.ofRival;
        double margin = model.options().publishing().margin();
        if (loss <= publishedLoss * (1 + margin)
                || (Float.isFinite(loss) && !Float.isFinite(publishedLoss))
                || losses.leaveInDoubt(loss - publishedLoss)) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "On %s, version %d has a loss of %.4g against %.4g for version %d, which is more than publish_margin = %s allows",
                rows,
                result.number(),
                loss,
                publishedLoss,
                published.number(),
                margin));
    }

    /** A stored loss may be one that left out the classes' weights, so a model that has those is always scored. */
    private float loss(Version version, FileRef rows) {
        return version.heldOut()
                .filter(_ -> model.options().classWeights().isEmpty())
                .filter(known -> known.rows().equals(rows))
                .flatMap(Version.HeldOut::loss)
                .orElseGet(() -> validator.loss(definedFor(version), version, rows));
    }

    private float lossOfAllRows(TrainingRecipe ofTheRows, Version version) {
        return lossesOfAllRows.computeIfAbsent(
                List.of(ofTheRows.source(), version.number()),
                _ -> validator.lossOfAllHeldOutRows(ofTheRows.withModel(definedFor(version)), version));
    }

    private Model definedFor(Version version) {
        return job.hasMade(version) ? model : Versions.definedFor(snapshot, model, version);
    }
}
