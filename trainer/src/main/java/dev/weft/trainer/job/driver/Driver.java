package dev.weft.trainer.job.driver;

import dev.weft.algebra.ProgramException;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Peer;
import dev.weft.planner.Plan;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Workload;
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
import dev.weft.trainer.job.steering.Command;
import dev.weft.trainer.job.steering.Event;
import dev.weft.trainer.job.steering.Goal;
import dev.weft.trainer.job.steering.Opening;
import dev.weft.trainer.job.steering.Status;
import dev.weft.trainer.job.steering.Steering;
import dev.weft.trainer.job.steering.Worker;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.ModelException;
import dev.weft.trainer.score.Validator;
import dev.weft.trainer.version.Recipe;
import dev.weft.trainer.version.Trend;
import dev.weft.trainer.version.Version;
import dev.weft.trainer.version.Versions;
import io.airlift.log.Logger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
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

    /** If nodes keep seeming to lag, it is not their fault. */
    private static final int EVICTIONS_MAX = 5;

    /** An epoch's means of acting. */
    private record Attempt(
            RunId run, Footing footing, Observations observations, Leases leases, Crew crew, Committer committer) {}

    private final ClusterNode cluster;
    private final Store store;
    private final Validator validator;
    private final Layouts layouts;
    private final Job job;
    private final Sampler sampler;
    private final Speeds speeds;
    private final Goal goal;
    private final Steering steering;
    /** Not virtual threads: planning would keep a small gateway's only carrier, and with it the heartbeats, for seconds. */
    private final ExecutorService errands = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("job-driver").factory());

    private volatile Optional<Observations> latest = Optional.empty();
    private Optional<Seating> rebalanced = Optional.empty();
    private volatile int evictions;
    private Attempt outdated;
    private Attempt attempt;
    private volatile long epoch;
    private volatile boolean sampledEarly;
    private volatile boolean closed;

    Driver(ClusterNode cluster, Store store, Feeds feeds, Validator validator, Layouts layouts, Job job) {
        this.validator = validator;
        this.cluster = cluster;
        this.store = store;
        this.layouts = layouts;
        this.job = job;
        this.speeds = new Speeds(cluster);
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
            attempt.observations.add(report.node(), report.profile(), report.exertion());
        }
        handle(new Event.Reported(report));
        return attempt != null && attempt.run.equals(report.run());
    }

    synchronized Status status() {
        return steering.status(now());
    }

    List<NodeProfile> profiles() {
        return latest.map(Observations::steady).orElse(List.of());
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
        Footing footing = footing(snapshot, recorded.recipe().orElseThrow());
        Optional<Trend> trend = footing.trend(snapshot);
        if (trend.filter(Trend::stopped).isPresent()) {
            return new Event.Converged();
        }
        Model model = footing.recipe().model();
        sampleWhilePlanning(footing, model);
        Seating seating = takeRebalanced(open.trusted())
                .orElseGet(() -> layouts.seat(job, model, open.trusted(), open.suspects(), speedsFor(model)));
        RunId run = new RunId(job.id(), recorded.nextEpoch(snapshot));
        Committer committer = new Committer(cluster, store, validator, run, footing, trend);
        if (!cluster.catalog().commit(Jobs.openNextEpoch(snapshot, recorded)).committed()) {
            throw new ClusterException("The job's record changed while an epoch was being opened");
        }

        var self = new Peer.Named(cluster.self().id(), cluster.self().address());
        Assignment assignment =
                new Assignment(run, self, model, seating.plan().layout(), seating.seats(), footing.from());
        Leases leases = new Leases(store, cluster.clock(), "TRAIN MODEL " + model.name());
        Observations observations = new Observations(seating);
        Balancer balancer = new Balancer(
                model.program(), Layouts.geometryOf(model, job.terms().nodes()));
        Crew crew = new Crew(cluster, assignment, leases, this::handle, from -> newShares(run, balancer, from));
        synchronized (this) {
            epoch = run.epoch();
            attempt = new Attempt(run, footing, observations, leases, crew, committer);
            latest = Optional.of(observations);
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
     * Nothing pins the snapshot, and until our epoch is open an earlier one may still commit. The versions that it replaces
     * are then collected, which must not be taken for their loss.
     */
    private Footing footing(Snapshot snapshot, Recipe recipe) {
        try {
            return Footing.find(snapshot, recipe, store);
        } catch (ModelException loss) {
            Model model = recipe.model();
            if (Versions.all(cluster.catalog().snapshot(), model).equals(Versions.all(snapshot, model))) {
                throw loss;
            }
            throw new ClusterException("The model's versions changed while an epoch was being opened");
        }
    }

    /**
     * A job that is large enough to have its nodes measured takes seconds to plan, and they would stand idle meanwhile.
     * The epoch's own request then finds the spool, or waits for it.
     */
    private void sampleWhilePlanning(Footing footing, Model model) {
        double flops = speeds.total(speedsFor(model));
        long from = footing.from().map(Version::number).orElse(0L) + 1;
        if (flops == 0 || sampledEarly || footing.restoring().isPresent() || from > goal.version()) {
            return;
        }
        sampledEarly = true;
        long until = goal.lastReachable(from, 1e3 * iterationFlops(model) / flops, now());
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
        if (layouts.isWorthChanging(
                job,
                current.footing.recipe().model(),
                current.observations.seating(),
                reconsider.trusted(),
                speedsFor(current.footing.recipe().model()),
                secondsLeft())) {
            handle(new Event.LayoutOutdated("more nodes are up"));
        }
    }

    /** Follows the nodes' speeds: within the epoch if it can, and otherwise by asking for another. */
    private Optional<Plan> newShares(RunId run, Balancer balancer, long from) {
        Optional<Attempt> running = running(run).filter(_ -> balancer.isDue(now()));
        Optional<List<Machine>> forecast = running.flatMap(current -> current.observations.forecast());
        if (forecast.isEmpty() || evictLaggards(running.get())) {
            return Optional.empty();
        }
        Attempt current = running.get();
        Seating present = current.observations.seating();

        long started = now();
        return balancer.propose(
                        present, forecast.get(), layouts.bytesFree(job, present.workers()), secondsLeft(), now())
                .flatMap(proposal -> {
                    if (!proposal.live()) {
                        replace(current, Optional.of(proposal.seating()), proposal.reason());
                        return Optional.empty();
                    }
                    LOG.info(
                            "Job %d shifts its shares from iteration %d: %s; planned in %d ms",
                            job.id(), from, proposal.reason(), now() - started);
                    current.observations.retiled(proposal.seating());
                    return Optional.of(proposal.seating().plan());
                });
    }

    private double secondsLeft() {
        return status().millisLeft().orElse(Long.MAX_VALUE) / 1e3;
    }

    private synchronized Optional<Attempt> running(RunId run) {
        return Optional.ofNullable(attempt).filter(current -> current.run.equals(run) && current != outdated);
    }

    private boolean evictLaggards(Attempt current) {
        Map<String, Double> lasting = current.observations.lastingSpeeds();
        List<Worker> workers = current.observations.seating().workers();
        if (2 * lasting.size() <= workers.size()) {
            return false;
        }
        speeds.learn(lasting);
        Model model = current.footing.recipe().model();
        if (evictions == EVICTIONS_MAX
                || Layouts.withoutLaggards(job, model, workers, lasting).size() == workers.size()) {
            return false;
        }
        evictions++;
        replace(current, Optional.empty(), "a node is far slower than the rest");
        return true;
    }

    /** @param next empty to lay out afresh */
    private synchronized void replace(Attempt current, Optional<Seating> next, String reason) {
        if (attempt == current && outdated != current) {
            outdated = current;
            rebalanced = next;

            handle(new Event.LayoutOutdated(reason));
        }
    }

    private Map<String, Double> speedsFor(Model model) {
        return speeds.of(iterationFlops(model));
    }

    private static double iterationFlops(Model model) {
        return Workload.of(model.program()).flops();
    }

    private synchronized Optional<Seating> takeRebalanced(List<Worker> trusted) {
        Optional<Seating> seating =
                rebalanced.filter(planned -> Set.copyOf(trusted).containsAll(planned.workers()));
        rebalanced = Optional.empty();
        return seating;
    }

    private void calibrate() {
        try {
            latest.flatMap(seen -> Calibration.learn(
                            cluster.catalog().latest(), seen.seating().costs(), seen.steady()))
                    .ifPresent(cluster.catalog()::commit);
        } catch (ClusterException e) {
            LOG.debug("The links' cost was not recorded: %s", e.getMessage());
        }
    }

    private void end(Optional<String> error) {
        error.ifPresentOrElse(
                reason -> LOG.warn(
                        "Job %d of model '%s' fails: %s", job.id(), job.terms().model(), reason),
                () -> LOG.info(
                        "Job %d of model '%s' ends", job.id(), job.terms().model()));
        calibrate();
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
