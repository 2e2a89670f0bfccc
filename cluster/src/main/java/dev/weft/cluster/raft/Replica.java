package dev.weft.cluster.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.rpc.Address;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.statemachine.SnapshotInfo;

/** One incarnation of a Ratis server. Every message to or from it passes a {@link VoterGate}. */
final class Replica implements AutoCloseable {
    private static final Logger log = Logger.get(Replica.class);
    private static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0x57454654, 1));

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(15);

    private final Address self;
    private final QuorumCaller quorumCaller;
    private final VoterGate gate = new VoterGate();
    private final StallDetector stalls = new StallDetector(Clock.SYSTEM);
    private final ClientId clientId = ClientId.randomId();
    private final CatalogMachine machine;
    private final RaftServer server;
    private final RaftServer.Division division;

    /** @param founders the voters, unless the log says otherwise */
    Replica(
            Path directory,
            Address self,
            Collection<Address> founders,
            QuorumCaller quorumCaller,
            Consumer<Snapshot> onSnapshot)
            throws IOException {
        this.self = self;
        this.quorumCaller = quorumCaller;
        RatisTransport transport = new RatisTransport(quorumCaller, self, this::mayVote, gate::termFloor);
        machine = new CatalogMachine(onSnapshot, index -> {
            stalls.progressed();
            transport.announceCommit(index);
        });
        DurableFiles.createDirectories(directory);
        server = RaftServer.newBuilder()
                .setServerId(Voters.id(self))
                .setGroup(RaftGroup.valueOf(GROUP, Voters.peers(founders)))
                .setProperties(RatisSettings.of(directory, founders.size() == 1))
                .setParameters(transport.asParameters())
                .setStateMachine(machine)
                .setOption(StartupOption.RECOVER)
                .build();
        try {
            division = server.getDivision(GROUP);
            server.start();
            syncDirectories(directory);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /** Ratis syncs its files, but not the directories that it makes for them. */
    private static void syncDirectories(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root, 2)) {
            for (Path directory : paths.filter(Files::isDirectory).toList()) {
                DurableFiles.sync(directory);
            }
        }
    }

    VoterGate gate() {
        return gate;
    }

    QuorumCaller quorumCaller() {
        return quorumCaller;
    }

    /**
     * Whether the replica still works. It does not once it has closed itself, as after a disk error, or has got stuck,
     * or has been superseded.
     */
    boolean isWorking() {
        return division.getInfo().isAlive() && !stalls.isStalled() && !quorumCaller.isSuperseded();
    }

    /** Whether this replica leads, and has committed an entry of its own term. */
    boolean isLeader() {
        return division.getInfo().isLeaderReady();
    }

    Optional<Address> leader() {
        return Optional.ofNullable(division.getInfo().getLeaderId()).map(Voters::address);
    }

    long term() {
        return Math.max(division.getInfo().getCurrentTerm(), gate.termFloor());
    }

    Voters voters() {
        return Voters.of(division.getRaftConf());
    }

    ReplicaStatus status(String clusterId) {
        // The term is read on both sides, so that leadership of one term is never claimed for another.
        long term = term();
        boolean leads = isLeader();
        LogPosition last = last();
        long termAfter = term();
        return new ReplicaStatus(
                self, clusterId, voters().all(), termAfter, last, gate.caughtUp(last), leads && term == termAfter);
    }

    boolean isCaughtUp() {
        return gate.caughtUp(last());
    }

    /** The index of the last commit, if this replica believes that it leads in the term. */
    OptionalLong commitIndexAsLeaderOf(long term) {
        boolean leads = isLeader();
        long index = readLog(RaftLog::getLastCommittedIndex);
        return leads && term() == term ? OptionalLong.of(index) : OptionalLong.empty();
    }

    boolean awaitApplied(long index, Deadline deadline) throws InterruptedException {
        boolean applied = machine.awaitApplied(index, deadline);
        if (!applied) {
            stalls.fellShort();
        }
        return applied;
    }

    /** On the leader, orders and applies a transaction. The result is empty if the transaction is too old to judge. */
    Optional<TransactionOutcome> submit(byte[] transaction, Deadline deadline) throws InterruptedException {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setCallId(CallId.getAndIncrement())
                .setServerId(server.getId())
                .setGroupId(GROUP)
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(CatalogMachine.entry(transaction))
                .build();
        RaftClientReply reply = await(() -> server.submitClientRequestAsync(request), deadline);
        return Optional.ofNullable(Json.read(reply.getMessage().getContent().toByteArray(), TransactionOutcome.class));
    }

    /** On the leader, changes the voters by joint consensus. */
    void setVoters(Collection<Address> expected, Collection<Address> voters, Deadline deadline)
            throws InterruptedException {
        SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(Voters.peers(expected))
                .setListenersInCurrentConf(List.of())
                .setServersInNewConf(Voters.peers(voters))
                .setListenersInNewConf(List.of())
                .build();
        SetConfigurationRequest request =
                new SetConfigurationRequest(clientId, server.getId(), GROUP, CallId.getAndIncrement(), arguments);
        await(() -> server.setConfigurationAsync(request), deadline);
    }

    /** On the leader, brings another voter up to date and has it call an election, which is held by the usual rules. */
    void handLeadTo(Address successor, Deadline deadline) throws InterruptedException {
        TransferLeadershipRequest request = new TransferLeadershipRequest(
                clientId,
                server.getId(),
                GROUP,
                CallId.getAndIncrement(),
                Voters.id(successor),
                deadline.remaining().toMillis());
        await(() -> server.transferLeadershipAsync(request), deadline);
    }

    StartLeaderElectionReplyProto takeLead(StartLeaderElectionRequestProto request) throws IOException {
        if (!isCaughtUp()) {
            throw new IOException("This gateway has not caught up");
        }
        return server.startLeaderElection(request);
    }

    private interface Request {
        CompletableFuture<RaftClientReply> send() throws IOException;
    }

    private static RaftClientReply await(Request request, Deadline deadline) throws InterruptedException {
        try {
            RaftClientReply reply = request.send().get(deadline.remaining().toNanos(), NANOSECONDS);
            if (!reply.isSuccess()) {
                throw new ClusterException("This gateway does not lead", reply.getException());
            }
            return reply;
        } catch (IOException
                | ExecutionException
                | TimeoutException
                | RejectedExecutionException
                | IllegalStateException e) {
            throw new ClusterException("The gateways did not agree in time", e);
        }
    }

    RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
        if (!mayVote(request)) {
            return RatisTransport.refusal(request, term());
        }
        // Ratis discounts votes from empty logs, by this field. The gate has already done that job, more exactly.
        return server.requestVote(request).toBuilder().clearLastEntry().build();
    }

    private boolean mayVote(RequestVoteRequestProto request) {
        // A pre-vote promises nothing. Refusing it for its term would keep the candidate from ever raising that term.
        long term = request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm();
        return gate.mayVote(term, LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry())), last());
    }

    AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
        if (isDeposed(request.getLeaderTerm())) {
            return AppendEntriesReplyProto.newBuilder()
                    .setServerReply(RatisTransport.refusal(request.getServerRequest()))
                    .setResult(AppendResult.NOT_LEADER)
                    .setTerm(term())
                    .build();
        }
        return server.appendEntries(request);
    }

    /**
     * Ratis loads an installed image in the background, and a second image that arrives meanwhile is deleted under it or
     * never loaded. So images are taken one at a time, and the last chunk is answered only after the load.
     */
    synchronized InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
            throws IOException, InterruptedException {
        if (isDeposed(request.getLeaderTerm())) {
            return InstallSnapshotReplyProto.newBuilder()
                    .setServerReply(RatisTransport.refusal(request.getServerRequest()))
                    .setResult(InstallSnapshotResult.NOT_LEADER)
                    .setTerm(term())
                    .build();
        }
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
            stalls.progressed();
            if (request.getSnapshotChunk().getDone()) {
                machine.awaitApplied(
                        request.getSnapshotChunk().getTermIndex().getIndex(), Deadline.after(LOAD_TIMEOUT));
            }
        }
        return reply;
    }

    private boolean isDeposed(long leaderTerm) throws IOException {
        if (gate.isShut()) {
            throw new IOException("This gateway does not yet know which leaders it may follow");
        }
        return leaderTerm < gate.termFloor();
    }

    private LogPosition last() {
        LogPosition inLog = LogPosition.of(readLog(RaftLog::getLastEntryTermIndex));
        SnapshotInfo image = machine.getLatestSnapshot();
        LogPosition inImage = image == null ? LogPosition.NONE : LogPosition.of(image.getTermIndex());
        return inLog.reaches(inImage) ? inLog : inImage;
    }

    /** The server may close at any moment, after a disk error or because the node is stopping. */
    private <T> T readLog(Function<RaftLog, T> reader) {
        try {
            return reader.apply(division.getRaftLog());
        } catch (IllegalStateException e) {
            throw new ClusterException("This gateway's replica has stopped", e);
        }
    }

    /** Ratis waits for all commits to be applied, which a stuck replica never does; so we wait only so long for Ratis. */
    @Override
    public void close() {
        Thread closing = Thread.ofPlatform().daemon().name("catalog-close").start(this::closeServer);
        Uninterruptibles.joinUninterruptibly(closing, CLOSE_TIMEOUT);
    }

    private void closeServer() {
        try {
            server.close();
        } catch (IOException e) {
            log.warn(e, "The catalog's replica did not close cleanly");
        }
    }
}
