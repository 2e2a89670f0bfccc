package dev.weft.trainer.job.driver;

import dev.weft.algebra.ProgramException;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Peer;
import dev.weft.planner.Plan;
import dev.weft.store.Store;
import dev.weft.trainer.feed.FeedException;
import dev.weft.trainer.feed.Feeds;
import dev.weft.trainer.feed.encoding.EncodingException;
import dev.weft.trainer.job.ledger.Fenced;
import dev.weft.trainer.job.ledger.Job;
import dev.weft.trainer.job.ledger.Jobs;
import dev.weft.trainer.job.protocol.Assignment;
import dev.weft.trainer.job.protocol.Report;
import dev.weft.trainer.job.protocol.RunId;
import dev.weft.trainer.job.seating.Layouts;
import dev.weft.trainer.job.seating.NodeProfile;
import dev.weft.trainer.job.seating.Seating;
import dev.weft.trainer.job.seating.Sitting;
import dev.weft.trainer.job.seating.Usher;
import dev.weft.trainer.job.steering.Command;
import dev.weft.trainer.job.steering.Event;
import dev.weft.trainer.job.steering.Goal;
import dev.weft.trainer.job.steering.Opening;
import dev.weft.trainer.job.steering.Status;
import dev.weft.trainer.job.steering.Steering;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.ModelException;
import dev.weft.trainer.score.Validator;
import dev.weft.trainer.version.Trend;
import dev.weft.trainer.version.Version;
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
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** An epoch's means of acting. */
    private record Attempt(
            RunId run, Footing footing, Sitting sitting, Leases leases, Crew crew, Committer committer) {}

    private final ClusterNode cluster;
    private final Store store;
    private final Validator validator;
    private final Usher usher;
    private final Job job;
    private final Sampler sampler;

    private final Goal goal;
    private final Steering steering;
    /** Not virtual threads: planning would keep a small gateway's only carrier, and with it the heartbeats, for seconds. */
    private final ExecutorService errands = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("job-driver").factory());

    private volatile Optional<Sitting> latest = Optional.empty();
    private Attempt attempt;
    private volatile long epoch;
    private volatile boolean sampledEarly;
    private volatile boolean closed;

    Driver(ClusterNode cluster, Store store, Feeds feeds, Validator validator, Layouts layouts, Job job) {
        this.validator = validator;
        this.cluster = cluster;
        this.store = store;

        this.job = job;
        this.usher = new Usher(cluster, layouts, job);
        this.epoch = job.epoch();
        this.sampler = new Sampler(cluster.membership(), feeds, store);
        // The wall clock is consulted this once, so its later jumps do not matter.
        long deadline = job.terms()
                .deadline()
                .map(at -> now() + Duration.between(Instant.now(), at).toMillis())
                .orElse(Goal.NONE);
        this.goal = new Goal(
                job.terms().target().orElse(Goal.NONE),
                deadline,
                job.terms().commitEvery(),
                job.recipe()
                        .flatMap(recipe -> recipe.model().options().validation())
                        .map(checks -> (long) checks.every())
                        .orElse(Goal.NONE));
        this.steering = new Steering(goal, job.epoch() > 0);
    }

    synchronized void handle(Event event) {
        if (!closed) {
            steering.handle(event, now()).forEach(this::carryOut);
        }
    }

    /** Returns whether the report's epoch goes on. */
    synchronized boolean hear(Report report) {
        if (attempt != null && attempt.run.equals(report.run())) {
            attempt.sitting.hear(report);
        }
        handle(new Event.Reported(report));
        return attempt != null && attempt.run.equals(report.run());
    }

    synchronized Status status() {
        return steering.status(now());
    }

    List<NodeProfile> profiles() {
        return latest.map(Sitting::profiles).orElse(List.of());
    }

    private void carryOut(Command command) {
        Attempt current = attempt;
        switch (command) {
            case Command.Open open -> ask(() -> openEpoch(open), Event.NotOpened::new);
            case Command.Steer steer -> current.crew.steer(steer.grant());
            case Command.Sample sample ->
                ask(() -> sample(current, sample), reason -> new Event.NotFed(sample.epoch(), reason));
            case Command.Commit commit ->
                ask(() -> commit(current, commit), reason -> new Event.NotCommitted(commit.epoch(), reason));
            case Command.ReleaseSpools(long before) ->
                errands.execute(() -> sampler.forEachFeed(feed -> feed.releaseBefore(before)));
            case Command.DiscardSpools(var spools) ->
                errands.execute(() -> sampler.forEachFeed(feed -> spools.forEach(feed::discard)));
            case Command.Reconsider reconsider -> errands.execute(() -> reconsider(current, reconsider));
            case Command.Close(var _, var reason) -> {
                LOG.info("Job %d closes epoch %d: %s", job.id(), epoch, reason);
                closeAttempt();
            }
            case Command.End(var error) -> errands.execute(() -> end(error));
        }
    }

    private void ask(Supplier<Event> errand, Function<String, Event> setback) {
        errands.execute(() -> handle(outcomeOf(errand, setback)));
    }

    /** Tells failures that the cluster may get over from those that it never will. */
    private Event outcomeOf(Supplier<Event> errand, Function<String, Event> setback) {
        try {
            return errand.get();
        } catch (ModelException | FeedException | EncodingException | ProgramException e) {
            return new Event.Doomed(e.getMessage());
        } catch (ClusterException | Fenced e) {
            return setback.apply(e.getMessage());
        } catch (RuntimeException e) {
            if (!closed) {
                LOG.warn(e, "Job %d met an unexpected failure", job.id());
            }
            return setback.apply(e.getMessage() == null ? e.toString() : e.getMessage());
        }
    }

    /** All that may refuse comes before the transaction, so that a stalled job does not fill the log with epochs. */
    private Event openEpoch(Command.Open open) {
        Snapshot snapshot = cluster.catalog().snapshot();
        Job recorded = Jobs.find(snapshot, job.id())
                .filter(Job::isActive)
                .orElseThrow(() -> new ClusterException("The job has ended"));
        cluster.membership().probeMajority(snapshot);
        Footing footing =
                Footing.find(cluster.catalog(), snapshot, recorded.recipe().orElseThrow(), store);
        Optional<Trend> trend = footing.trend(snapshot);
        if (trend.filter(Trend::stopped).isPresent()) {
            return new Event.Converged();
        }
        Model model = footing.recipe().model();
        sampleWhilePlanning(footing, model);
        Sitting sitting = usher.seat(model, open.trusted(), open.suspects(), latest);
        Seating seating = sitting.seating();
        RunId run = new RunId(job.id(), recorded.nextEpoch(snapshot));
        Committer committer = new Committer(cluster, store, validator, run, footing, trend);
        if (!cluster.catalog().commit(Jobs.openNextEpoch(snapshot, recorded)).committed()) {
            throw new ClusterException("The job's record changed while an epoch was being opened");
        }

        var self = new Peer.Named(cluster.self().id(), cluster.self().address());
        Assignment assignment =
                new Assignment(run, self, model, seating.plan().layout(), seating.seats(), footing.from());
        Leases leases = new Leases(store, cluster.clock(), "TRAIN MODEL " + model.name());
        Crew crew = new Crew(cluster, assignment, leases, this::handle, from -> newShares(run, sitting, from));
        synchronized (this) {
            epoch = run.epoch();
            attempt = new Attempt(run, footing, sitting, leases, crew, committer);
            latest = Optional.of(sitting);
        }
        LOG.info(
                "Job %d of model '%s' opens epoch %d from version %d, as a %s layout; nodes: %d",
                job.id(),
                job.terms().model(),
                run.epoch(),
                assignment.fromVersion(),
                assignment.layout().strategy(),
                seating.workers().size());
        return new Event.Opened(new Opening(
                run.epoch(),
                assignment.fromVersion(),
                footing.restoring().map(Version::number).map(OptionalLong::of).orElse(OptionalLong.empty()),
                seating.workers(),
                seating.stateBytesPerNode(),
                seating.iterationMillis(),
                model.program().step(model.program().steadyFrom()).result().isPresent()));
    }

    /**
     * A job that is large enough to have its nodes measured takes seconds to plan, and they would stand idle meanwhile.
     * The epoch's own request then finds the spool, or waits for it.
     */
    private void sampleWhilePlanning(Footing footing, Model model) {
        OptionalDouble millis = usher.shortestIterationMillis(model);
        long from = footing.from().map(Version::number).orElse(0L) + 1;
        if (millis.isEmpty() || sampledEarly || footing.restoring().isPresent() || from > goal.version()) {
            return;
        }
        sampledEarly = true;
        long until = goal.lastReachable(from, millis.getAsDouble(), now());
        errands.execute(() -> {
            try {
                sampler.spool(footing.recipe(), from, until);
            } catch (RuntimeException _) {
                // The epoch's request will meet the same failure, and has someone to tell.
            }
        });
    }

    private Event sample(Attempt current, Command.Sample sample) {
        return new Event.Fed(sample.epoch(), sampler.spool(current.footing.recipe(), sample.from(), sample.until()));
    }

    private Event commit(Attempt current, Command.Commit commit) {
        current.committer.commit(commit, current.leases.of(commit.version()));
        current.leases.release(commit.version());
        if (current.committer.hasConverged()) {
            LOG.info(
                    "Job %d stops early at version %d: the held-out loss no longer improves",
                    job.id(), commit.version());
            return new Event.Converged();
        }
        return new Event.Committed(commit.epoch(), commit.version());
    }

    private void reconsider(Attempt current, Command.Reconsider reconsider) {
        usher.reconsider(current.sitting, reconsider.trusted(), secondsLeft(), now())
                .ifPresent(reseat -> reseat(current.run, reseat));
    }

    private Optional<Plan> newShares(RunId run, Sitting sitting, long from) {
        long started = now();
        return usher.review(sitting, secondsLeft(), started).flatMap(advice -> switch (advice) {
            case Usher.Shift(var plan, var reason) -> {
                LOG.info(
                        "Job %d shifts its shares from iteration %d: %s; planned in %d ms",
                        job.id(), from, reason, now() - started);
                yield Optional.of(plan);
            }
            case Usher.Reseat reseat -> {
                reseat(run, reseat);
                yield Optional.empty();
            }
        });
    }

    private void reseat(RunId run, Usher.Reseat reseat) {
        handle(new Event.LayoutOutdated(run.epoch(), reseat.reason()));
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
        latest.ifPresent(usher::calibrate);
        try {
            while (!closed && !recordEnd(error)) {
                cluster.clock().sleep(RETRY_DELAY);
            }
        } catch (Fenced | InterruptedException _) {
            // The job has ended or moved on. If it is still to be driven from here, a new driver will do it.
        }
        close();
    }

    private boolean recordEnd(Optional<String> error) {
        try {
            var transaction = Jobs.end(cluster.catalog().snapshot(), new RunId(job.id(), epoch), error, Instant.now());
            return cluster.catalog().commit(transaction).committed();
        } catch (ClusterException _) {
            return false;
        }
    }

    private void closeAttempt() {
        if (attempt != null) {
            attempt.crew.close();
            attempt.leases.close();
            attempt = null;
        }
    }

    private long now() {
        return cluster.clock().nanos() / 1_000_000;
    }

    boolean isClosed() {
        return closed;
    }

    /** Leaves the job in the catalog, for another driver to take over. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            closeAttempt();
            errands.shutdownNow();
            Thread.startVirtualThread(sampler::close);
        }
    }
}
