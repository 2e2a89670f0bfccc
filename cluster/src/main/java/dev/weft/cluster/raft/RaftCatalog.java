package dev.weft.cluster.raft;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.SnapshotPublisher;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.raft.QuorumCaller.Stamp;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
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
    /** The operator's command to a waiting gateway. The answer says what it was waiting for, or is null. */
    public static final Endpoint<Void, String> FORCE = new Endpoint<>("raft.force", Void.class, String.class);

    private static final Endpoint<Void, TransactionOutcome> SUBMIT =
            new Endpoint<>("raft.submit", Void.class, TransactionOutcome.class);
    private static final Endpoint<Void, Long> READ_INDEX = new Endpoint<>("raft.read-index", Void.class, Long.class);
    private static final Endpoint<Address, Void> ADMIT = new Endpoint<>("raft.admit", Address.class, Void.class);

    /**
     * How long to wait for the leader. It is short enough for one call to the catalog to turn from a frozen leader to
     * its successor.
     */
    private static final Duration LEADER_TIMEOUT = Duration.ofMillis(1500);

    private static final Duration ADMIT_TIMEOUT = Duration.ofSeconds(30);

    private final Address self;
    private final Rpc rpc;
    private final SnapshotPublisher publisher;
    private final ReplicaSupervisor supervisor;
    private final Map<Address, Semaphore> questionPermits = new ConcurrentHashMap<>();
    private final SharedBarrier barrier = new SharedBarrier();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("catalog-poll-", 0).factory());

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
        this.rpc = rpc;
        this.publisher = new SnapshotPublisher(Snapshot.EMPTY, listenerThread);
        this.supervisor = new ReplicaSupervisor(directory, self, gateways, clusterId, rpc, threads, publisher::offer);
        serve(
                RatisTransport.VOTE,
                (replica, in) ->
                        replica.vote(RequestVoteRequestProto.parseFrom(in)).toByteArray());
        serve(
                RatisTransport.APPEND,
                (replica, in) ->
                        replica.append(AppendEntriesRequestProto.parseFrom(in)).toByteArray());
        serve(
                RatisTransport.INSTALL,
                (replica, in) -> replica.install(InstallSnapshotRequestProto.parseFrom(in))
                        .toByteArray());
        serve(
                RatisTransport.TAKE_LEAD,
                (replica, in) -> replica.takeLead(StartLeaderElectionRequestProto.parseFrom(in))
                        .toByteArray());
        serve(ReplicaStatus.ASK, (replica, _) -> Json.toBytes(replica.status(clusterId.get())));
        rpc.handle(READ_INDEX, _ -> confirmedCommitIndex());
        rpc.handleWithBytes(
                SUBMIT,
                in -> RpcMessage.of(replica()
                        .submit(in.data().array(), Deadline.after(CatalogRetries.PATIENCE))
                        .orElse(null)));
        rpc.handle(ADMIT, this::admit);
        rpc.handle(FORCE, _ -> force());
    }

    private interface ReplicaHandler {
        byte[] handle(Replica replica, ByteBuffer request) throws IOException, InterruptedException;
    }

    /**
     * Serves an endpoint. The replica that does the work also stamps the answer, even if another replica is opened
     * meanwhile.
     */
    private void serve(Endpoint<Stamp, Stamp> endpoint, ReplicaHandler handler) {
        rpc.handleWithBytes(endpoint, request -> {
            Replica replica = replica();
            return replica.quorumCaller().answer(request, bytes -> handler.handle(replica, bytes));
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
        long index = leader.equals(self)
                ? confirmedCommitIndex()
                : rpc.call(Peer.at(leader), READ_INDEX, null, deadline.remainingUpTo(LEADER_TIMEOUT));
        if (!replica().awaitApplied(index, deadline)) {
            throw new ClusterException("This gateway is still catching up");
        }
        return null;
    }

    /**
     * Raft's read index: our commit index, once a majority has said, after we read it, that it knows no later term.
     * Ratis has its own, but skips the majority when nothing was committed since the last read, and so lets a replaced
     * leader answer.
     */
    private long confirmedCommitIndex() {
        Replica replica = replica();
        long term = replica.term();
        long index = replica.commitIndexAsLeaderOf(term)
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
        return index;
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

    @Override
    public TransactionOutcome commit(Transaction transaction) {
        byte[] encoded = transaction.encode();
        Optional<TransactionOutcome> decided = CatalogRetries.repeat(deadline -> {
            Optional<TransactionOutcome> outcome = submit(encoded, deadline);
            if (outcome.isPresent()) {
                publisher.awaitRevision(outcome.get().revision(), deadline);
            }
            return outcome;
        });
        return decided.orElseThrow(CatalogState::forgotten);
    }

    private Optional<TransactionOutcome> submit(byte[] transaction, Deadline deadline) throws InterruptedException {
        Address leader = requireLeader();
        if (leader.equals(self)) {
            return replica().submit(transaction, Deadline.after(deadline.remainingUpTo(LEADER_TIMEOUT)));
        }
        RpcMessage<Void> request = new RpcMessage<>(null, ByteBuffer.wrap(transaction));
        return Optional.ofNullable(
                rpc.exchange(Peer.at(leader), SUBMIT, request, deadline.remainingUpTo(LEADER_TIMEOUT))
                        .value());
    }

    /** The gateway that leads, as far as this one knows. */
    public Optional<Address> leader() {
        return replica().leader();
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
        if (!replica().isCaughtUp()) {
            throw new ClusterException("This gateway is not answering, because "
                    + supervisor.rejoiner().reason());
        }
        return leader().orElseThrow(() -> new ClusterException("The gateways have no leader"));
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

    private Void admit(Address newcomer) throws InterruptedException {
        Set<Address> voters = replica().voters().current();
        Set<Address> vacant = new HashSet<>(voters);
        Snapshot snapshot = snapshot();
        vacant.removeIf(voter -> !MembershipRules.wasRemoved(snapshot, voter));
        Set<Address> next = new HashSet<>(voters);
        if (next.add(newcomer)) {
            next.remove(vacant.stream()
                    .findAny()
                    .orElseThrow(() -> new ClusterException("The cluster's gateways are " + voters
                            + "; remove one of them to make room for " + newcomer)));
            replica().setVoters(voters, next, Deadline.after(ADMIT_TIMEOUT));
        }
        return null;
    }

    private String force() {
        if (replica().isCaughtUp()) {
            return null;
        }
        Rejoiner rejoiner = supervisor.rejoiner();
        String reason = rejoiner.reason();
        rejoiner.force();
        return reason;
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

    @Override
    public boolean isLeader() {
        return supervisor.leads();
    }

    @Override
    public void close() {
        supervisor.close();
    }
}
