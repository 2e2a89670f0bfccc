package dev.weft.training.job;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.executor.BlockExecutor;
import dev.weft.executor.NodeMemory;
import dev.weft.planner.layout.Machine;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.SamplingForecast;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.SourceWay;
import dev.weft.training.job.agent.Agents;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.driver.Drivers;
import dev.weft.training.job.layout.AttemptTimes;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.layout.NodeProfile;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.NodeTrace;
import dev.weft.training.job.publish.SharedContent;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.JobDrawings;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.Search;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.records.Trial;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Provenance;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.Reading;
import dev.weft.training.source.StatementDrawings;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Training on one node: agents if it computes, and drivers if it is a gateway. The methods are for gateways. */
public final class TrainingService implements AutoCloseable {
    private static final Duration TRACE_TIMEOUT = Duration.ofSeconds(20);

    /** What became of a request to train. */
    public sealed interface Receipt {}

    /** A job is at work on the request: a new one, or the one that the same {@code TO VERSION} started before. */
    public record Accepted(Job job) implements Receipt {}

    /** The model is at or past the version asked for. */
    public record AlreadyThere(Version latest) implements Receipt {}

    private final ClusterNode cluster;
    private final Store store;
    private final Feeds feeds;
    private final ClusterPlanner clusterPlanner;
    private final Optional<Agents> agents;
    private final Optional<Drivers> drivers;

    /**
     * @param memory what this node may spend on training
     * @param scratch a directory for what does not fit in that
     */
    public TrainingService(
            ClusterNode cluster,
            Store store,
            Feeds feeds,
            Validator validator,
            int threads,
            NodeMemory memory,
            Path scratch) {
        this(cluster, store, feeds, validator, () -> Agents.listen(cluster, scratch), threads, memory);
    }

    public TrainingService(
            ClusterNode cluster,
            Store store,
            Feeds feeds,
            Validator validator,
            Supplier<BlockExecutor> engine,
            int threads,
            NodeMemory memory) {
        this.cluster = cluster;
        this.store = store;
        this.feeds = feeds;
        this.clusterPlanner = new ClusterPlanner(cluster.membership(), cluster.catalog());
        this.agents = cluster.self().computes()
                ? Optional.of(new Agents(cluster, store, feeds, validator, engine.get(), threads, memory))
                : Optional.empty();
        this.drivers = cluster.self().gateway()
                ? Optional.of(new Drivers(cluster, store, feeds, validator, clusterPlanner))
                : Optional.empty();
    }

    /** Starts a job, and returns once it is in the catalog. It trains on the source as it is now. */
    public Receipt submit(ModelRef wanted, TrainRequest trainRequest) {
        Receipt receipt = submit(wanted, trainRequest, UnaryOperator.identity());
        if (!(receipt instanceof AlreadyThere(var latest))
                || DamageProbe.whatIsKnownLost(latest, store).isEmpty()) {
            return receipt;
        }
        // Any job computes a lost version again, or says that it cannot. One of no iterations does nothing else.
        Snapshot snapshot = cluster.catalog().snapshot();
        return Jobs.activeOn(snapshot, wanted.get(snapshot))
                .<Receipt>map(Accepted::new)
                .orElseGet(() -> submit(
                        wanted, trainRequest.withExtent(new TrainRequest.Iterations(0)), UnaryOperator.identity()));
    }

    /** @param rider adds to the transaction that records the job */
    public Receipt submit(ModelRef wanted, TrainRequest asked, UnaryOperator<Transaction.Builder> rider) {
        return submit(wanted, asked, Optional.empty(), rider);
    }

    /** Starts a job that searches among the trials. The request's extent is what the best of them gets, or the time for all. */
    public Receipt search(Model model, TrainRequest asked, List<Trial> trials) {
        return submit(ModelRef.to(model), asked, Optional.of(Search.of(trials)), UnaryOperator.identity());
    }

    private Receipt submit(
            ModelRef wanted, TrainRequest asked, Optional<Search> search, UnaryOperator<Transaction.Builder> rider) {
        try (PinnedSnapshot pin = store.pin()) {
            Model model = wanted.get(pin.snapshot());
            Optional<Receipt> earlier = alreadyOrdered(pin.snapshot(), model, asked);
            if (earlier.isPresent()) {
                return earlier.get();
            }
            Jobs.requireIdle(Transaction.on(pin.snapshot()), model);
            search.ifPresent(_ -> SharedContent.requireFitForSearch(pin.snapshot(), model));
            clusterPlanner.checkTrainable(model, asked.nodes());
            FrozenQuery source = sourceFor(asked, model, pin.snapshot());
            if (source.attached().isEmpty()) {
                return record(model, asked, source, pin.snapshot(), search, change -> rider.apply(pin.guard(change)));
            }
            try (OpenLease open = store.openLease("pinning the source of model " + model.name())) {
                FrozenQuery lasting = feeds.lasting(source, model.definition().source(), open.lease());
                return record(
                        model,
                        asked,
                        lasting,
                        pin.snapshot(),
                        search,
                        change -> rider.apply(open.lease().guardAndEnd(pin.guard(change))));
            }
        }
    }

    private Receipt record(
            Model model,
            TrainRequest asked,
            FrozenQuery source,
            Snapshot pinned,
            Optional<Search> search,
            UnaryOperator<Transaction.Builder> rider) {
        try (var drawn = new StatementDrawings(model.inputs().scanCoreSeconds())) {
            TrainRequest trainRequest = inIterations(
                    asked,
                    TrainingRecipe.goingOnFrom(Versions.latest(pinned, model), model, source),
                    search.isPresent(),
                    drawn);
            Function<Snapshot, Job> draft = snapshot -> {
                Job job = Jobs.draft(snapshot, model, trainRequest, source);
                return search.map(state -> job.searching(state, job.recipe().orElseThrow()))
                        .orElse(job);
            };
            Snapshot decidedAt = cluster.catalog().update(snapshot -> {
                if (alreadyOrdered(snapshot, model, trainRequest).isPresent()) {
                    return Transaction.on(snapshot).build();
                }
                Job job = draft.apply(snapshot);
                Transaction.Builder change = JobDrawings.handOver(Jobs.submit(snapshot, job), job, drawn);
                Set<Reading> read = readsNothing(asked, model, pinned) ? Set.of() : source.readings();
                return rider.apply(Provenance.add(change, model, read)).build();
            });
            return alreadyOrdered(decidedAt, model, trainRequest).orElseGet(() -> new Accepted(draft.apply(decidedAt)));
        }
    }

    private static boolean readsNothing(TrainRequest asked, Model model, Snapshot snapshot) {
        return asked.extent().equals(new TrainRequest.Iterations(0))
                && Versions.latest(snapshot, model).isPresent();
    }

    /** A job of no iterations reads nothing of today's tables, so it works even if the model's query no longer does. */
    private FrozenQuery sourceFor(TrainRequest asked, Model model, Snapshot snapshot) {
        Optional<TrainingRecipe> last =
                Versions.latest(snapshot, model).map(latest -> Versions.recipeOf(snapshot, model, latest));
        if (readsNothing(asked, model, snapshot)) {
            return last.orElseThrow().source();
        }
        FrozenQuery source = feeds.freeze(model.definition().trainingSource(), snapshot);
        last.flatMap(recipe -> feeds.typeChangeSince(
                        recipe, source.running(model.definition().source())))
                .ifPresent(change -> {
                    throw ModelException.invalid(
                            "%s", change.refusal(model.options().encoding().id().isPresent()));
                });
        return source;
    }

    /** A search draws its rows in another way than a job, so for one they are only counted. */
    private TrainRequest inIterations(
            TrainRequest asked, TrainingRecipe recipe, boolean searching, StatementDrawings drawn) {
        if (!(asked.extent() instanceof TrainRequest.Epochs epochs)) {
            return asked;
        }
        FeedSpec spec = recipe.feedSpec(store);
        long rows = searching
                ? feeds.countRows(spec, drawn)
                : feeds.countAndDraw(
                        spec,
                        Math.max(0, recipe.after()) + 1,
                        guess -> epochs.over(guess, spec.batchSize()).count(),
                        drawn);
        return asked.withExtent(epochs.over(rows, spec.batchSize()));
    }

    /**
     * Predicts the input of runs that read so many examples. It needs no scan, since it takes the source to have grown as its
     * tables have.
     *
     * @param snapshot which the caller keeps pinned
     */
    public LongFunction<SamplingForecast> forecastSampling(Model model, Snapshot snapshot, List<Machine> machines) {
        FrozenQuery source = feeds.freeze(model.definition().trainingSource(), snapshot);
        return feeds.forecast(
                new TrainingRecipe(0, model, source).feedSpec(store),
                model.inputs().scanCoreSeconds(),
                machines.size(),
                machines.stream().mapToInt(Machine::cores).sum());
    }

    /** How a run would read its source, as the optimizer expects. */
    public SourceWay wayOfSampling(Model model, Snapshot snapshot, long first, long iterations, int nodes) {
        FrozenQuery source = feeds.freeze(model.definition().trainingSource(), snapshot);
        return feeds.wayOf(new TrainingRecipe(0, model, source).feedSpec(store), first, iterations, nodes);
    }

    private static Optional<Receipt> alreadyOrdered(Snapshot snapshot, Model model, TrainRequest trainRequest) {
        if (!(trainRequest.extent() instanceof TrainRequest.ToVersion(long target))) {
            return Optional.empty();
        }
        // A job that has committed its last version may not have published it yet, so it is waited for.
        // A search's target is only its budget.
        return Jobs.activeOn(snapshot, model)
                .filter(job -> job.search().isEmpty() && job.terms().target().equals(OptionalLong.of(target)))
                .<Receipt>map(Accepted::new)
                .or(() -> Versions.latest(snapshot, model)
                        .filter(latest -> latest.number() >= target)
                        .map(AlreadyThere::new));
    }

    /** Asks the model's job, if it has one, to commit what it has and end. */
    public Optional<Job> stop(ModelRef model) {
        Snapshot snapshot = cluster.catalog().snapshot();
        Optional<Job> job = Jobs.activeOn(snapshot, model.get(snapshot));
        job.ifPresent(active -> cluster.catalog().update(fresh -> Jobs.askToStop(fresh, active.id())));
        return job;
    }

    /** Waits through any stall. The job does not notice if the wait is interrupted. */
    public Job awaitEnd(Job job) throws InterruptedException {
        Semaphore changes = new Semaphore(0);
        try (Registration _ = cluster.catalog().onChange(_ -> changes.release())) {
            while (true) {
                Job latest = Jobs.find(cluster.catalog().latest(), job.id())
                        .orElseThrow(() -> new ClusterException("Job %d ended long ago".formatted(job.id())));
                if (!latest.isActive()) {
                    return latest;
                }
                changes.acquire();
                changes.drainPermits();
            }
        }
    }

    /** How the active jobs are doing, by their ids. */
    public LongFunction<JobStatus> statuses() {
        return drivers.orElseThrow().statuses();
    }

    /**
     * The nodes' profiles of a job that runs or has just ended, in its layout's order. The list is empty if the leader
     * has changed since.
     */
    public List<NodeProfile> profiles(long job) {
        return drivers.orElseThrow().profiles(job);
    }

    /** Each node's time in the latest iterations of such a job, attempt by attempt. */
    public List<AttemptTimes> iterationTimes(long job) {
        return drivers.orElseThrow().iterationTimes(job);
    }

    /** What the leading gateway has sampled for a running or recent job. */
    public SamplingTally sampled(long job) {
        return drivers.orElseThrow().sampled(job);
    }

    /** The nodes that may have a trace to show. */
    public List<Member> tracedNodes() {
        return cluster.membership().members().stream()
                .filter(member -> member.computes() && cluster.membership().isAlive(member.id()))
                .toList();
    }

    /** What a node did last. It may be asked on any node. */
    public NodeTrace trace(Peer node) {
        try {
            return cluster.rpc().call(node, JobCalls.TRACE, null, TRACE_TIMEOUT);
        } catch (RpcException _) {
            // A trace is most wanted when some node is in trouble, so the others' must still be shown.
            return NodeTrace.NONE;
        }
    }

    /** Whether this node has a part in a running job. */
    public boolean isComputing() {
        return agents.filter(Agents::isBusy).isPresent();
    }

    /** The catalog's time of day, by which jobs are timed. */
    public Instant now() {
        return cluster.catalog().now();
    }

    public ClusterPlanner layouts() {
        return clusterPlanner;
    }

    /**
     * Begins to compile the kernels and to measure the cores. Call it once, when the rest of the node is up: until then the kernels
     * would spin, uncompiled, behind all else that waits for the compiler. See journal/class-caches.md.
     */
    public void warmUp() {
        agents.ifPresent(Agents::warmUp);
    }

    @Override
    public void close() {
        drivers.ifPresent(Drivers::close);
        agents.ifPresent(Agents::close);
    }
}
