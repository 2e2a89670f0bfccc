package dev.weft.trainer.job;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.trainer.exec.Engine;
import dev.weft.trainer.feed.Feeds;
import dev.weft.trainer.feed.Source;
import dev.weft.trainer.job.agent.Agents;
import dev.weft.trainer.job.driver.Drivers;
import dev.weft.trainer.job.ledger.Job;
import dev.weft.trainer.job.ledger.Jobs;
import dev.weft.trainer.job.ledger.Order;
import dev.weft.trainer.job.protocol.Timeline;
import dev.weft.trainer.job.seating.Layouts;
import dev.weft.trainer.job.seating.NodeProfile;
import dev.weft.trainer.job.steering.Status;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.ModelRef;
import dev.weft.trainer.score.Validator;
import dev.weft.trainer.version.Damage;
import dev.weft.trainer.version.Version;
import dev.weft.trainer.version.Versions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Training on one node: agents if it computes, and drivers if it is a gateway. The methods are for gateways. */
public final class Training implements AutoCloseable {
    /** What became of an order. */
    public sealed interface Receipt {}

    /** A job is at work on it: a new one, or the one that the same {@code TO VERSION} started before. */
    public record Accepted(Job job) implements Receipt {}

    /** The model is at or past the version asked for. */
    public record AlreadyThere(Version latest) implements Receipt {}

    private final ClusterNode cluster;
    private final Store store;
    private final Feeds feeds;
    private final Layouts layouts;
    private final Optional<Agents> agents;
    private final Optional<Drivers> drivers;

    /**
     * @param memoryBytes what this node may spend on training
     * @param scratch a directory for what does not fit in that
     */
    public Training(
            ClusterNode cluster,
            Store store,
            Feeds feeds,
            Validator validator,
            int threads,
            long memoryBytes,
            Path scratch) {
        this(cluster, store, feeds, validator, () -> Agents.listen(cluster, scratch), threads, memoryBytes);
    }

    public Training(
            ClusterNode cluster,
            Store store,
            Feeds feeds,
            Validator validator,
            Supplier<Engine> engine,
            int threads,
            long memoryBytes) {
        this.cluster = cluster;
        this.store = store;
        this.feeds = feeds;
        this.layouts = new Layouts(cluster.membership(), cluster.catalog());
        this.agents = cluster.self().computes()
                ? Optional.of(new Agents(cluster, store, feeds, engine.get(), threads, memoryBytes))
                : Optional.empty();
        this.drivers = cluster.self().gateway()
                ? Optional.of(new Drivers(cluster, store, feeds, validator, layouts))
                : Optional.empty();
    }

    /** Returns once the job is in the catalog. It trains on the source as it is now. */
    public Receipt submit(ModelRef wanted, Order order) {
        Receipt receipt = submit(wanted, order, UnaryOperator.identity());
        // A job of no iterations computes a lost version again, or says that it cannot.
        return receipt instanceof AlreadyThere(var latest) && isLost(latest)
                ? submit(wanted, order.withExtent(new Order.Iterations(0)), UnaryOperator.identity())
                : receipt;
    }

    private boolean isLost(Version version) {
        try {
            return Damage.whatIsLost(version, store).isPresent();
        } catch (ClusterException _) {
            return false;
        }
    }

    /** @param rider adds to the transaction that records the job */
    public Receipt submit(ModelRef wanted, Order order, UnaryOperator<Transaction.Builder> rider) {
        try (PinnedSnapshot pin = store.pin()) {
            Model model = wanted.get(pin.snapshot());
            Optional<Receipt> earlier = alreadyOrdered(pin.snapshot(), model, order);
            if (earlier.isPresent()) {
                return earlier.get();
            }
            Jobs.requireIdle(Transaction.on(pin.snapshot()), model);
            layouts.checkTrainable(model, order.nodes());
            Source source = feeds.freeze(model.definition().source(), pin.snapshot());
            Snapshot decidedAt = cluster.catalog()
                    .update(snapshot -> alreadyOrdered(snapshot, model, order).isPresent()
                            ? Transaction.on(snapshot).build()
                            : rider.apply(pin.guard(Jobs.submit(snapshot, Jobs.draft(snapshot, model, order, source))))
                                    .build());
            return alreadyOrdered(decidedAt, model, order)
                    .orElseGet(() -> new Accepted(Jobs.draft(decidedAt, model, order, source)));
        }
    }

    private static Optional<Receipt> alreadyOrdered(Snapshot snapshot, Model model, Order order) {
        if (!(order.extent() instanceof Order.ToVersion(long target))) {
            return Optional.empty();
        }
        return Versions.latest(snapshot, model)
                .filter(latest -> latest.number() >= target)
                .<Receipt>map(AlreadyThere::new)
                .or(() -> Jobs.activeOn(snapshot, model)
                        .filter(job -> job.terms().target().equals(OptionalLong.of(target)))
                        .map(Accepted::new));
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
    public LongFunction<Status> statuses() {
        return drivers.orElseThrow().statuses();
    }

    /** Of a job that runs or has just ended, in its layout's order. Empty if the leader has changed since. */
    public List<NodeProfile> profiles(long job) {
        return drivers.orElseThrow().profiles(job);
    }

    /** What each node that answers did last. */
    public Map<Member, Timeline> timelines() {
        return Timelines.gather(cluster);
    }

    /** Whether this node has a part in a running job. */
    public boolean isComputing() {
        return agents.filter(Agents::isBusy).isPresent();
    }

    public Layouts layouts() {
        return layouts;
    }

    @Override
    public void close() {
        drivers.ifPresent(Drivers::close);
        agents.ifPresent(Agents::close);
    }
}
