package dev.weft.cluster.raft;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.SnapshotPublisher;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.Whereabouts;
import dev.weft.cluster.raft.jury.Onlooker;
import dev.weft.cluster.raft.jury.Timeline;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.rejoin.RecoveryAnswer;
import dev.weft.cluster.raft.rejoin.Survivors;
import dev.weft.cluster.raft.replica.CatalogPreview;
import dev.weft.cluster.raft.replica.Farewells;
import dev.weft.cluster.raft.replica.Proposer;
import dev.weft.cluster.raft.replica.Replica;
import dev.weft.cluster.raft.replica.ReplicaService;
import dev.weft.cluster.raft.replica.ReplicaSupervisor;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The catalog on a gateway. Commits go to the leader; reads are served from the local replica, behind a barrier. */
public final class RaftCatalog implements Catalog, AutoCloseable {
    /** The key of the cluster's id. */
    public static final String CLUSTER_KEY = "cluster/id";

    /** The operator's three commands to a waiting gateway. All gateways get one before any gets the next. */
    public static final Endpoint<Survivors, RecoveryAnswer> GIVE_WAY =
            new Endpoint<>("raft.give-way", Survivors.class, RecoveryAnswer.class);

    public static final Endpoint<Boolean, String> PREPARE_RECOVERY =
            new Endpoint<>("raft.prepare-recovery", Boolean.class, String.class);

    public static final Endpoint<Survivors, RecoveryAnswer> RECOVER =
            new Endpoint<>("raft.recover", Survivors.class, RecoveryAnswer.class);

    private static final Endpoint<String, TransactionOutcome> SUBMIT =
            new Endpoint<>("raft.submit", String.class, TransactionOutcome.class);
    private static final Endpoint<Void, LogPosition> LAST_COMMIT =
            new Endpoint<>("raft.last-commit", Void.class, LogPosition.class);

    private static final Endpoint<Void, Boolean> AWAITS_DISKS =
            new Endpoint<>("raft.awaits-disks", Void.class, Boolean.class);
    private static final Endpoint<Instant, Instant> SETTLE =
            new Endpoint<>("raft.settle", Instant.class, Instant.class);
    private static final Endpoint<Leaving, String> MAY_LEAVE =
            new Endpoint<>("raft.may-leave", Leaving.class, String.class);

    /** How long the leader waits for its disks before it says that they are slow, which is within {@link Leadership#TIMEOUT}. */
    private static final Duration SUBMIT_WAIT = Duration.ofSeconds(1);

    /** A wait that begins just before this, and those of a listing behind it, end within the 40 s that are promised. */
    private static final Duration LONG_OUTAGE = Duration.ofSeconds(20);

    private record Leaving(Set<Address> leavers, Set<Address> staying) {}

    private final Address self;
    private final Rpc rpc;
    private final SnapshotPublisher publisher;
    private final ReplicaSupervisor supervisor;
    private final GatewayClocks clocks;
    private final Leadership leadership;
    private final VoterChanges voterChanges;
    private final Summons summons;
    private final SlowElection slowElection;
    private final Farewells farewells;
    private final Whereabouts whereabouts = new Whereabouts();
    private final SharedBarrier barrier = new SharedBarrier();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("catalog-poll-", 0).factory());

    /** Until when the leader's word holds that the panel's disks are what keeps the catalog waiting. */
    private volatile Deadline panelSlowUntil = Deadline.after(Duration.ZERO);

    /**
     * @param rpc for the gateways alone, and served by platform threads so that no other work can delay an election
     * @param workers for the calls to witnesses
     * @param clusterId empty until the disk has belonged to a cluster
     * @param foundingObstacle why a gateway that knows no cluster may not begin one. It continues a sentence after "because"
     */
    public RaftCatalog(
            Path directory,
            Address self,
            List<Address> gateways,
            Supplier<String> clusterId,
            Supplier<Optional<String>> foundingObstacle,
            Rpc rpc,
            Rpc workers,
            Executor listenerThread) {
        this.self = self;
        this.rpc = rpc;
        this.publisher = new SnapshotPublisher(Snapshot.EMPTY, listenerThread);
        var incarnations = new Incarnations(directory.resolveSibling(Incarnations.FILE_NAME));
        this.supervisor = new ReplicaSupervisor(
                directory,
                self,
                gateways,
                clusterId,
                () -> clusterId.get().isEmpty()
                                && publisher.latest().get(CLUSTER_KEY).isEmpty()
                        ? foundingObstacle.get()
                        : Optional.empty(),
                rpc,
                incarnations,
                new PanelCaller(workers, () -> clusterKnownBy(clusterId), whereabouts, incarnations, threads),
                publisher::offer);
        this.clocks = new GatewayClocks(self, InstantSource.system(), Clock.SYSTEM);
        this.leadership = new Leadership(supervisor, publisher::latest, clocks);
        this.summons = new Summons(supervisor, publisher::latest, workers, whereabouts, threads);
        this.slowElection = new SlowElection(supervisor);
        this.voterChanges = new VoterChanges(this, supervisor, self, rpc, threads);
        this.farewells = new Farewells(workers, incarnations, threads);
        farewells.serve(() -> supervisor.whyNotAnswering().isEmpty());
        new ReplicaService(rpc, supervisor).serve(clusterId, farewells);
        voterChanges.serve();
        rpc.handle(LAST_COMMIT, _ -> leadership.readIndex());
        rpc.handle(
                MAY_LEAVE,
                asked -> leadership.leaversWaitFor(asked.leavers, asked.staying).orElse(null));
        rpc.handle(AWAITS_DISKS, _ -> leadership.awaitsWitnessesDisks());
        rpc.handle(SETTLE, leadership::settleUpTo);
        rpc.handle(GatewayClocks.COMPARE, clocks::answer);
        rpc.handleWithBytes(
                SUBMIT,
                in -> RpcMessage.of(leadership
                        .reign()
                        .submit(in.value(), in.data().array(), Deadline.after(SUBMIT_WAIT))
                        .orElse(null)));
        rpc.handle(Onlooker.TESTIFY, testimony -> {
            whereabouts.note(testimony.node(), testimony.address());
            return leadership.hear(testimony);
        });
        rpc.handle(
                PREPARE_RECOVERY, agreed -> supervisor.prepareRecovery(agreed).orElse(null));
        CatalogPreview.serve(
                rpc,
                supervisor::replica,
                () -> supervisor.whyNotAnswering().or(supervisor::whyHeldUp).isPresent()
                        || Timeline.doubtIn(latest()).isPresent());
        rpc.handle(Survivors.ACCOUNT, _ -> supervisor.account());
        rpc.handle(GIVE_WAY, supervisor::giveWay);
        rpc.handle(RECOVER, survivors -> supervisor.recover(survivors, Timeline.doubtIn(latest())));
    }

    /** A gateway that began on an empty disk may lead before it has joined, and vacant seats serve only a caller that names its cluster. */
    private String clusterKnownBy(Supplier<String> identity) {
        String own = identity.get();
        return own.isEmpty() ? publisher.latest().get(CLUSTER_KEY, String.class).orElse("") : own;
    }

    /** A read waits for the changes that are under way, so it is as patient with the witnesses' disks as they are. */
    @Override
    public Snapshot snapshot(String... prefixes) {
        return outlastingSlowDisks(
                () -> panelSlowUntil,
                patience -> CatalogRetries.repeat(deadline -> {
                    barrier.pass(end -> catchUpWithLeader(end, patience), deadline);
                    return summons.witnessed(deadline);
                }));
    }

    /** Makes a call again for as long as there are signs that it only waits for a disk. */
    private <T> T outlastingSlowDisks(Supplier<Deadline> signsLapse, Function<Deadline, T> call) {
        Deadline patience = Deadline.after(CatalogRetries.SLOW_DISK_PATIENCE);
        while (true) {
            try {
                return call.apply(patience);
            } catch (CatalogUnavailable e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                Optional<String> slow = slowElection.reason();
                if (patience.passed() || (signsLapse.get().passed() && slow.isEmpty())) {
                    throw slow.map(why -> CatalogRetries.unavailable(new GatewayNotAnswering(why)))
                            .orElse(e);
                }
            }
        }
    }

    private Void catchUpWithLeader(Deadline deadline, Deadline patience) throws InterruptedException {
        Address leader = leadership.requireLeader();
        Replica replica = replica();
        LogPosition lastCommit =
                leader.equals(self) ? leadership.readIndex() : call(leader, LAST_COMMIT, null, deadline);
        replica.awaitApplied(lastCommit, outwaitPanel(leader, lastCommit, deadline, patience));
        replica.gate().vouchedFor();
        replica.coldStart().end();
        return null;
    }

    /**
     * Waits for a change, and puts the deadline off whenever the leader says that witnesses are still syncing. A round that began
     * afresh would wait for a later change each time.
     */
    private Deadline outwaitPanel(Address leader, LogPosition change, Deadline deadline, Deadline patience)
            throws InterruptedException {
        while (true) {
            Deadline step = Deadline.after(deadline.remainingUpTo(SUBMIT_WAIT));
            if (replica().machine().awaitApplied(change, step) || !step.passed() || deadline.passed()) {
                return deadline;
            }
            if (awaitsWitnessesDisks(leader, deadline)) {
                if (patience.passed()) {
                    throw new GatewayNotAnswering("the disks of the workers that witness the commits are slow");
                }
                deadline = Deadline.after(CatalogRetries.PATIENCE);
                panelSlowUntil = deadline;
            }
        }
    }

    private boolean awaitsWitnessesDisks(Address leader, Deadline deadline) throws InterruptedException {
        try {
            return leader.equals(self) ? leadership.awaitsWitnessesDisks() : call(leader, AWAITS_DISKS, null, deadline);
        } catch (ClusterException _) {
            return false;
        }
    }

    @Override
    public TransactionOutcome commit(Transaction transaction) {
        byte[] encoded = transaction.encode();
        AtomicReference<Deadline> underWayUntil = new AtomicReference<>(Deadline.after(Duration.ZERO));
        Runnable underWay = () -> underWayUntil.set(Deadline.after(Leadership.TIMEOUT));
        return outlastingSlowDisks(
                        underWayUntil::get,
                        _ -> CatalogRetries.repeat(
                                isInLongOutage() ? Duration.ZERO : CatalogRetries.PATIENCE,
                                deadline -> decide(transaction.requestId(), encoded, underWay, deadline)))
                .orElseThrow(CatalogState::forgotten);
    }

    /** Returns an outcome only once {@link #latest} shows it, since callers look there for what they have committed. */
    private Optional<TransactionOutcome> decide(String id, byte[] transaction, Runnable underWay, Deadline deadline)
            throws InterruptedException {
        Optional<TransactionOutcome> outcome;
        try {
            outcome = submit(id, transaction, deadline);
        } catch (ClusterException e) {
            if (RemoteFailure.of(e).is(Proposer.StillWriting.class)) {
                underWay.run();
            }
            throw e;
        }
        if (outcome.isPresent() && !publisher.awaitRevision(outcome.get().revision(), deadline)) {
            underWay.run();
            throw new ClusterException("This gateway is still catching up");
        }
        summons.witnessed(deadline);
        return outcome;
    }

    private Optional<TransactionOutcome> submit(String id, byte[] transaction, Deadline deadline)
            throws InterruptedException {
        Address leader = leadership.requireLeader();
        if (leader.equals(self)) {
            return leadership.reign().submit(id, transaction, Deadline.after(deadline.remainingUpTo(SUBMIT_WAIT)));
        }
        RpcMessage<String> request = new RpcMessage<>(id, ByteBuffer.wrap(transaction));
        return Optional.ofNullable(exchange(leader, SUBMIT, request, deadline).value());
    }

    private <Q, R> R call(Address leader, Endpoint<Q, R> endpoint, @Nullable Q request, Deadline deadline) {
        return exchange(leader, endpoint, RpcMessage.of(request), deadline).value();
    }

    /** A leader may wait for silent witnesses for as long as we wait for it. */
    private <Q, R> RpcMessage<R> exchange(
            Address leader, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Deadline deadline) {
        try {
            return rpc.exchange(Peer.at(leader), endpoint, request, deadline.remainingUpTo(Leadership.TIMEOUT));
        } catch (Unreachable e) {
            throw supervisor
                    .whyLeaderWaits()
                    .<ClusterException>map(GatewayNotAnswering::new)
                    .orElse(e);
        }
    }

    @Override
    public Instant now() {
        return clocks.instant();
    }

    @Override
    public Instant settleUpTo(Instant moment) {
        return outlastingSlowDisks(
                () -> panelSlowUntil,
                _ -> CatalogRetries.repeat(deadline -> {
                    Address leader = leadership.requireLeader();
                    return leader.equals(self) ? leadership.settleUpTo(moment) : call(leader, SETTLE, moment, deadline);
                }));
    }

    @Override
    public Optional<String> leaversWaitFor(Set<Address> leavers, Set<Address> staying) {
        return CatalogRetries.repeat(deadline -> {
            Address leader = leadership.requireLeader();
            return leader.equals(self)
                    ? leadership.leaversWaitFor(leavers, staying)
                    : Optional.ofNullable(call(leader, MAY_LEAVE, new Leaving(leavers, staying), deadline));
        });
    }

    /** Keeps reading the other gateways' clocks. Until all have joined, those are the configured ones. */
    public Registration compareClocks(List<Address> configured) {
        return BackgroundLoop.start("catalog-clocks", () -> GatewayClocks.PERIOD, () -> {
            List<Address> joined = Member.allIn(latest()).stream()
                    .filter(Member::gateway)
                    .map(Member::address)
                    .toList();
            clocks.compareWith(
                    joined.size() < configured.size() ? configured : joined,
                    (gateway, ours) -> rpc.call(Peer.at(gateway), GatewayClocks.COMPARE, ours, GatewayClocks.TIMEOUT));
        });
    }

    /** Why this gateway takes no part in the catalog, if it does not. It continues a sentence after "because". */
    public Optional<String> whyNotAnswering() {
        return supervisor.whyNotAnswering();
    }

    @Override
    public Optional<String> whyUnavailable() {
        return whyNotAnswering()
                .or(() -> Timeline.doubtIn(latest()).map(Timeline.Doubt::reason))
                .or(supervisor::whyLeaderWaits);
    }

    /** The gateway that leads, as far as this one knows. */
    public Optional<Address> leader() {
        return supervisor.leader();
    }

    /** @throws ClusterException if this gateway does not lead, or the other does not soon after */
    public void handLeadTo(Address successor) {
        try {
            replica().proposer().handLeadTo(successor, Deadline.after(Leadership.TIMEOUT.multipliedBy(2)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("Interrupted while handing over the lead", e);
        }
    }

    /**
     * Has this gateway pass what each {@link Onlooker} has seen to the leader, which a worker may not know or reach.
     *
     * @param onWorker is given each worker's address and the id of its cluster
     */
    public void hearOnlookers(Rpc workers, BiConsumer<Address, String> onWorker) {
        workers.handle(Onlooker.TESTIFY, testimony -> {
            onWorker.accept(testimony.address(), testimony.clusterId());
            whereabouts.note(testimony.node(), testimony.address());
            Address leader = leadership.requireLeader();
            return leader.equals(self)
                    ? leadership.hear(testimony)
                    : rpc.call(Peer.at(leader), Onlooker.TESTIFY, testimony, Leadership.TIMEOUT);
        });
    }

    /** On the leader, keeps workers ready to witness the commits. */
    public Registration keepWitnesses(Supplier<List<Member>> alive, Predicate<Member> isWell) {
        return BackgroundLoop.start(
                "catalog-panel",
                () -> PanelKeeper.PERIOD,
                new PanelKeeper(this, supervisor, leadership, summons, alive, isWell)::step);
    }

    /** See {@link VoterChanges#claimVote}. */
    public void claimVote(List<Address> gateways) {
        voterChanges.claimVote(gateways);
    }

    /** See {@link VoterChanges#restoreVotes}. */
    public void restoreVotes() {
        voterChanges.restoreVotes();
    }

    private Replica replica() {
        return supervisor.replica();
    }

    @Override
    public Snapshot latest() {
        return publisher.latest();
    }

    @Override
    public void follow(String prefix) {}

    @Override
    public Registration onChange(Consumer<Snapshot> listener) {
        return publisher.onChange(listener);
    }

    /** Whether this gateway leads although it has been drained, which leaves it its vote until it is replaced. */
    public boolean leadsThoughRemoved() {
        return supervisor.leads() && MembershipRules.wasRemoved(latest(), self);
    }

    /** A drained gateway hears no heartbeats and takes every node for dead, so it must not do a leader's work. */
    @Override
    public boolean isLeader() {
        return supervisor.leads() && !MembershipRules.wasRemoved(latest(), self);
    }

    @Override
    public boolean isInLongOutage() {
        return supervisor.lengthOfOutage().compareTo(LONG_OUTAGE) > 0;
    }

    @Override
    public int voterCount() {
        return supervisor.voterCount();
    }

    @Override
    public boolean awaitsSlowWitnesses() {
        return summons.awaitsSlowDisks()
                || !panelSlowUntil.passed()
                || slowElection.reason().isPresent();
    }

    @Override
    public boolean isCatchingUp() {
        return replica().isPartWayThroughCatchUp();
    }

    @Override
    public long progressOf(Address gateway) {
        return replica().acknowledgedBy(gateway);
    }

    @Override
    public void close() {
        supervisor.closeWith(farewells);
    }
}
