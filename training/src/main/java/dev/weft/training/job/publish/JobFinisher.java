package dev.weft.training.job.publish;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.records.HoldoutVerdict;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.Searches;
import dev.weft.training.model.Model;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.Optional;

/**
 * Records the end of a job, whose result is published only if it can be read. If the model has a holdout, the result must also
 * pass a {@link HoldoutReview}, and otherwise a {@link TrainingReview}. It remembers nothing, so a new leader comes to the same verdict.
 */
public record JobFinisher(ClusterNode cluster, Store store, Validator validator) {
    private static final String OUT_OF_REACH =
            "The job's last version could not be read when the job ended; ALTER MODEL can PUBLISH it later";

    public enum Outcome {
        ENDED,
        /** The catalog changed meanwhile, and the job is still to be ended. */
        OVERTAKEN,
        /** The job's last version lost its files before it was judged. A new attempt must compute it again, or fail. */
        RESULT_LOST,
        /** The latest version of a searched model is lost. It must be computed again, since the best trial has to beat it. */
        RIVAL_LOST
    }

    public Outcome finish(RunId run, Optional<String> error) {
        return finish(run, error, () -> {});
    }

    /**
     * @param judged is called once no more held-out rows are to be scored, so that the job's nodes are free before the next job can begin
     * @throws ClusterException if the cluster is in no state to judge the result, or to commit
     * @throws FencedException if the job has moved on
     */
    public Outcome finish(RunId run, Optional<String> error, Runnable judged) {
        Snapshot snapshot = cluster.catalog().snapshot();
        Job current = Jobs.current(snapshot, run);
        Model model = current.recipe().orElseThrow().model();
        if (error.isPresent() || Versions.latest(snapshot, model).isEmpty()) {
            return commit(Jobs.end(snapshot, run, error, cluster.catalog().now()));
        }
        Optional<Transaction> unmended = endIfUnmended(snapshot, run);
        if (unmended.isPresent()) {
            return commit(unmended.get());
        }
        if (model.options().validation().isEmpty()) {
            // This needs no pin: the record commits only if the model's versions are still those of the snapshot.
            Optional<String> loss = whatIsLostOfResult(snapshot, current);
            if (loss.isPresent() && mayComputeAgain(current)) {
                return Outcome.RESULT_LOST;
            }
            Optional<String> objection =
                    loss.or(() -> new TrainingReview(store, validator, snapshot, current).objection());
            return commit(Jobs.end(
                    Transaction.on(snapshot),
                    run,
                    error,
                    new HoldoutVerdict(Optional.empty(), objection),
                    cluster.catalog().now()));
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
                    : new HoldoutReview(
                                    store,
                                    validator,
                                    pin.snapshot(),
                                    job,
                                    Versions.latest(pin.snapshot(), model).orElseThrow(),
                                    open.lease())
                            .verdict();
            judged.run();
            Snapshot now = cluster.catalog().snapshot();
            if (!Versions.latest(now, model).equals(Versions.latest(pin.snapshot(), model))
                    || !Tags.of(now, model)
                            .published()
                            .equals(Tags.of(pin.snapshot(), model).published())) {
                return Outcome.OVERTAKEN;
            }
            Transaction.Builder transaction = open.lease().guardAndEnd(pin.guard(Transaction.on(now)));
            if (verdict.result().flatMap(Version::origin).isPresent()) {
                new VersionGate(cluster, store).admit(now, verdict.result().orElseThrow());
                transaction.requireUnchangedUnder(Member.PREFIX);
            }
            return commit(
                    Jobs.end(transaction, run, error, verdict, cluster.catalog().now()));
        }
    }

    /**
     * Ends a search. Its best trial is judged before it is committed, so that no fault leaves a trained model to go on from worse weights.
     *
     * @param pin at which the search has no more trials to run
     * @param best the leading trial's best version
     * @param judging false if there is no more time for that. The trial is then committed as withheld
     */
    public Outcome finishSearch(PinnedSnapshot pin, Job search, Version best, boolean judging) {
        Snapshot snapshot = pin.snapshot();
        var run = new RunId(search.id(), search.attempt());
        Optional<String> loss = DamageProbe.whatIsUnreadable(best, store);
        if (loss.isPresent()) {
            return hasTimeLeft(search)
                    ? Outcome.RESULT_LOST
                    : finishUnjudged(run, loss.map("The best trial is lost. "::concat));
        }
        Job job = Searches.decided(search, search.recipe().orElseThrow().model().encoding(store));
        Model model = job.recipe().orElseThrow().model();
        var content = new SharedContent(store);
        Optional<Version> own = Searches.rivalOf(snapshot, search);
        Optional<String> lossOfOwn = own.flatMap(version -> DamageProbe.whatIsUnreadable(version, store));
        if (lossOfOwn.isPresent()) {
            return hasTimeLeft(search)
                    ? Outcome.RIVAL_LOST
                    : finishUnjudged(run, Optional.of(notComputedAgain(lossOfOwn.get(), model)));
        }
        try (OpenLease open = store.openLease("the best trial of model " + model.name())) {
            Version adopted = content.adopted(snapshot, model, best, job.id(), open.lease());
            HoldoutVerdict verdict = judging
                    ? new HoldoutReview(store, validator, snapshot, job, adopted, open.lease()).verdictOnTrial(own)
                    : new HoldoutVerdict(
                            Optional.of(adopted),
                            Optional.of("The search had to end before its best trial was judged"));
            Optional<Version> undoing = own.filter(_ -> Searches.isObjectedTo(snapshot, job, verdict))
                    .map(version -> content.restoredAfter(
                            adopted.number(),
                            snapshot,
                            Versions.definedFor(snapshot, model, version),
                            version,
                            job.id(),
                            open.lease()));
            var gate = new VersionGate(cluster, store);
            gate.admit(snapshot, adopted);
            undoing.ifPresent(version -> gate.admit(snapshot, version));
            Transaction.Builder transaction = open.lease().guardAndEnd(pin.guard(Transaction.on(snapshot)));
            return commit(Searches.end(
                    transaction, job, verdict, undoing, cluster.catalog().now()));
        }
    }

    /** Ends a search that has no trial to commit. */
    public Outcome finishWithoutTrial(RunId run, Optional<String> error, Optional<String> reason) {
        Snapshot snapshot = cluster.catalog().snapshot();
        Optional<Transaction> unmended = error.isPresent() ? Optional.empty() : endIfUnmended(snapshot, run);
        return commit(unmended.orElseGet(() -> Jobs.end(
                Transaction.on(snapshot),
                run,
                error,
                new HoldoutVerdict(Optional.empty(), reason),
                cluster.catalog().now())));
    }

    /** The end of a job that found its model's latest version lost, and may no longer compute it again. */
    private Optional<Transaction> endIfUnmended(Snapshot snapshot, RunId run) {
        Job job = Jobs.current(snapshot, run);
        Model model = job.recipe().orElseThrow().model();
        return Versions.latest(snapshot, model)
                .filter(latest -> !job.hasMade(latest) && !mayComputeAgain(job) && !job.trainsTrial())
                .flatMap(latest -> DamageProbe.whatIsKnownLost(latest, store))
                .map(loss -> notComputedAgain(loss, model))
                .map(reason -> Jobs.end(
                        Transaction.on(snapshot),
                        run,
                        Optional.of(reason).filter(_ -> !job.stopping()),
                        new HoldoutVerdict(Optional.empty(), Optional.of(reason)),
                        cluster.catalog().now()));
    }

    private static String notComputedAgain(String loss, Model model) {
        return "%s, and the job had to end before that was computed again; TRAIN MODEL %s TO VERSION 0 does that"
                .formatted(loss, model.name());
    }

    private Optional<String> whatIsLostOfResult(Snapshot snapshot, Job job) {
        return Versions.latest(snapshot, job.recipe().orElseThrow().model())
                .filter(job::hasMade)
                .flatMap(last -> DamageProbe.whatIsLost(last, store));
    }

    /** Unlike a job, a search may be done long before its time is up. */
    private boolean hasTimeLeft(Job search) {
        return !search.stopping()
                && search.terms().deadline().stream().allMatch(cluster.catalog().now()::isBefore);
    }

    /** A job that was stopped, or whose time is up, must not compute any more. */
    private static boolean mayComputeAgain(Job job) {
        return !job.stopping() && job.terms().deadline().isEmpty();
    }

    /** Ends the job where it is, without publishing it, for when there is no more time to wait for {@link #finish}. */
    public Outcome finishUnjudged(RunId run, Optional<String> error) {
        Snapshot snapshot = cluster.catalog().snapshot();
        Job job = Jobs.current(snapshot, run);
        Model model = job.recipe().orElseThrow().model();
        Optional<String> objection = Versions.latest(snapshot, model)
                .filter(job::hasMade)
                .map(_ -> model.options().validation().isPresent() ? HoldoutReview.NOT_SCORED : OUT_OF_REACH);
        return commit(Jobs.end(
                Transaction.on(snapshot),
                run,
                error,
                new HoldoutVerdict(Optional.empty(), objection),
                cluster.catalog().now()));
    }

    private Outcome commit(Transaction transaction) {
        return cluster.catalog().commit(transaction).committed() ? Outcome.ENDED : Outcome.OVERTAKEN;
    }
}
