package dev.weft.training.job.publish;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.input.FeedException;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.records.HoldoutVerdict;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.Searches;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.Standing;
import dev.weft.training.version.Tags;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import io.airlift.log.Logger;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Records the end of a job, whose result is published only if it can be read. If the model has a holdout, it first restores the best version after an early stop, and
 * compares the result with a constant and with the published version. It remembers nothing, so a new leader comes to the same verdict.
 */
public record JobFinisher(ClusterNode cluster, Store store, Validator validator) {
    private static final Logger LOG = Logger.get(JobFinisher.class);
    private static final String NOT_SCORED = "The held-out rows could not be scored; the gateway's log says why";

    private static final String OUT_OF_REACH =
            "The job's last version could not be read when the job ended; ALTER MODEL can PUBLISH it later";

    /** Small declines, each within the margin, may add up to this many margins. */
    private static final int MARGINS_OF_DECLINE = 3;

    public enum Outcome {
        ENDED,
        /** The catalog changed meanwhile, and the job is still to be ended. */
        OVERTAKEN,
        /** The job's last version lost its files before it was judged. A new attempt must compute it again, or fail. */
        RESULT_LOST
    }

    /**
     * @throws ClusterException if the cluster is in no state to judge the result, or to commit
     * @throws FencedException if the job has moved on
     */
    public Outcome finish(RunId run, Optional<String> error) {
        Snapshot snapshot = cluster.catalog().snapshot();
        Job current = Jobs.current(snapshot, run);
        Model model = current.recipe().orElseThrow().model();
        if (error.isPresent() || Versions.latest(snapshot, model).isEmpty()) {
            return commit(Jobs.end(snapshot, run, error, Instant.now()));
        }
        if (model.options().validation().isEmpty()) {
            // This needs no pin: the record commits only if the model's versions are still those of the snapshot.
            Optional<String> loss = whatIsLostOfResult(snapshot, current);
            return loss.isPresent() && mayComputeAgain(current)
                    ? Outcome.RESULT_LOST
                    : commit(Jobs.end(
                            Transaction.on(snapshot),
                            run,
                            error,
                            new HoldoutVerdict(Optional.empty(), loss),
                            Instant.now()));
        }
        try (PinnedSnapshot pin = store.pin();
                OpenLease open = store.openLease("the result of model " + model.name())) {
            Job job = Jobs.current(pin.snapshot(), run);
            Optional<String> loss = whatIsLostOfResult(pin.snapshot(), job);
            if (loss.isPresent() && mayComputeAgain(job)) {
                return Outcome.RESULT_LOST;
            }
            HoldoutVerdict verdict = loss.isPresent()
                    ? new HoldoutVerdict(Optional.empty(), loss)
                    : new Review(
                                    pin.snapshot(),
                                    job,
                                    Versions.latest(pin.snapshot(), model).orElseThrow(),
                                    open.lease())
                            .verdict();
            Snapshot now = cluster.catalog().snapshot();
            if (!Versions.latest(now, model).equals(Versions.latest(pin.snapshot(), model))
                    || !Tags.of(now, model)
                            .published()
                            .equals(Tags.of(pin.snapshot(), model).published())) {
                return Outcome.OVERTAKEN;
            }
            Transaction.Builder transaction = open.lease().guardAndEnd(pin.guard(Transaction.on(now)));
            if (verdict.result().flatMap(Version::origin).isPresent()) {
                cluster.membership().probeMajority(now);
                transaction.requireUnchangedUnder(Member.PREFIX);
            }
            return commit(Jobs.end(transaction, run, error, verdict, Instant.now()));
        }
    }

    /**
     * Ends a search. Its best trial is judged before it is committed, so that no fault leaves a trained model to go on from worse weights.
     *
     * @param pin at which the search has no more trials to run
     * @param best the leading trial's best version
     */
    public Outcome finishSearch(PinnedSnapshot pin, Job search, Version best) {
        Snapshot snapshot = pin.snapshot();
        Optional<String> loss = DamageProbe.whatIsLost(best, store);
        if (loss.isPresent()) {
            return mayComputeAgain(search)
                    ? Outcome.RESULT_LOST
                    : finishUnjudged(
                            new RunId(search.id(), search.attempt()), loss.map("The best trial is lost. "::concat));
        }
        Job job = Searches.decided(search);
        Model model = job.recipe().orElseThrow().model();
        var content = new SharedContent(store);
        // The trial committed these files with two copies. A stop cannot wait for a repair, and must not throw them
        // away.
        if (!search.stopping()) {
            content.requireTwoCopies(best);
        }
        try (OpenLease open = store.openLease("the best trial of model " + model.name())) {
            Version adopted = content.adopted(snapshot, model, best, job.id(), open.lease());
            Optional<Version> own = Versions.latest(snapshot, model)
                    .map(_ -> Versions.get(snapshot, model, VersionSelector.LATEST))
                    .filter(this::isTrainedAndWhole);
            HoldoutVerdict verdict = new Review(snapshot, job, adopted, open.lease()).verdictOnTrial(own);
            Optional<Version> undoing = own.filter(_ -> Searches.isObjectedTo(snapshot, job, verdict))
                    .map(version -> content.restoredAfter(
                            adopted.number(),
                            snapshot,
                            Versions.definedFor(snapshot, model, version),
                            version,
                            job.id(),
                            open.lease()));
            cluster.membership().probeMajority(snapshot);
            Transaction.Builder transaction = open.lease().guardAndEnd(pin.guard(Transaction.on(snapshot)));
            return commit(Searches.end(transaction, job, verdict, undoing, Instant.now()));
        }
    }

    private boolean isTrainedAndWhole(Version version) {
        return !version.isUntrained() && DamageProbe.whatIsLost(version, store).isEmpty();
    }

    private Optional<String> whatIsLostOfResult(Snapshot snapshot, Job job) {
        return Versions.latest(snapshot, job.recipe().orElseThrow().model())
                .filter(job::hasMade)
                .flatMap(last -> DamageProbe.whatIsLost(last, store));
    }

    /** A job that was stopped, or whose time is up, must not compute any more. */
    private static boolean mayComputeAgain(Job job) {
        return !job.stopping() && job.terms().deadline().isEmpty();
    }

    /** Ends the job where it is, without publishing it, for when there is no more time to wait for {@link #finish}. */
    public Outcome finishUnjudged(RunId run, Optional<String> error) {
        Snapshot snapshot = cluster.catalog().snapshot();
        boolean needsJudging = Jobs.current(snapshot, run)
                .recipe()
                .orElseThrow()
                .model()
                .options()
                .validation()
                .isPresent();
        var objection = Optional.of(needsJudging ? NOT_SCORED : OUT_OF_REACH);
        return commit(Jobs.end(
                Transaction.on(snapshot), run, error, new HoldoutVerdict(Optional.empty(), objection), Instant.now()));
    }

    private Outcome commit(Transaction transaction) {
        return cluster.catalog().commit(transaction).committed() ? Outcome.ENDED : Outcome.OVERTAKEN;
    }

    /** The judging of one job, at a pinned snapshot. */
    private final class Review {
        private final Snapshot snapshot;
        private final Job job;
        private final TrainingRecipe recipe;
        private final Model model;
        private final Version latest;
        private final Lease lease;

        Review(Snapshot snapshot, Job job, Version latest, Lease lease) {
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
            return job.hasMade(result) ? verdictOn(result) : HoldoutVerdict.NONE;
        }

        /** A trial has learned nothing from the model's own versions, so it gets no margin: it must beat the latest and the published one. */
        HoldoutVerdict verdictOnTrial(Optional<Version> own) {
            HoldoutVerdict verdict = verdictOn(latest);
            if (verdict.objection().isPresent()) {
                return verdict;
            }
            Version result = verdict.result().orElseThrow();
            FileRef tonight = result.heldOut().orElseThrow().rows();
            Optional<Version> published =
                    Versions.published(snapshot, model).filter(JobFinisher.this::isTrainedAndWhole);
            for (Version rival :
                    Stream.concat(own.stream(), published.stream()).distinct().toList()) {
                float loss = lossTonight(result, tonight);
                float toBeat = lossTonight(rival, tonight);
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
                result = result.measured(
                        result.smoothedLoss(),
                        result.trend(),
                        Optional.of(new Version.HeldOut(tonight, Optional.of(loss))));
                return judge(result, tonight, loss);
            } catch (FeedException | EncodingException | ModelException e) {
                // The message can quote the source, which not everyone who sees the job may read.
                LOG.warn("Job %d cannot score its held-out rows: %s", job.id(), e.getMessage());
                String reason = Validator.NO_ROWS.equals(e.getMessage()) ? Validator.NO_ROWS : NOT_SCORED;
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
                        flawed(result),
                        "The held-out loss of version %d is NaN or infinite".formatted(result.number()));
            }
            float ofConstant = validator.lossOfBestConstant(model, tonight);
            boolean hasLearned = loss < ofConstant;
            HoldoutVerdict compared = compareWithPublished(hasLearned ? result : flawed(result), tonight);
            return hasLearned || compared.objection().isPresent()
                    ? compared
                    : withheld(flawed(result), noBetterThanAConstant(result, loss, ofConstant));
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
            if (incumbent.isEmpty() || job.terms().unpublished()) {
                return new HoldoutVerdict(Optional.of(result), Optional.empty());
            }
            Version published = incumbent.get();
            if (DamageProbe.whatIsLost(published, store).isPresent()) {
                return withheld(
                        result,
                        "The published version, %d, is lost, so there is nothing to compare with"
                                .formatted(published.number()));
            }
            float loss = lossTonight(result, tonight);
            float publishedLoss = lossTonight(published, tonight);
            float decline = published.standing().declineAfter(publishedLoss, loss);
            return compare(result, loss, published, publishedLoss, "tonight's held-out rows")
                    .or(() -> compareOnEarlierRows(result, published))
                    .or(() -> loss > publishedLoss ? objectionToDecline(result, decline) : Optional.empty())
                    .map(reason -> withheld(result.judged(standing -> standing.withDecline(0)), reason))
                    .orElseGet(() -> new HoldoutVerdict(
                            Optional.of(result.judged(standing -> standing.withDecline(decline))), Optional.empty()));
        }

        /** Tonight's rows may be as corrupt as those that the result was trained on, and would then make it look better. */
        private Optional<String> compareOnEarlierRows(Version result, Version published) {
            TrainingRecipe earlier = Versions.recipeOf(snapshot, model, published);
            Function<Version, Float> onEarlier;
            if (scansAllRows() && earlier.source().hasSameTablesAs(recipe.source())) {
                onEarlier = version -> lossOfAllRows(earlier, version);
            } else {
                FileRef rows = validator.heldOutRows(earlier, published.heldOut(), lease);
                onEarlier = version -> loss(version, rows);
            }
            return compare(
                    result,
                    onEarlier.apply(result),
                    published,
                    onEarlier.apply(published),
                    "the held-out rows kept with the published version");
        }

        private float lossTonight(Version version, FileRef tonight) {
            return scansAllRows() ? lossOfAllRows(recipe, version) : loss(version, tonight);
        }

        /** A published version of another encoding may have another query, and so is compared on the drawn rows. */
        private boolean scansAllRows() {
            return model.options().validation().orElseThrow().scansForEachCheck()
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

        private Optional<String> compare(
                Version result, float loss, Version published, float publishedLoss, String rows) {
            double margin = model.options().publishing().margin();
            if (loss <= publishedLoss * (1 + margin) || (Float.isFinite(loss) && !Float.isFinite(publishedLoss))) {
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
            return validator.lossOfAllHeldOutRows(ofTheRows.withModel(definedFor(version)), version);
        }

        private Model definedFor(Version version) {
            return job.hasMade(version) ? model : Versions.definedFor(snapshot, model, version);
        }
    }
}
