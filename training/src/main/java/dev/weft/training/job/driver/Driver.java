package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Peer;
import dev.weft.language.ProgramException;
import dev.weft.planner.Plan;
import dev.weft.store.Store;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.job.control.DriverCommand;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.control.JobGoal;
import dev.weft.training.job.control.JobStateMachine;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.control.OpenedAttempt;
import dev.weft.training.job.layout.AttemptLayout;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.layout.IterationTime;
import dev.weft.training.job.layout.LayoutController;
import dev.weft.training.job.layout.NodeAssignment;
import dev.weft.training.job.layout.NodeProfile;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.publish.JobFinisher;
import dev.weft.training.job.records.FencedException;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import io.airlift.log.Logger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Drives one job. Events are handled one at a time under this object's lock, and nothing blocks there: each command that
 * needs the network runs on a thread of its own, and comes back as an event.
 */
final class Driver implements AutoCloseable {
    private static final Logger LOG = Logger.get(Driver.class);
    private static final Duration COMMIT_OVERDUE = Duration.ofSeconds(90);

    /** For how long a result that cannot be judged is tried again, before the job ends without publishing it. */
    private static final Duration JUDGING_PATIENCE = Duration.ofMinutes(10);

    private static final Duration JUDGING_PATIENCE_IF_STOPPED = Duration.ofSeconds(5);

    /** The parts with which the driver carries out one attempt. */
    private record RunningAttempt(
            RunId run,
            ResumePoint resumePoint,
            AttemptLayout attemptLayout,
            VersionLeases leases,
            GrantSender grantSender,
            VersionCommitter committer) {}

    private final ClusterNode cluster;
    private final Store store;
    private final Validator validator;
    private final LayoutController layoutController;
    private final Job job;
    private final JobFeeds jobFeeds;

    private final JobGoal goal;
    private final JobStateMachine jobStateMachine;
    private final ActivityWatch activityWatch;
    /**
     * The threads that run commands. On a virtual one, planning would keep a small gateway's only carrier thread, and
     * with it the heartbeats, for seconds.
     */
    private final ExecutorService background = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("job-driver").factory());

    private volatile Optional<AttemptLayout> latest = Optional.empty();
    private RunningAttempt running;
    private volatile long attempt;
    private volatile boolean sampledEarly;
    private volatile boolean stopRequested;
    private volatile Optional<String> endingSetback = Optional.empty();
    private volatile long endingSetbackAt;
    private volatile boolean closed;

    Driver(ClusterNode cluster, Store store, Feeds feeds, Validator validator, ClusterPlanner clusterPlanner, Job job) {
        this.validator = validator;
        this.cluster = cluster;
        this.store = store;

        this.job = job;
        this.layoutController = new LayoutController(cluster, clusterPlanner, job);
        this.attempt = job.attempt();
        this.jobFeeds = new JobFeeds(cluster.membership(), feeds, store);
        // The wall clock is consulted this once, so its later jumps do not matter.
        long deadline = job.terms()
                .deadline()
                .map(at -> now() + Duration.between(Instant.now(), at).toMillis())
                .orElse(JobGoal.NONE);
        this.goal = new JobGoal(
                job.terms().target().orElse(JobGoal.NONE),
                deadline,
                job.terms().commitEvery(),
                job.recipe()
                        .flatMap(recipe -> recipe.model().options().validation())
                        .map(checks -> (long) checks.every())
                        .orElse(JobGoal.NONE));
        this.jobStateMachine = new JobStateMachine(goal, job.attempt() > 0);
        this.activityWatch = new ActivityWatch(cluster.clock());
        noteEarlierStall();
    }

    /**
     * Tells the state machine if earlier drivers committed nothing for long. A job that chooses its own commits makes
     * one at least every minute. The wall clock affects only what is shown.
     */
    private void noteEarlierStall() {
        Instant lastProgress = job.recipe()
                .flatMap(recipe -> Versions.latest(cluster.catalog().latest(), recipe.model()))
                .map(Version::committedAt)
                .filter(job.terms().startedAt()::isBefore)
                .orElse(job.terms().startedAt());
        boolean overdue = lastProgress.plus(COMMIT_OVERDUE).isBefore(Instant.now());
        if (job.attempt() > 1 && job.terms().commitEvery() == 0 && overdue) {
            jobStateMachine.inheritStall(
                    "nothing has been committed since %s, and the leader has changed".formatted(lastProgress));
        }
    }

    synchronized void handle(DriverEvent event) {
        stopRequested |= event instanceof DriverEvent.StopRequested;
        if (!closed) {
            jobStateMachine.handle(event, now()).forEach(this::carryOut);
        }
    }

    /** Takes a node's report, and returns whether its attempt goes on. */
    synchronized boolean hear(ProgressReport report) {
        if (running != null && running.run.equals(report.run())) {
            running.attemptLayout.hear(report);
        }
        handle(new DriverEvent.Reported(report));
        return running != null && running.run.equals(report.run());
    }

    JobStatus status() {
        return activityWatch.amend(statusOfAttempts());
    }

    /**
     * Looks whether sampling or scoring has come to a standstill. This asks the SQL engine, and so runs outside this
     * object's lock.
     */
    void watchActivity() {
        activityWatch.observe(statusOfAttempts());
    }

    /** A large model is judged for minutes, so a setback is not shown once the next try has been going for a while. */
    private synchronized JobStatus statusOfAttempts() {
        return endingSetback
                .filter(_ -> now() - endingSetbackAt < ActivityWatch.STANDSTILL_MAX.toMillis())
                .map(JobStatus::stalled)
                .orElseGet(() -> jobStateMachine.status(now()));
    }

    List<NodeProfile> profiles() {
        return latest.map(AttemptLayout::profiles).orElse(List.of());
    }

    List<IterationTime> iterationTimes() {
        return latest.map(AttemptLayout::iterationTimes).orElse(List.of());
    }

    SamplingTally sampled() {
        return jobFeeds.tally();
    }

    private void carryOut(DriverCommand command) {
        RunningAttempt current = running;
        switch (command) {
            case DriverCommand.Open open -> ask(() -> openAttempt(open), DriverEvent.NotOpened::new);
            case DriverCommand.SendGrant sendGrant -> current.grantSender.sendGrant(sendGrant.grant());
            case DriverCommand.Sample sample ->
                ask(() -> sample(current, sample), reason -> new DriverEvent.NotFed(sample.attempt(), reason));
            case DriverCommand.Commit commit ->
                ask(() -> commit(current, commit), reason -> new DriverEvent.NotCommitted(commit.attempt(), reason));
            case DriverCommand.ReleaseSpools(long before) ->
                background.execute(() -> jobFeeds.forEachFeed(feed -> feed.releaseBefore(before)));
            case DriverCommand.DiscardSpools(var spools) ->
                background.execute(() -> jobFeeds.forEachFeed(feed -> spools.forEach(feed::discard)));
            case DriverCommand.Reconsider reconsider -> background.execute(() -> reconsider(current, reconsider));
            case DriverCommand.Close(var _, var reason) -> {
                LOG.info("Job %d closes attempt %d: %s", job.id(), attempt, reason);
                closeAttempt();
            }
            case DriverCommand.End(var error) -> background.execute(() -> end(error));
        }
    }

    private void ask(Supplier<DriverEvent> call, Function<String, DriverEvent> setback) {
        background.execute(() -> handle(outcomeOf(call, setback)));
    }

    /** Runs a command, and sorts its failures into those that the cluster may get over and those that it never will. */
    private DriverEvent outcomeOf(Supplier<DriverEvent> call, Function<String, DriverEvent> setback) {
        try {
            return activityWatch.during(call);
        } catch (ModelException | FeedException | EncodingException | ProgramException e) {
            return new DriverEvent.FailedForGood(e.getMessage());
        } catch (ClusterException | FencedException e) {
            return setback.apply(e.getMessage());
        } catch (RuntimeException e) {
            if (!closed) {
                LOG.warn(e, "Job %d met an unexpected failure", job.id());
            }
            return setback.apply(e.getMessage() == null ? e.toString() : e.getMessage());
        }
    }

    /**
     * Opens and lays out an attempt. All that may refuse comes before the transaction, so that a stalled job does not
     * fill the log with attempts.
     */
    private DriverEvent openAttempt(DriverCommand.Open open) {
        Snapshot snapshot = cluster.catalog().snapshot();
        Job recorded = Jobs.find(snapshot, job.id())
                .filter(Job::isActive)
                .orElseThrow(() -> new ClusterException("The job has ended"));
        cluster.membership().probeMajority(snapshot);
        ResumePoint resumePoint =
                ResumePoint.find(cluster.catalog(), snapshot, recorded.recipe().orElseThrow(), store);
        Optional<HoldoutTrend> trend = resumePoint.trend(snapshot);
        if (trend.filter(HoldoutTrend::stopped).isPresent()) {
            return new DriverEvent.Converged();
        }
        Model model = resumePoint.recipe().model();
        sampleWhilePlanning(resumePoint, model);
        AttemptLayout attemptLayout = layoutController.assign(
                model, resumePoint.from().map(Version::number).orElse(-1L), open.trusted(), open.suspects(), latest);
        NodeAssignment nodeAssignment = attemptLayout.assignment();
        RunId run = new RunId(job.id(), recorded.nextAttempt(snapshot));
        VersionCommitter committer = new VersionCommitter(cluster, store, validator, run, resumePoint, trend);
        if (!cluster.catalog().commit(Jobs.openNextAttempt(snapshot, recorded)).committed()) {
            throw new ClusterException("The job's record changed while an attempt was being opened");
        }

        var self = new Peer.Named(cluster.self().id(), cluster.self().address());
        AttemptAssignment assignment = new AttemptAssignment(
                run, self, model, nodeAssignment.plan().layout(), nodeAssignment.seats(), resumePoint.from());
        VersionLeases leases = new VersionLeases(store, cluster.clock(), "TRAIN MODEL " + model.name());
        GrantSender grantSender =
                new GrantSender(cluster, assignment, leases, this::handle, from -> newShares(run, attemptLayout, from));
        synchronized (this) {
            attempt = run.attempt();
            running = new RunningAttempt(run, resumePoint, attemptLayout, leases, grantSender, committer);
            latest = Optional.of(attemptLayout);
        }
        LOG.info(
                "Job %d of model '%s' opens attempt %d from version %d, as a %s layout; nodes: %d",
                job.id(),
                job.terms().model(),
                run.attempt(),
                assignment.fromVersion(),
                assignment.layout().strategy(),
                nodeAssignment.workers().size());
        return new DriverEvent.Opened(new OpenedAttempt(
                run.attempt(),
                assignment.fromVersion(),
                resumePoint
                        .restoring()
                        .map(Version::number)
                        .map(OptionalLong::of)
                        .orElse(OptionalLong.empty()),
                nodeAssignment.workers(),
                nodeAssignment.stateBytesPerNode(),
                nodeAssignment.iterationMillis(),
                assignment.layout().slack(),
                model.program().step(model.program().steadyFrom()).result().isPresent()));
    }

    /**
     * Starts to sample the source while the job is planned, since the nodes would otherwise stand idle. The attempt's
     * own request then finds the spool, or waits for it. This is skipped for a job that has a time to run, on nodes
     * that were not measured, since only its plan can tell how much to sample.
     */
    private void sampleWhilePlanning(ResumePoint resumePoint, Model model) {
        OptionalDouble millis = layoutController.shortestIterationMillis(model);
        long from = resumePoint.from().map(Version::number).orElse(0L) + 1;
        boolean extentUnknown = millis.isEmpty() && goal.deadline() != JobGoal.NONE;
        if (extentUnknown || sampledEarly || resumePoint.restoring().isPresent() || from > goal.version()) {
            return;
        }
        sampledEarly = true;
        long until = goal.lastReachable(from, millis.orElse(0), now());
        background.execute(() -> {
            try {
                activityWatch.during(() -> jobFeeds.spool(resumePoint.recipe(), from, until));
            } catch (RuntimeException _) {
                // The attempt's own request will meet the same failure, and report it.
            }
        });
    }

    private DriverEvent sample(RunningAttempt current, DriverCommand.Sample sample) {
        return new DriverEvent.Fed(
                sample.attempt(), jobFeeds.spool(current.resumePoint.recipe(), sample.from(), sample.until()));
    }

    private DriverEvent commit(RunningAttempt current, DriverCommand.Commit commit) {
        current.committer.commit(commit, current.leases.of(commit.version()));
        current.leases.release(commit.version());
        if (current.committer.hasConverged()) {
            LOG.info(
                    "Job %d stops early at version %d: the held-out loss no longer improves",
                    job.id(), commit.version());
            return new DriverEvent.Converged();
        }
        return new DriverEvent.Committed(commit.attempt(), commit.version());
    }

    private void reconsider(RunningAttempt current, DriverCommand.Reconsider reconsider) {
        layoutController
                .reconsider(current.attemptLayout, reconsider.trusted(), secondsLeft(), now())
                .ifPresent(reassign -> reassign(current.run, reassign));
    }

    private Optional<Plan> newShares(RunId run, AttemptLayout attemptLayout, long from) {
        long started = now();
        return layoutController.review(attemptLayout, secondsLeft(), started).flatMap(advice -> switch (advice) {
            case LayoutController.Shift(var plan, var reason) -> {
                LOG.info(
                        "Job %d shifts its shares from iteration %d: %s; planned in %d ms",
                        job.id(), from, reason, now() - started);
                yield Optional.of(plan);
            }
            case LayoutController.Reassign reassign -> {
                reassign(run, reassign);
                yield Optional.empty();
            }
        });
    }

    private void reassign(RunId run, LayoutController.Reassign reassign) {
        handle(new DriverEvent.LayoutOutdated(run.attempt(), reassign.reason()));
    }

    private double secondsLeft() {
        return status().millisLeft().orElse(Long.MAX_VALUE) / 1e3;
    }

    private void end(Optional<String> error) {
        error.ifPresentOrElse(
                reason -> LOG.warn(
                        "Job %d of model '%s' fails: %s", job.id(), job.terms().model(), reason),
                () -> LOG.info(
                        "Job %d of model '%s' ends", job.id(), job.terms().model()));
        latest.ifPresent(layoutController::calibrate);
        try {
            recordEnd(error);
        } catch (FencedException | InterruptedException _) {
            // The job has ended or moved on. If it is still to be driven from here, a new driver will do it.
        }
        close();
    }

    private void recordEnd(Optional<String> error) throws InterruptedException {
        JobFinisher finisher = new JobFinisher(cluster, store, validator);
        RunId run = new RunId(job.id(), attempt);
        long failingSince = Long.MAX_VALUE;
        while (!closed) {
            Duration patience = stopRequested ? JUDGING_PATIENCE_IF_STOPPED : JUDGING_PATIENCE;
            try {
                JobFinisher.Outcome outcome = now() - patience.toMillis() > failingSince
                        ? finisher.finishUnjudged(run, error)
                        : activityWatch.during(() -> finisher.finish(run, error));
                if (outcome != JobFinisher.Outcome.OVERTAKEN) {
                    // If the job is still active, it gets a new driver once this one is closed.
                    return;
                }
            } catch (FencedException e) {
                throw e;
            } catch (RuntimeException e) {
                Optional<String> setback = Optional.of("Cannot end the job yet: " + e.getMessage());
                if (!closed && !setback.equals(endingSetback)) {
                    LOG.warn("Job %d cannot end yet: %s", job.id(), e);
                }
                endingSetbackAt = now();
                endingSetback = setback;
                // Time without a catalog does not count: the job could not have ended in it either way.
                failingSince = e instanceof CatalogUnavailable ? Long.MAX_VALUE : Math.min(failingSince, now());
            }
            cluster.clock().sleep(JobCalls.RETRY_DELAY);
        }
    }

    private void closeAttempt() {
        if (running != null) {
            running.grantSender.close();
            running.leases.close();
            running = null;
        }
    }

    private long now() {
        return cluster.clock().nanos() / 1_000_000;
    }

    boolean isClosed() {
        return closed;
    }

    /** Stops driving, and leaves the job in the catalog for another driver to take over. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            closeAttempt();
            background.shutdownNow();
            Thread.startVirtualThread(jobFeeds::close);
        }
    }
}
