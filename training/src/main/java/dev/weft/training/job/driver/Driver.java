package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Peer;
import dev.weft.planner.Plan;
import dev.weft.store.Store;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.job.control.Diagnosis;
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
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.publish.JobFinisher;
import dev.weft.training.job.records.FencedException;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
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
import java.util.concurrent.CancellationException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Drives one job. Events are handled one at a time under this object's lock, and nothing blocks there: each command that
 * needs the network runs on a thread of its own, and comes back as an event.
 */
final class Driver implements AutoCloseable {
    private static final Logger LOG = Logger.get(Driver.class);
    private static final Duration COMMIT_OVERDUE = Duration.ofSeconds(90);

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
    private final Attendance attendance;
    private final Errands sampling = new Errands();

    /** All other commands that are under way. They are cancelled, and replaced, by each try to end the job. */
    private Errands errands = new Errands();

    private volatile Optional<AttemptLayout> latest = Optional.empty();
    private RunningAttempt running;
    private volatile long attempt;
    private volatile boolean sampledEarly;
    private boolean ending;
    private volatile String lastLogged = "";
    private volatile boolean closed;

    Driver(ClusterNode cluster, Store store, Feeds feeds, Validator validator, ClusterPlanner clusterPlanner, Job job) {
        this.validator = validator;
        this.cluster = cluster;
        this.store = store;

        this.job = job;
        this.layoutController = new LayoutController(cluster, clusterPlanner, job);
        this.attempt = job.attempt();
        this.jobFeeds = new JobFeeds(feeds, store);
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
        this.attendance = new Attendance(cluster.membership(), cluster.clock());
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
        if (closed) {
            return;
        }
        try {
            jobStateMachine.handle(event, now()).forEach(this::carryOut);
        } catch (RuntimeException | Error e) {
            // The state machine may be half way through the event, so a new driver must start from the catalog.
            close();
            throw e;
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
        JobStatus before = statusOfAttempts();
        DriverEvent watched = activityWatch.observe(before);
        synchronized (this) {
            if (statusOfAttempts().activity().equals(before.activity())) {
                handle(watched);
            }
        }
    }

    private synchronized JobStatus statusOfAttempts() {
        return jobStateMachine.status(now());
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
        Errands group = errands;
        switch (command) {
            case DriverCommand.Open open ->
                ask(group, () -> openAttempt(open, group), failure -> new DriverEvent.NotOpened(reasonOf(failure)));
            case DriverCommand.SendGrant sendGrant -> current.grantSender.sendGrant(sendGrant.grant());
            case DriverCommand.Sample sample ->
                ask(
                        sampling,
                        () -> sample(current, sample),
                        failure -> new DriverEvent.NotFed(sample.attempt(), reasonOf(failure)));
            case DriverCommand.Commit commit ->
                ask(
                        group,
                        () -> commit(current, commit),
                        failure -> new DriverEvent.NotCommitted(commit.attempt(), reasonOf(failure)));
            case DriverCommand.WriteLosses write ->
                ask(
                        group,
                        () -> writeLosses(current, write),
                        failure -> new DriverEvent.NotCommitted(write.attempt(), reasonOf(failure)));
            case DriverCommand.ReleaseSpools(long before) ->
                group.start(() -> jobFeeds.forEachFeed(feed -> feed.releaseBefore(before)));
            case DriverCommand.DiscardSpools(var spools) ->
                group.start(() -> jobFeeds.forEachFeed(feed -> spools.forEach(feed::discard)));
            case DriverCommand.Reconsider reconsider -> group.start(() -> reconsider(current, reconsider));
            case DriverCommand.Close(var _, var reason) -> {
                LOG.info("Job %d closes attempt %d: %s", job.id(), attempt, reason);
                closeAttempt();
            }
            case DriverCommand.Doubt(var node) -> cluster.membership().doubt(node);
            case DriverCommand.CancelSampling _ -> sampling.cancel();
            case DriverCommand.End(var error) -> end(error, (finisher, run) -> finisher.finish(run, error));
            case DriverCommand.EndUnjudged(var error) ->
                end(error, (finisher, run) -> finisher.finishUnjudged(run, error));
        }
    }

    /** Runs a command, and answers it whatever happens, unless it has been cancelled. */
    private void ask(Errands group, Supplier<DriverEvent> call, Function<Throwable, DriverEvent> setback) {
        group.start(() -> {
            Predicate<Throwable> counts = attendance.beforeWork();
            try {
                answer(group, activityWatch.during(call));
            } catch (RuntimeException | StackOverflowError e) {
                answer(group, eventFor(e, setback.apply(e), counts, group));
            } catch (Error e) {
                // The thread's handler then logs the error, and ends the node if it was for lack of memory.
                answer(group, eventFor(e, setback.apply(e), counts, group));
                throw e;
            }
        });
    }

    private synchronized void answer(Errands group, DriverEvent event) {
        if (!group.isCancelled()) {
            handle(event);
        }
    }

    private DriverEvent eventFor(Throwable failure, DriverEvent setback, Predicate<Throwable> counts, Errands group) {
        Diagnosis diagnosis = Diagnosis.of(failure);
        if (!group.isCancelled()) {
            log(diagnosis, failure);
        }
        DriverEvent suspect = new DriverEvent.Suspect(setback, diagnosis.reason());
        DriverEvent fatal = new DriverEvent.FailedForGood(diagnosis.reason());
        return switch (diagnosis.outlook()) {
            case PASSING -> setback;
            case SUSPECT -> counts.test(failure) ? suspect : setback;
            // Sampling reads only the source and the encoding. Other commands also read files that a new attempt makes
            // again.
            case LOST -> setback instanceof DriverEvent.NotFed ? fatal : suspect;
            case FINAL -> setback instanceof DriverEvent.NotEnded ? suspect : fatal;
        };
    }

    /** Logs a failure, unless it is the same as the last. */
    private void log(Diagnosis diagnosis, Throwable failure) {
        if (!diagnosis.reason().equals(lastLogged)) {
            lastLogged = diagnosis.reason();
            if (diagnosis.outlook() == Diagnosis.Outlook.SUSPECT) {
                LOG.warn(failure, "Job %d met an unexpected failure", job.id());
            } else {
                LOG.info("Job %d has a setback: %s", job.id(), diagnosis.reason());
            }
        }
    }

    private static String reasonOf(Throwable failure) {
        return Diagnosis.of(failure).reason();
    }

    /**
     * Opens and lays out an attempt. All that may refuse comes before the transaction, so that a stalled job does not
     * fill the log with attempts.
     */
    private DriverEvent openAttempt(DriverCommand.Open open, Errands group) {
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
        attempt = run.attempt();
        resumePoint.restoring().ifPresent(lost -> leases.reserve(lost.number()));
        synchronized (this) {
            if (group.isCancelled()) {
                leases.close();
                throw new CancellationException("The job is ending");
            }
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
        sampling.start(() -> {
            try {
                activityWatch.during(() -> jobFeeds.spool(resumePoint.recipe(), from, until));
            } catch (RuntimeException e) {
                // The attempt's own request tries again, and reports its failure.
                if (!sampling.isCancelled()) {
                    log(Diagnosis.of(e), e);
                }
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

    private DriverEvent writeLosses(RunningAttempt current, DriverCommand.WriteLosses write) {
        long version = current.resumePoint.restoring().orElseThrow().number();
        current.committer.write(write.losses(), current.leases.of(version));
        return new DriverEvent.LossesWritten(write.attempt());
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

    private void end(Optional<String> error, BiFunction<JobFinisher, RunId, JobFinisher.Outcome> finish) {
        sampling.cancel();
        errands.cancel();
        errands = new Errands();
        boolean firstTry = !ending;
        ending = true;
        ask(
                errands,
                () -> {
                    if (firstTry) {
                        noteEnd(error);
                    }
                    return recordEnd(finish);
                },
                failure -> new DriverEvent.NotEnded(
                        Optional.of(reasonOf(failure)), failure instanceof CatalogUnavailable));
    }

    private void noteEnd(Optional<String> error) {
        error.ifPresentOrElse(
                reason -> LOG.warn(
                        "Job %d of model '%s' fails: %s", job.id(), job.terms().model(), reason),
                () -> LOG.info(
                        "Job %d of model '%s' ends", job.id(), job.terms().model()));
        latest.ifPresent(layoutController::calibrate);
    }

    /** Closes this driver, unless it has to try again. If the job is then still active, it gets a new one. */
    private DriverEvent recordEnd(BiFunction<JobFinisher, RunId, JobFinisher.Outcome> finish) {
        try {
            JobFinisher finisher = new JobFinisher(cluster, store, validator);
            if (finish.apply(finisher, new RunId(job.id(), attempt)) != JobFinisher.Outcome.OVERTAKEN) {
                close();
            }
        } catch (FencedException _) {
            // The job has ended or moved on.
            close();
        }
        return new DriverEvent.NotEnded(Optional.empty(), false);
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
            sampling.cancel();
            errands.cancel();
            Thread.startVirtualThread(jobFeeds::close);
        }
    }
}
