package dev.weft.training.job.search;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Interrupts;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.training.input.Feed;
import dev.weft.training.input.Feeds;
import dev.weft.training.job.control.Diagnosis;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.publish.JobFinisher;
import dev.weft.training.job.records.FencedException;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.JobDrawings;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.Search;
import dev.weft.training.job.records.Searches;
import dev.weft.training.job.records.Trial;
import dev.weft.training.model.Model;
import dev.weft.training.model.ValidationOptions;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.Version;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Takes one search from its start to its end, on a thread of the leading gateway. It remembers nothing but the spools: each step
 * follows from the catalog, so another gateway can take over at any moment.
 */
public final class SearchDriver implements AutoCloseable {
    private static final Logger LOG = Logger.get(SearchDriver.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    /** As in any job, the first scans may overrun the time by this much. */
    private static final Duration OVERRUN_MAX = Duration.ofSeconds(20);

    /** Unless the model has a patience of its own, a trial has finished when so many checks in a row have not improved on its best. */
    private static final long PATIENCE = 6;

    /** A small source is checked after each pass, since a few can overfit it, but not more often than this. */
    private static final long ITERATIONS_BETWEEN_CHECKS_MIN = 10;

    /** More than there can be rounds. The end of any of them may be a trial's best version. */
    private static final long JOBS_KEPT = 8;

    private final ClusterNode cluster;
    private final Store store;
    private final Validator validator;
    private final ClusterPlanner planner;
    private final RunId run;
    private final SharedInputs inputs;
    private final SearchCurfew curfew;
    private final BackgroundLoop loop;
    private volatile Optional<String> trouble = Optional.empty();
    private volatile boolean closed;
    private int failures;
    private boolean judging = true;
    private boolean hasBegunJudging;

    public SearchDriver(
            ClusterNode cluster, Store store, Feeds feeds, Validator validator, ClusterPlanner planner, Job job) {
        this.cluster = cluster;
        this.store = store;
        this.planner = planner;
        this.run = new RunId(job.id(), job.attempt());
        var drawings = new JobDrawings(cluster.catalog(), job);
        this.validator = new SharedInputs.SharedRows(
                validator.keepingIn(drawings),
                () -> recorded().flatMap(Job::search).flatMap(Search::heldOut));
        this.inputs = new SharedInputs(job, store, spec -> feeds.open(spec, drawings), planner);
        this.curfew = new SearchCurfew(
                cluster.clock(),
                job.terms()
                        .deadline()
                        .map(end -> Duration.between(cluster.catalog().now(), end)),
                this::isStopping);
        this.loop = BackgroundLoop.start("job-search", () -> trouble.isPresent() ? RETRY_PAUSE : TICK, this::advance);
    }

    /** The feed for one of the trials' jobs. */
    public Feed feedOf(FeedSpec trial) {
        return inputs.feedOf(trial);
    }

    /** The validator for the trials' jobs. */
    public Validator validator() {
        return validator;
    }

    /** How the search is doing. It is as far as its furthest trial, and stalled if all that run are. */
    public JobStatus status(Map<Long, JobStatus> ofJobs) {
        Optional<Job> job = recorded();
        if (trouble.isPresent() || job.isEmpty()) {
            return trouble.map(JobStatus::stalled).orElse(JobStatus.busy("ending"));
        }
        Optional<JobStatus> ending = curfew.status();
        if (ending.isPresent()) {
            return ending.get();
        }
        List<JobStatus> trials = new ArrayList<>();
        long rows = 0;
        for (Job trial : Searches.jobsOf(cluster.catalog().latest(), job.get())) {
            JobStatus status = ofJobs.getOrDefault(trial.id(), JobStatus.busy("starting"));
            trials.add(status);
            rows = Math.max(
                    rows,
                    status.iteration().orElse(trial.terms().startVersion())
                            * trial.terms().batchSize());
        }
        Job.Terms terms = job.get().terms();
        List<String> stalls = trials.stream()
                .flatMap(status -> status.stalledBecause().stream())
                .toList();
        return new JobStatus(
                OptionalLong.of(Math.max(0, terms.startVersion()) + rows / terms.batchSize()),
                OptionalDouble.empty(),
                OptionalDouble.empty(),
                terms.deadline().stream()
                        .mapToLong(end -> Math.max(
                                0,
                                Duration.between(cluster.catalog().now(), end).toMillis()))
                        .findFirst(),
                Math.min(
                        planner.workers().size(),
                        trials.stream().mapToInt(JobStatus::nodes).sum()),
                Optional.of(
                        job.get().search().flatMap(Search::heldOut).isPresent() ? "searching" : "sampling the source"),
                stalls.stream().findFirst().filter(_ -> stalls.size() == trials.size()));
    }

    private Optional<Job> recorded() {
        return Jobs.find(cluster.catalog().latest(), run.job()).filter(Job::isActive);
    }

    private boolean isStopping() {
        return recorded().filter(Job::stopping).isPresent();
    }

    private void advance() {
        boolean allWereUp = cluster.membership().areAllAlive();
        try {
            boolean more = true;
            while (more && !closed) {
                more = step();
                trouble = Optional.empty();
                failures = 0;
                curfew.forgetFailures();
            }
        } catch (FencedException _) {
            // The search has ended.
        } catch (RuntimeException | StackOverflowError e) {
            if (!closed) {
                setBack(e, allWereUp && cluster.membership().areAllAlive());
            }
        }
    }

    /** A fault of the cluster is waited out, unless the search must end. Before it fails, it tries to keep its best trial unjudged. */
    private void setBack(Throwable failure, boolean allAreUp) {
        Diagnosis diagnosis = Diagnosis.of(failure);
        if (!trouble.equals(Optional.of(diagnosis.reason()))) {
            LOG.info("Job %d has a setback: %s", run.job(), diagnosis.reason());
        }
        trouble = Optional.of(diagnosis.reason());
        if (failure instanceof CatalogUnavailable) {
            // Time without a catalog does not count: the search could not have ended in it either way.
            curfew.forgetFailures();
            return;
        }
        boolean overdue = curfew.failed();
        boolean hopeless = switch (diagnosis.outlook()) {
            case FINAL -> true;
            case LOST -> ++failures >= Diagnosis.RECURRENCES_MAX;
            case SUSPECT -> allAreUp && ++failures >= Diagnosis.RECURRENCES_MAX;
            case PASSING -> false;
        };
        if (judging && (overdue || (hopeless && hasBegunJudging))) {
            judging = false;
            failures = 0;
        } else if (overdue && diagnosis.outlook() == Diagnosis.Outlook.PASSING) {
            finisher().finishWithoutTrial(run, Optional.empty(), Optional.of(cutShortBy(diagnosis.reason())));
        } else if (overdue || hopeless) {
            finisher().finishUnjudged(run, trouble);
        }
    }

    /** Like any stalled job, the search ends at the model's last version. Its record keeps all that it takes to compute a trial again. */
    private String cutShortBy(String fault) {
        String leader = recorded()
                .flatMap(Job::search)
                .flatMap(Search::leader)
                .map(best ->
                        ". Trial %d was the best; a new model with the options of SHOW CREATE MODEL, and the trial's from system.trials in their place, trained TO VERSION %d on the same rows, gets its weights"
                                .formatted(
                                        best.number(), best.best().orElseThrow().version()))
                .orElse("");
        // The fault's advice, to try again, no longer holds.
        return "The search had to end while nothing could be committed (%s)%s"
                .formatted(fault.replaceFirst("; [^;]*(retried|try again)[^;]*$", ""), leader);
    }

    /** Returns whether there may be more to do at once. */
    private boolean step() {
        Snapshot snapshot = cluster.catalog().latest();
        Job job = Jobs.current(snapshot, run);
        Search search = job.search().orElseThrow();
        if (search.heldOut().isEmpty()) {
            scan(job);
            return false;
        }
        if (search.entrants() == 0
                && !job.stopping()
                && Searches.jobsOf(snapshot, job).isEmpty()
                && Searches.rivalOf(snapshot, job)
                        .flatMap(rival -> DamageProbe.whatIsKnownLost(rival, store))
                        .isPresent()) {
            // At its end, a timed search would have no time for this.
            return cluster.catalog()
                    .commit(Searches.replayRival(
                            snapshot, job, cluster.catalog().now()))
                    .committed();
        }
        Optional<Transaction> next = Searches.next(
                snapshot,
                job,
                () -> job.recipe().orElseThrow().model().encoding(store),
                cluster.catalog().now(),
                trial -> prepared(job, trial));
        if (next.isPresent()) {
            return cluster.catalog().commit(next.get()).committed();
        }
        if (Searches.jobsOf(snapshot, job).isEmpty()) {
            conclude(job);
        } else {
            inputs.releaseBefore(Searches.rowsOfSlowest(snapshot, job) + 1);
        }
        return false;
    }

    /** Samples the source, which also draws the held-out rows. A search that is over before that has no trials. */
    private void scan(Job job) {
        BooleanSupplier over = () -> isStopping()
                || job.terms()
                        .deadline()
                        .filter(end ->
                                end.plus(OVERRUN_MAX).isBefore(cluster.catalog().now()))
                        .isPresent();
        Runnable requireWanted = () -> {
            if (over.getAsBoolean()) {
                throw new CancellationException("The search is over");
            }
        };
        try (OpenLease open =
                store.openLease("the search of model " + job.terms().model())) {
            requireWanted.run();
            var drawn = new CompletableFuture<FileRef>();
            Runnable draw = () -> {
                inputs.sample();
                drawn.complete(validator.heldOutRows(job.recipe().orElseThrow(), Optional.empty(), open.lease()));
            };
            FanOut.run(List.of(draw), Runnable::run, requireWanted);
            cluster.catalog()
                    .update(snapshot -> open.lease()
                            .guardAndEnd(Searches.noteHeldOut(snapshot, Jobs.current(snapshot, run), drawn.join()))
                            .build());
        } catch (CancellationException e) {
            if (closed || !over.getAsBoolean()) {
                throw e;
            }
            finisher().finishWithoutTrial(run, Optional.empty(), Optional.of("The search ended before it was judged"));
        }
    }

    /** Gives a trial its rules for checks, which change none of its bits. All trials are checked after about the same rows. */
    private Model prepared(Job job, Model trial) {
        ValidationOptions checks = trial.options().validation().orElseThrow();
        long batchSize = trial.options().batchSize();
        long usual = Math.ceilDiv((long) checks.every() * job.terms().batchSize(), batchSize);
        long pass = Math.clamp(trial.inputs().rows() / batchSize, ITERATIONS_BETWEEN_CHECKS_MIN, Integer.MAX_VALUE);
        Model model = trial.withDefinition(trial.definition()
                .altered(Map.of(
                        "validate_every",
                        Math.min(usual, pass),
                        "holdout_rows",
                        (long) checks.rowsToDraw(job.terms().batchSize()),
                        "patience",
                        checks.patience() > 0 ? checks.patience() : PATIENCE,
                        "restore_best",
                        false,
                        "min_delta",
                        0.0,
                        "keep_versions",
                        2L,
                        "keep_jobs",
                        JOBS_KEPT)));
        model.requireRoomForProgram();
        try {
            planner.checkTrainable(model, job.terms().nodes());
        } catch (ClusterException e) {
            // A timed search cannot wait with all its trials. This one stalls by itself, until its turn is over.
            if (job.terms().deadline().isEmpty()) {
                throw e;
            }
        }
        return model;
    }

    /** Commits the best trial, or ends a search that has none. */
    private void conclude(Job job) {
        Search search = job.search().orElseThrow();
        try (PinnedSnapshot pin = store.pin()) {
            Snapshot snapshot = pin.snapshot();
            if (!Jobs.current(snapshot, run).equals(job)
                    || !Searches.jobsOf(snapshot, job).isEmpty()) {
                return;
            }
            if (search.leader().isPresent()) {
                commit(pin, job, search.leader().get());
            } else {
                Optional<String> error = search.trials().stream()
                        .flatMap(trial -> trial.error().stream())
                        .findFirst()
                        .map(reason -> "No trial gave a result. " + reason);
                finisher().finishWithoutTrial(run, error, Optional.empty());
            }
        }
    }

    private void commit(PinnedSnapshot pin, Job job, Trial best) {
        Snapshot snapshot = pin.snapshot();
        long number = best.best().orElseThrow().version();
        Optional<Version> kept = Searches.versionsOf(snapshot, job, best).stream()
                .filter(version -> version.number() == number)
                .findFirst();
        if (kept.isEmpty()) {
            String loss =
                    "The best trial is lost. Version %d of trial %d lost every copy of a file, and was not computed again: %s"
                            .formatted(number, best.number(), best.error().orElse("the search had to end"));
            finisher().finishUnjudged(run, Optional.of(loss));
            return;
        }
        hasBegunJudging = true;
        Optional<JobFinisher.Outcome> judged =
                judging ? curfew.judge(() -> finisher().finishSearch(pin, job, kept.get(), true)) : Optional.empty();
        judging = judged.isPresent();
        switch (judged.orElseGet(() -> finisher().finishSearch(pin, job, kept.get(), false))) {
            case RESULT_LOST -> cluster.catalog().commit(Searches.repeatLeader(snapshot, job));
            case RIVAL_LOST ->
                cluster.catalog()
                        .commit(Searches.replayRival(
                                snapshot, job, cluster.catalog().now()));
            case ENDED, OVERTAKEN -> {}
        }
    }

    private JobFinisher finisher() {
        return new JobFinisher(cluster, store, validator);
    }

    /** Stops driving, and leaves the search in the catalog for another gateway to take over. */
    @Override
    public void close() {
        closed = true;
        Interrupts.sendWithoutWaitingForDisks(loop::close);
        Thread.startVirtualThread(inputs::close);
    }
}
