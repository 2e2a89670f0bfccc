package dev.weft.cluster.raft;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.base.Json;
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
import dev.weft.cluster.raft.QuorumCaller.Stamp;
import dev.weft.cluster.raft.RatisTransport.FromLeader;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;

/** The catalog on a gateway. Commits go to the leader; reads are served from the local replica, behind a barrier. */
public final class RaftCatalog implements Catalog, AutoCloseable {
    /** The key of the cluster's id. */
    public static final String CLUSTER_KEY = "cluster/id";

    /** The operator's two commands to a waiting gateway. All gateways get the first before any gets the second. */
    public static final Endpoint<Boolean, String> PREPARE_RECOVERY =
            new Endpoint<>("raft.prepare-recovery", Boolean.class, String.class);

    public static final Endpoint<Void, RecoveryAnswer> RECOVER =
            new Endpoint<>("raft.recover", Void.class, RecoveryAnswer.class);

    private static final Logger log = Logger.get(RaftCatalog.class);
    private static final Endpoint<String, TransactionOutcome> SUBMIT =
            new Endpoint<>("raft.submit", String.class, TransactionOutcome.class);
    private static final Endpoint<Void, LogPosition> LAST_COMMIT =
            new Endpoint<>("raft.last-commit", Void.class, LogPosition.class);
    private static final Endpoint<Address, Void> ADMIT = new Endpoint<>("raft.admit", Address.class, Void.class);

    /**
     * How long to wait for the leader. It is short enough for one call to the catalog to turn from a frozen leader to
     * its successor.
     */
    private static final Duration LEADER_TIMEOUT = Duration.ofMillis(1500);

    /** How long the leader waits for its disks before it says that they are slow, which is within that time. */
    private static final Duration SUBMIT_WAIT = Duration.ofSeconds(1);

    /** How long a commit waits for a leader whose disks are slow. A disk that takes longer counts as failed. */
    private static final Duration SLOW_DISK_PATIENCE = Duration.ofSeconds(30);

    private static final Duration ADMIT_TIMEOUT = Duration.ofSeconds(30);

    private final Address self;
    private final Supplier<String> clusterId;
    private final Rpc rpc;
    private final SnapshotPublisher publisher;
    private final ReplicaSupervisor supervisor;
    private final Map<Address, Semaphore> questionPermits = new ConcurrentHashMap<>();
    private final SharedBarrier barrier = new SharedBarrier();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("catalog-poll-", 0).factory());
    private final AtomicReference<Reign> reign = new AtomicReference<>();

    /**
     * @param rpc for the gateways alone, and served by platform threads so that no other work can delay an election
     * @param clusterId empty until the disk has belonged to a cluster
     */
    public RaftCatalog(
            Path directory,
            Address self,
            List<Address> gateways,
            Supplier<String> clusterId,
            Rpc rpc,
            Executor listenerThread) {
        this.self = self;
        this.clusterId = clusterId;
        this.rpc = rpc;
        this.publisher = new SnapshotPublisher(Snapshot.EMPTY, listenerThread);
        this.supervisor = new ReplicaSupervisor(directory, self, gateways, clusterId, rpc, threads, publisher::offer);
        serve(
                RatisTransport.VOTE,
                (replica, in) ->
                        replica.vote(RequestVoteRequestProto.parseFrom(in)).toByteArray());
        serve(RatisTransport.APPEND, (replica, in) -> {
            FromLeader sent = FromLeader.decode(in);
            return replica.append(AppendEntriesRequestProto.parseFrom(sent.message()), sent.commitIndex())
                    .toByteArray();
        });
        serve(RatisTransport.INSTALL, (replica, in) -> {
            FromLeader sent = FromLeader.decode(in);
            return replica.install(InstallSnapshotRequestProto.parseFrom(sent.message()), sent.commitIndex())
                    .toByteArray();
        });
        serve(
                RatisTransport.TAKE_LEAD,
                (replica, in) -> replica.takeLead(StartLeaderElectionRequestProto.parseFrom(in))
                        .toByteArray());
        serve(ReplicaStatus.ASK, (replica, _) -> Json.toBytes(replica.status(clusterId.get())));
        rpc.handle(LAST_COMMIT, _ -> lastCommitForReader());
        rpc.handleWithBytes(
                SUBMIT,
                in -> RpcMessage.of(reign().submit(in.value(), in.data().array(), Deadline.after(SUBMIT_WAIT))
                        .orElse(null)));
        rpc.handle(Witness.TESTIFY, this::hear);
        rpc.handle(ADMIT, this::admit);
        rpc.handle(
                PREPARE_RECOVERY, agreed -> supervisor.prepareRecovery(agreed).orElse(null));
        CatalogPreview.serve(
                rpc,
                this::replica,
                () -> supervisor.whyNotAnswering().isPresent()
                        || Timeline.doubtIn(latest()).isPresent());
        rpc.handle(RECOVER, _ -> supervisor.recover(Timeline.doubtIn(latest())));
    }

    private interface ReplicaHandler {
        byte[] handle(Replica replica, ByteBuffer request) throws IOException, InterruptedException;
    }

    /**
     * Serves an endpoint. The replica that does the work also stamps the answer, even if another replica is opened
     * meanwhile. The answer of one that has stopped is withheld, since its successor does not know of it.
     */
    private void serve(Endpoint<Stamp, Stamp> endpoint, ReplicaHandler handler) {
        rpc.handleWithBytes(endpoint, request -> {
            Replica replica = replica();
            if (endpoint != ReplicaStatus.ASK) {
                replica.quorumCaller().checkSameCluster(request.value());
            }
            RpcMessage<Stamp> answer;
            try {
                answer = replica.quorumCaller().answer(request, bytes -> handler.handle(replica, bytes));
            } catch (OutOfMemoryError e) {
                throw Indivisible.cutShortBy(e);
            }
            if (replica.whyStopped().isPresent()) {
                throw new GatewayNotAnswering(replica.whyStopped().get());
            }
            return answer;
        });
    }

    @Override
    public Snapshot snapshot(String... prefixes) {
        return CatalogRetries.repeat(deadline -> {
            barrier.pass(this::catchUpWithLeader, deadline);
            return publisher.latest();
        });
    }

    private Void catchUpWithLeader(Deadline deadline) throws InterruptedException {
        Address leader = requireLeader();
        Replica replica = replica();
        LogPosition lastCommit = leader.equals(self)
                ? lastCommitForReader()
                : rpc.call(Peer.at(leader), LAST_COMMIT, null, deadline.remainingUpTo(LEADER_TIMEOUT));
        awaitApplied(replica, lastCommit, deadline);
        replica.gate().vouchedFor();
        return null;
    }

    private static void awaitApplied(Replica replica, LogPosition position, Deadline deadline)
            throws InterruptedException {
        if (!replica.awaitApplied(position, deadline)) {
            throw new ClusterException("This gateway is still catching up");
        }
    }

    private LogPosition lastCommitForReader() {
        Replica replica = replica();
        Lead lead = confirmLead(replica);
        reignOf(replica, lead).checkAnswers();
        return lead.lastCommit();
    }

    /** @param unvouched whether a gateway of the confirming majority may be on an old disk that nobody has noticed */
    private record Lead(LogPosition lastCommit, boolean unvouched) {}

    /**
     * Raft's read index: our last commit, once a majority has said, after we read it, that it knows no later term.
     * Ratis has its own, but skips the majority when nothing was committed since the last read, and so lets a replaced
     * leader answer.
     */
    private Lead confirmLead(Replica replica) {
        long term = replica.term();
        LogPosition lastCommit = replica.lastCommitAsLeaderOf(term)
                .orElseThrow(() -> new ClusterException("This gateway does not lead"));
        Voters voters = replica.voters();
        Predicate<List<ReplicaStatus>> confirmed = answers -> {
            List<Address> loyal = new ArrayList<>(List.of(self));
            answers.stream()
                    .filter(one -> one.caughtUp() && one.term() <= term)
                    .forEach(one -> loyal.add(one.address()));
            return voters.isMajority(loyal);
        };
        List<Address> others =
                voters.all().stream().filter(voter -> !voter.equals(self)).toList();
        BooleanSupplier answersCount = replica.quorumCaller().watchAnswers();
        List<ReplicaStatus> answers =
                FanOut.gather(others, other -> askStatus(replica, other), confirmed, LEADER_TIMEOUT, threads);
        if (!confirmed.test(answers) || !answersCount.getAsBoolean()) {
            throw new ClusterException("No majority confirms that this gateway leads");
        }
        return new Lead(
                lastCommit, replica.gate().isUnvouched() || answers.stream().anyMatch(ReplicaStatus::unvouched));
    }

    /** @throws ClusterException if this gateway does not lead, or the catalog is in doubt */
    private Reign reign() {
        Replica replica = replica();
        Reign known = reign.get();
        if (known == null || !known.isOf(replica, replica.term()) || !replica.isLeader()) {
            return reignOf(replica, confirmLead(replica));
        }
        checkUndoubted();
        return known;
    }

    /** Every read and change comes by here first, so the first call of a term sees just what the leader inherited. */
    private synchronized Reign reignOf(Replica replica, Lead lead) {
        checkUndoubted();
        long term = lead.lastCommit().term();
        if (reign.get() == null || !reign.get().isOf(replica, term)) {
            if (replica != replica() || replica.term() != term) {
                throw new ClusterException("This gateway does not lead");
            }
            reign.set(new Reign(replica, term, latest(), lead.unvouched()));
        }
        return reign.get();
    }

    private void checkUndoubted() {
        Optional<Timeline.Doubt> doubt = Timeline.doubtIn(latest());
        if (doubt.isPresent()) {
            throw new GatewayNotAnswering(doubt.get().reason());
        }
    }

    /**
     * Asks another gateway for its status. The questions under way are limited, since a frozen gateway would otherwise
     * hold a thread and a connection for every read.
     */
    private ReplicaStatus askStatus(Replica asker, Address other) {
        Semaphore permits = questionPermits.computeIfAbsent(other, _ -> new Semaphore(16));
        if (!permits.tryAcquire()) {
            throw new ClusterException("The gateway at " + other + " is not answering");
        }
        try {
            return ReplicaStatus.ask(other, asker.quorumCaller(), LEADER_TIMEOUT);
        } finally {
            permits.release();
        }
    }

    /** Waits longer than for a majority, for as long as there are signs that the change only waits for a disk. */
    @Override
    public TransactionOutcome commit(Transaction transaction) {
        byte[] encoded = transaction.encode();
        Deadline patience = Deadline.after(SLOW_DISK_PATIENCE);
        AtomicReference<Deadline> underWayUntil = new AtomicReference<>(Deadline.after(Duration.ZERO));
        Runnable underWay = () -> underWayUntil.set(Deadline.after(LEADER_TIMEOUT));
        while (true) {
            Optional<TransactionOutcome> decided;
            try {
                decided =
                        CatalogRetries.repeat(deadline -> decide(transaction.requestId(), encoded, underWay, deadline));
            } catch (CatalogUnavailable e) {
                if (underWayUntil.get().passed()
                        || patience.passed()
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                continue;
            }
            return decided.orElseThrow(CatalogState::forgotten);
        }
    }

    /** Returns an outcome only once {@link #latest} shows it, since callers look there for what they have committed. */
    private Optional<TransactionOutcome> decide(String id, byte[] transaction, Runnable underWay, Deadline deadline)
            throws InterruptedException {
        Optional<TransactionOutcome> outcome;
        try {
            outcome = submit(id, transaction, deadline);
        } catch (ClusterException e) {
            if (RemoteFailure.of(e).is(Replica.StillWriting.class)) {
                underWay.run();
            }
            throw e;
        }
        if (outcome.isPresent() && !publisher.awaitRevision(outcome.get().revision(), deadline)) {
            underWay.run();
            throw new ClusterException("This gateway is still catching up");
        }
        return outcome;
    }

    private Optional<TransactionOutcome> submit(String id, byte[] transaction, Deadline deadline)
            throws InterruptedException {
        Address leader = requireLeader();
        if (leader.equals(self)) {
            return reign().submit(id, transaction, Deadline.after(deadline.remainingUpTo(SUBMIT_WAIT)));
        }
        RpcMessage<String> request = new RpcMessage<>(id, ByteBuffer.wrap(transaction));
        return Optional.ofNullable(
                rpc.exchange(Peer.at(leader), SUBMIT, request, deadline.remainingUpTo(LEADER_TIMEOUT))
                        .value());
    }

    /** The gateway that leads, as far as this one knows. */
    public Optional<Address> leader() {
        return supervisor.leader();
    }

    /** @throws ClusterException if this gateway does not lead, or the other does not soon after */
    public void handLeadTo(Address successor) {
        try {
            replica().handLeadTo(successor, Deadline.after(LEADER_TIMEOUT.multipliedBy(2)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("Interrupted while handing over the lead", e);
        }
    }

    private Address requireLeader() {
        Optional<String> reason = supervisor.whyNotAnswering();
        if (reason.isPresent()) {
            throw new GatewayNotAnswering(reason.get());
        }
        checkUndoubted();
        return leader().orElseThrow(() -> new ClusterException("The gateways have no leader"));
    }

    /** Has this gateway pass what each {@link Witness} has seen to the leader, which a worker may not know or reach. */
    public void hearWitnesses(Rpc workers) {
        workers.handle(Witness.TESTIFY, testimony -> {
            Address leader = requireLeader();
            return leader.equals(self)
                    ? hear(testimony)
                    : rpc.call(Peer.at(leader), Witness.TESTIFY, testimony, LEADER_TIMEOUT);
        });
    }

    /** On the leader, returns what the worker is to remember from now on, which includes all that it had seen. */
    private Timeline.Sighting hear(Witness.Testimony testimony) throws InterruptedException {
        requireLeader();
        Reign current = reign();
        Snapshot latest = latest();
        if (!latest.get(CLUSTER_KEY, String.class).equals(Optional.of(testimony.clusterId()))) {
            throw new ClusterException("That node is no witness for this cluster");
        }
        if (testimony.contradicts(latest)) {
            // The worker may be ahead of a leader that was replaced, or is slow to apply. Only a fresh read is proof.
            Replica replica = replica();
            Lead lead = confirmLead(replica);
            Deadline deadline = Deadline.after(LEADER_TIMEOUT);
            awaitApplied(replica, lead.lastCommit(), deadline);
            current = reignOf(replica, lead);
            latest = latest();
            if (testimony.contradicts(latest)) {
                Timeline.Doubt doubt = new Timeline.Doubt(testimony.node(), testimony.newestRevision());
                log.error("The gateways stop answering, because %s", doubt.reason());
                current.object(doubt, latest, deadline);
                throw new GatewayNotAnswering(doubt.reason());
            }
        }
        current.heard(testimony.node());
        return Timeline.Sighting.of(latest);
    }

    /** If the leader does not count this gateway as a voter, asks for the vote of a gateway that has been removed. */
    public void claimVote(List<Address> gateways) {
        for (ReplicaStatus other : FanOut.gather(
                gateways, gateway -> askStatus(replica(), gateway), _ -> false, LEADER_TIMEOUT, threads)) {
            if (other.leader() && !other.voters().contains(self)) {
                rpc.call(Peer.at(other.address()), ADMIT, self, ADMIT_TIMEOUT);
            }
        }
    }

    /**
     * On the leader, gives the vote of a removed gateway to a running member that has none. A gateway that was removed may start
     * again and join just while its own vote passes to a newcomer.
     */
    public void restoreVotes() {
        if (!isLeader()) {
            return;
        }
        try {
            Snapshot latest = latest();
            Set<Address> voters = replica().voters().current();
            if (voters.stream().anyMatch(voter -> MembershipRules.wasRemoved(latest, voter))) {
                for (Member member : Member.allIn(latest)) {
                    if (member.gateway() && !voters.contains(member.address()) && answers(member.address())) {
                        admit(member.address());
                    }
                }
            }
        } catch (ClusterException _) {
            // The lead or the voters have changed meanwhile, and the next call sees how.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private Void admit(Address newcomer) throws InterruptedException {
        Set<Address> voters = replica().voters().current();
        Snapshot snapshot = snapshot();
        Set<Address> next = new HashSet<>(voters);
        if (next.add(newcomer)) {
            next.remove(voters.stream()
                    .filter(voter -> MembershipRules.wasRemoved(snapshot, voter))
                    .findAny()
                    .or(() -> voters.stream()
                            .filter(voter -> isGone(snapshot, voter))
                            .findAny())
                    .orElseThrow(() -> new ClusterException("The cluster's gateways are " + voters
                            + "; remove one of them to make room for " + newcomer)));
            replica().setVoters(voters, next, Deadline.after(ADMIT_TIMEOUT));
        }
        return null;
    }

    /**
     * Whether no gateway is left at a voter's address, as after a worker has taken it. One that has its vote and has still
     * to join is no member either, but it answers.
     */
    private boolean isGone(Snapshot snapshot, Address voter) {
        return Member.allIn(snapshot).stream()
                        .noneMatch(
                                member -> member.gateway() && member.address().equals(voter))
                && !answers(voter);
    }

    private boolean answers(Address gateway) {
        try {
            ReplicaStatus.ask(gateway, replica().quorumCaller(), LEADER_TIMEOUT);
            return true;
        } catch (Unreachable _) {
            return false;
        }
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
    public int voterCount() {
        return supervisor.voterCount();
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
        supervisor.close();
    }
}
