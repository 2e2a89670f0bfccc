package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.training.input.Feed;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.job.control.ActivityWatch;
import dev.weft.training.job.control.DriverCommand;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.control.JobGoal;
import dev.weft.training.job.control.JobStateMachine;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.layout.AttemptLayout;
import dev.weft.training.job.layout.AttemptTimes;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.layout.LayoutController;
import dev.weft.training.job.layout.NodeAssignment;
import dev.weft.training.job.layout.NodeProfile;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.publish.JobFinisher;
import dev.weft.training.job.records.Job;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import io.airlift.log.Logger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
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

    /** A large model's pass beside training takes up to about this long. One that the end cuts short is made again. */
    private static final Duration TIME_TO_PREPARE_THE_END = Duration.ofSeconds(90);

    private final ClusterNode cluster;
    private final LayoutController layoutController;
    private final Job job;
    private final JobFeeds jobFeeds;

    private final JobGoal goal;
    private final JobStateMachine jobStateMachine;
    private final ActivityWatch activityWatch;
    private final Attendance attendance;
    private final Setbacks setbacks;
    private final JobSampling sampling;
    private final AttemptOpener opener;
    private final JobEnder ender;
    private final AttemptScoring scoring;

    /** All other commands that are under way. They are cancelled, and replaced, by each try to end the job. */
    private Errands errands = new Errands();

    private volatile Optional<AttemptLayout> latest = Optional.empty();
    private long latestAttempt;
    private boolean endIsPrepared;
    private List<AttemptTimes> earlierTimes = List.of();
    private RunningAttempt running;
    private volatile long attempt;
    private volatile boolean skippingChecks;
    private volatile boolean closed;

    Driver(
            ClusterNode cluster,
            Store store,
            Function<FeedSpec, Feed> feeds,
            Validator validator,
            ClusterPlanner clusterPlanner,
            Job job) {
        this.cluster = cluster;
        this.job = job;
        this.layoutController = new LayoutController(cluster, clusterPlanner, job);
        this.attempt = job.attempt();
        this.jobFeeds = new JobFeeds(feeds, store);
        // The wall clock is consulted this once, so its later jumps do not matter.
        long deadline = job.terms()
                .deadline()
                .map(at -> now() + Duration.between(cluster.catalog().now(), at).toMillis())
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
        this.setbacks = new Setbacks(job.id());
        this.sampling = new JobSampling(jobFeeds, activityWatch, setbacks);
        this.scoring = new AttemptScoring(cluster, this::handle);
        Validator onItsNodes = validator.scoringOn(scoring);
        this.opener = new AttemptOpener(cluster, store, onItsNodes, layoutController, job);
        this.ender = new JobEnder(cluster, store, onItsNodes, layoutController, job);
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
        boolean overdue =
                lastProgress.plus(COMMIT_OVERDUE).isBefore(cluster.catalog().now());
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
        if (running != null && running.run().equals(report.run())) {
            running.attemptLayout().hear(report);
        }
        handle(new DriverEvent.Reported(report));
        return running != null && running.run().equals(report.run());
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

    synchronized boolean isAtRest() {
        return jobStateMachine.isAtRest();
    }

    List<NodeProfile> profiles() {
        return latest.map(AttemptLayout::profiles).orElse(List.of());
    }

    synchronized List<AttemptTimes> iterationTimes() {
        return latest.map(layout -> layout.iterationTimes(latestAttempt).after(earlierTimes))
                .orElse(List.of());
    }

    SamplingTally sampled() {
        return jobFeeds.tally();
    }

    private void carryOut(DriverCommand command) {
        RunningAttempt current = running;
        Errands group = errands;
        switch (command) {
            case DriverCommand.Open open ->
                ask(
                        group,
                        () -> openAttempt(open, group),
                        failure -> new DriverEvent.NotOpened(Setbacks.reasonOf(failure)));
            case DriverCommand.SendGrant sendGrant -> current.grantSender().sendGrant(sendGrant.grant());
            case DriverCommand.Sample sample ->
                ask(
                        sampling.errands(),
                        () -> sampling.sample(current, sample),
                        failure -> new DriverEvent.NotFed(sample.attempt(), Setbacks.reasonOf(failure)));
            case DriverCommand.Commit commit ->
                ask(
                        group,
                        () -> commit(current, commit),
                        failure -> new DriverEvent.NotCommitted(commit.attempt(), Setbacks.reasonOf(failure)));
            case DriverCommand.WriteLosses write ->
                ask(
                        group,
                        () -> writeLosses(current, write),
                        failure -> new DriverEvent.NotCommitted(write.attempt(), Setbacks.reasonOf(failure)));
            case DriverCommand.ReleaseSpools(long before) ->
                group.start(() -> jobFeeds.forEachFeed(feed -> feed.releaseBefore(before)));
            case DriverCommand.DiscardSpools(var spools) ->
                group.start(() -> jobFeeds.forEachFeed(feed -> spools.forEach(feed::discard)));
            case DriverCommand.Reconsider reconsider -> group.start(() -> reconsider(current, reconsider));
            case DriverCommand.KeepLayout _ -> {
                LOG.info("Job %d stays on the nodes of attempt %d, which are all well again", job.id(), attempt);
                current.attemptLayout().dropSuccessor();
            }
            case DriverCommand.Close(var _, var reason) -> {
                LOG.info("Job %d closes attempt %d: %s", job.id(), attempt, reason);
                closeAttempt();
            }
            case DriverCommand.Doubt(var node) -> cluster.membership().doubt(node);
            case DriverCommand.Accuse(var node, var deed) ->
                cluster.membership().observations().accuse(node, deed);
            case DriverCommand.CancelSampling _ -> sampling.cancel();
            case DriverCommand.SkipChecks _ -> skippingChecks = true;
            case DriverCommand.End(var error) ->
                end(error, (finisher, run) -> finisher.finish(run, error, () -> handle(new DriverEvent.Judged())));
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
                answer(group, setbacks.eventFor(e, setback.apply(e), counts, group));
            } catch (Error e) {
                // The thread's handler then logs the error, and ends the node if it was for lack of memory.
                answer(group, setbacks.eventFor(e, setback.apply(e), counts, group));
                throw e;
            }
        });
    }

    private synchronized void answer(Errands group, DriverEvent event) {
        if (!group.isCancelled()) {
            handle(event);
        }
    }

    private DriverEvent openAttempt(DriverCommand.Open open, Errands group) {
        AttemptOpener.Start start = opener.findStart(event -> answer(group, event));
        if (start.hasConverged()) {
            return new DriverEvent.Converged();
        }
        sampling.startWhilePlanning(
                start.resumePoint(), layoutController.shortestIterationMillis(start.model()), goal, now());
        RunningAttempt opened = opener.open(start, open, latest, this::handle, this::newShares);
        attempt = opened.run().attempt();
        start.resumePoint().restoring().ifPresent(lost -> opened.leases().reserve(lost.number()));
        synchronized (this) {
            if (group.isCancelled()) {
                opened.leases().close();
                throw new CancellationException("The job is ending");
            }
            running = opened;
            earlierTimes = iterationTimes();
            latestAttempt = opened.run().attempt();
            latest = Optional.of(opened.attemptLayout());
        }
        return new DriverEvent.Opened(opener.announce(opened));
    }

    private DriverEvent commit(RunningAttempt current, DriverCommand.Commit commit) {
        lendNodes(current, commit.version());
        current.committer()
                .commit(
                        commit,
                        jobFeeds.countsOf(current.resumePoint().recipe()),
                        jobFeeds.drawnUpTo(current.resumePoint().recipe(), commit.version()),
                        current.leases().of(commit.version()),
                        check -> skippingChecks
                                ? Optional.empty()
                                : activityWatch.duringUnless(() -> skippingChecks, check));
        current.leases().release(commit.version());
        if (current.committer().hasConverged()) {
            LOG.info(
                    "Job %d stops early at version %d: the held-out loss no longer improves",
                    job.id(), commit.version());
            return new DriverEvent.Converged();
        }
        prepareEnd(current, current.committer().heldOutRows());
        return new DriverEvent.Committed(
                commit.attempt(), commit.version(), current.committer().earliestStop(commit.version()));
    }

    /** @param rows of the job's checks. A job that has made none yet may end without any, and so does not wait for one if it has the time */
    private synchronized void prepareEnd(RunningAttempt current, Optional<FileRef> rows) {
        if (!endIsPrepared
                && (rows.isPresent() || status().millisLeft().orElse(0) > TIME_TO_PREPARE_THE_END.toMillis())
                && current.equals(running)
                && current.resumePoint().restoring().isEmpty()) {
            endIsPrepared = true;
            setbacks.tryAhead(errands, () -> ender.scorePublished(rows));
        }
    }

    private synchronized void lendNodes(RunningAttempt current, long version) {
        if (current.equals(running)) {
            scoring.lend(current, version);
        }
    }

    private DriverEvent writeLosses(RunningAttempt current, DriverCommand.WriteLosses write) {
        long version = current.resumePoint().restoring().orElseThrow().number();
        current.committer().write(write.losses(), current.leases().of(version));
        return new DriverEvent.LossesWritten(write.attempt());
    }

    private void reconsider(RunningAttempt current, DriverCommand.Reconsider reconsider) {
        try {
            layoutController
                    .reconsider(current.attemptLayout(), reconsider.trusted(), secondsLeft(), now())
                    .ifPresentOrElse(
                            advice -> {
                                if (advice instanceof LayoutController.Enlarge(var enlarged)) {
                                    current.grantSender().prepareNewcomers(enlarged);
                                    current.attemptLayout().admit(enlarged);
                                }
                                reassignIfAdvised(current.run(), advice);
                            },
                            () -> current.grantSender().prepareSpares(reconsider.trusted()));
        } catch (ClusterException | ModelException e) {
            LOG.info("Job %d keeps its nodes for now: %s", job.id(), e.getMessage());
        }
    }

    private Optional<NodeAssignment> newShares(RunId run, AttemptLayout attemptLayout, long from) {
        long started = now();
        return layoutController.review(attemptLayout, secondsLeft(), started).flatMap(advice -> {
            if (advice instanceof LayoutController.Shift(var next, var reason)) {
                LOG.info(
                        "Job %d shifts its shares from iteration %d: %s; nodes: %d; planned in %d ms",
                        job.id(), from, reason, next.workers().size(), now() - started);
                return Optional.of(next);
            }
            reassignIfAdvised(run, advice);
            return Optional.empty();
        });
    }

    private void reassignIfAdvised(RunId run, LayoutController.Advice advice) {
        if (advice instanceof LayoutController.Reassign(var reason, boolean forUntrustedNodes)) {
            handle(new DriverEvent.LayoutOutdated(run.attempt(), reason, forUntrustedNodes));
        }
    }

    private double secondsLeft() {
        return status().millisLeft().orElse(Long.MAX_VALUE) / 1e3;
    }

    /** Closes this driver, unless it has to try again. If the job is then still active, it gets a new one. */
    private void end(Optional<String> error, BiFunction<JobFinisher, RunId, JobFinisher.Outcome> finish) {
        scoring.endTraining();
        sampling.cancel();
        errands.cancel();
        errands = new Errands();
        ask(
                errands,
                () -> {
                    ender.noteOnce(error, latest);
                    if (ender.tryToEnd(attempt, finish)) {
                        close();
                    }
                    return new DriverEvent.NotEnded(Optional.empty(), false);
                },
                failure -> new DriverEvent.NotEnded(
                        Optional.of(Setbacks.reasonOf(failure)), failure instanceof CatalogUnavailable));
    }

    private void closeAttempt() {
        scoring.withdraw();
        if (running != null) {
            running.close();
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
