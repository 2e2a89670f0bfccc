package dev.weft.cluster.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.rpc.Address;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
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

/** One incarnation of a Ratis server. Every message to or from it passes a {@link VoterGate}. */
final class Replica implements AutoCloseable {
    private static final Logger log = Logger.get(Replica.class);
    private static final RaftGroupId GROUP = RaftGroupId.valueOf(CatalogFolder.GROUP);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration TURN_TIMEOUT = Duration.ofSeconds(3);

    /** How long closing may take while the disk is idle, before Ratis is taken to wait for something that never comes. */
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(20);

    private static final Duration INTERRUPT_PERIOD = Duration.ofSeconds(1);

    /**
     * What a replica that had caught up may have promised, as its process remembers it. Memory cannot be put back as a
     * disk can, so a successor in the same process whose log bears this out need not ask the other gateways. It votes
     * only in later terms, and it has every entry that was acknowledged, since none was before it had been flushed.
     *
     * @param reached a position that the log had reached
     */
    record Promises(QuorumCaller quorumCaller, long term, long flushedIndex, LogPosition reached) {
        boolean areKeptBy(LogPosition last) {
            return last.index() >= flushedIndex && last.reaches(reached);
        }
    }

    /** The leader has a change in its log, and is still waiting for disks. */
    static final class StillWriting extends ClusterException {
        StillWriting() {
            super("The gateways' disks are slow");
        }
    }

    private final CatalogFolder folder;
    private final Address self;
    private final QuorumCaller quorumCaller;
    private final VoterGate gate = new VoterGate();
    private final StallDetector stalls = new StallDetector(Clock.SYSTEM);
    private final ClientId clientId = ClientId.randomId();
    private final ThreadGroup ratisThreads = new ThreadGroup("catalog");
    private final CatchUp catchUp;
    private final RatisTransport transport;
    private final CatalogMachine machine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final AtomicReference<Thread> closer = new AtomicReference<>();

    /** The recent submissions by their ids. A resend waits for the first, rather than join the queue for a slow disk. */
    private final ConcurrentMap<String, CompletableFuture<RaftClientReply>> submitted = CacheBuilder.newBuilder()
            .expireAfterAccess(CatalogRetries.PATIENCE)
            .maximumSize(10_000)
            .<String, CompletableFuture<RaftClientReply>>build()
            .asMap();

    /** Held while a leader's entries or image are written, until they are on the disk. */
    private final Lock receiving = new ReentrantLock(true);

    private volatile RaftLog raftLog;
    private volatile Optional<String> doubt;
    private volatile boolean abandoned;
    private Deadline electionDue = Deadline.after(RatisTransport.ELECTION_WINDOW);
    private Deadline closeDue;

    /**
     * @param folder has just been mended
     * @param founders the voters, unless the log says otherwise
     */
    Replica(
            CatalogFolder folder,
            ConfirmedMark mark,
            Address self,
            Collection<Address> founders,
            QuorumCaller quorumCaller,
            Consumer<Snapshot> onSnapshot)
            throws IOException {
        this.folder = folder;
        this.self = self;
        this.quorumCaller = quorumCaller;
        this.doubt = folder.doubt();
        this.catchUp = new CatchUp(folder);
        transport = new RatisTransport(quorumCaller, self, this::mayStand, gate::termFloor, this::lastKnownCommit);
        machine = new CatalogMachine(folder, mark, this::commitIndex, onSnapshot, index -> {
            stalls.progressed();
            transport.announceCommit(index);
        });
        server = RaftServer.newBuilder()
                .setServerId(Voters.id(self))
                .setGroup(RaftGroup.valueOf(GROUP, Voters.peers(founders)))
                .setProperties(RatisSettings.of(folder.root()))
                .setParameters(transport.asParameters())
                .setStateMachine(machine)
                .setThreadGroup(ratisThreads)
                .setOption(StartupOption.RECOVER)
                .build();
        try {
            division = server.getDivision(GROUP);
            server.start();
            raftLog = division.getRaftLog();
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    private long commitIndex() {
        return raftLog == null ? RaftLog.INVALID_LOG_INDEX : raftLog.getLastCommittedIndex();
    }

    /** After a restart Ratis knows of no commit until the next, but the mark does, unless a recovery has come between. */
    private long lastKnownCommit() {
        LogPosition confirmed = machine.confirmed();
        boolean sameLineage = Lineage.startOf(term()) <= confirmed.term();
        return sameLineage ? Math.max(commitIndex(), confirmed.index()) : commitIndex();
    }

    VoterGate gate() {
        return gate;
    }

    QuorumCaller quorumCaller() {
        return quorumCaller;
    }

    /** Looks whether the replica still works, and stops it if not. Only the supervisor's thread calls this. */
    boolean isWorking() {
        if (machine.awaitsDisk(raftLog.getFlushIndex())) {
            stalls.progressed();
        }
        if (quorumCaller.isSuperseded()) {
            stop("Another process has started as the gateway %s. If this line repeats, one is a clone: stop it"
                    .formatted(self));
        } else if (!division.getInfo().isAlive()) {
            stop("its replica has closed itself");
        } else if (stalls.isStalled()) {
            stop("its replica has made no progress");
        } else if (hasLostItsElection()) {
            stop("it could not save its term for an election");
        }
        return whyStopped().isEmpty();
    }

    /** A candidate that cannot save its term loses the thread that holds its elections, and Ratis starts no other. */
    private boolean hasLostItsElection() {
        if (!division.getInfo().isCandidate() || hasElectionThread()) {
            electionDue = Deadline.after(RatisTransport.ELECTION_WINDOW);
            return false;
        }
        if (!electionDue.passed()) {
            return false;
        }
        // Ratis holds this lock from becoming a candidate until it has started the thread, which a slow disk can delay.
        synchronized (division) {
            return division.getInfo().isCandidate() && !hasElectionThread();
        }
    }

    private boolean hasElectionThread() {
        Thread[] threads = new Thread[2 * ratisThreads.activeCount() + 8];
        return Arrays.stream(threads, 0, ratisThreads.enumerate(threads))
                .anyMatch(thread -> thread.getName().contains("LeaderElection"));
    }

    /** Ends this replica's part in the catalog. From now on it applies nothing and lets no answer out. */
    void stop(String reason) {
        machine.stop(reason);
    }

    Optional<String> whyStopped() {
        return machine.whyStopped();
    }

    /** Whether the replica stopped because a majority has committed another history than the one that it has. */
    boolean isAbandoned() {
        return abandoned;
    }

    /** The promises of a replica that has closed. The result is empty if it did not know them, or is released from them. */
    Optional<Promises> promises() {
        return gate.reached()
                .filter(_ -> !abandoned && !quorumCaller.isSuperseded())
                .map(bound ->
                        new Promises(quorumCaller, term(), raftLog.getFlushIndex(), bound.max(machine.applied())));
    }

    /** A reason to think that the folder is older than what this gateway has confirmed. It outlasts a restart. */
    Optional<String> doubt() {
        return doubt;
    }

    void clearDoubt() {
        try {
            if (doubt.isPresent()) {
                folder.clearDoubt();
                doubt = Optional.empty();
            }
        } catch (IOException e) {
            machine.writeFailed(e);
        }
    }

    Optional<ImageFile> image() {
        return Optional.ofNullable(machine.getLatestSnapshot())
                .map(image ->
                        new ImageFile(image.getFiles().getFirst().getPath(), LogPosition.of(image.getTermIndex())));
    }

    void saveImage() throws IOException {
        if (!machine.applied().equals(LogPosition.NONE)) {
            machine.takeSnapshot();
        }
    }

    /** Whether this replica leads, and has still to send a follower an entry of its log up to the index. */
    boolean owesFollowerEntryUpTo(long index) {
        long[] nextIndices = division.getInfo().getFollowerNextIndices();
        long start = readLog(RaftLog::getStartIndex);
        return nextIndices != null && Arrays.stream(nextIndices).anyMatch(next -> start <= next && next <= index);
    }

    /** Whether this replica leads, and has applied an entry of its own term, and so all that was committed before. */
    boolean isLeader() {
        return division.getInfo().isLeaderReady()
                && machine.applied().term() == division.getInfo().getCurrentTerm()
                && whyStopped().isEmpty();
    }

    LogPosition applied() {
        return machine.applied();
    }

    boolean isOnlyVoter() {
        return voters().all().equals(Set.of(self));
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
        // The mark is read before the log, which a moment later is sure to reach it unless the log has been cut.
        LogPosition confirmed = machine.confirmed();
        // This is read before the term, so that whoever goes on because we were forced also learns of our new lineage.
        boolean forced = gate.isForced();
        // The term is read on both sides, so that leadership of one term is never claimed for another.
        long term = term();
        boolean leads = isLeader();
        LogPosition last = last();
        long termAfter = term();
        return new ReplicaStatus(
                self,
                clusterId,
                voters().all(),
                termAfter,
                last,
                confirmed.max(catchUp.givenUp()),
                catchUp.goal(),
                catchUp.fallback(last),
                doubt.isPresent() || catchUp.isFragment(last),
                catchUp.isCut(last, confirmed),
                forced,
                gate.caughtUp(last),
                gate.isUnvouched(),
                leads && term == termAfter);
    }

    boolean isPartWayThroughCatchUp() {
        return catchUp.isUnfinished(last());
    }

    boolean holdsFragment() {
        return catchUp.isFragment(last());
    }

    long acknowledgedBy(Address follower) {
        return transport.acknowledgedBy(follower);
    }

    boolean isCaughtUp() {
        return gate.reached().isPresent() || gate.caughtUp(last());
    }

    /** The last commit, if this replica believes that it leads in the term. */
    Optional<LogPosition> lastCommitAsLeaderOf(long term) {
        boolean leads = isLeader();
        long index = commitIndex();
        return leads && term() == term ? Optional.of(new LogPosition(term, index)) : Optional.empty();
    }

    boolean awaitApplied(LogPosition position, Deadline deadline) throws InterruptedException {
        boolean applied = machine.awaitApplied(position, deadline);
        if (!applied) {
            stalls.fellShort();
        }
        return applied;
    }

    /**
     * On the leader, orders and applies a transaction. The result is empty if the transaction is too old to judge.
     *
     * @throws StillWriting if that takes longer than the deadline, in which case a later call goes on waiting
     */
    Optional<TransactionOutcome> submit(String id, byte[] transaction, Deadline deadline) throws InterruptedException {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setCallId(CallId.getAndIncrement())
                .setServerId(server.getId())
                .setGroupId(GROUP)
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(CatalogMachine.entry(transaction))
                .build();
        RaftClientReply reply;
        try {
            reply = await(() -> submitOnce(id, request), deadline);
        } catch (OutOfMemoryError e) {
            throw Indivisible.cutShortBy(e);
        } catch (ClusterException e) {
            if (Throwables.getRootCause(e) instanceof OutOfMemoryError error) {
                throw Indivisible.cutShortBy(error);
            }
            if (e.getCause() instanceof TimeoutException && isLeader()) {
                throw new StillWriting();
            }
            submitted.remove(id);
            throw e;
        }
        submitted.remove(id);
        return Optional.ofNullable(Json.read(reply.getMessage().getContent().toByteArray(), TransactionOutcome.class));
    }

    /** Two callers may both get to send it, which is harmless, since the state machine decides a transaction only once. */
    private CompletableFuture<RaftClientReply> submitOnce(String id, RaftClientRequest request) throws IOException {
        CompletableFuture<RaftClientReply> reply = submitted.get(id);
        if (reply == null) {
            reply = server.submitClientRequestAsync(request);
            submitted.put(id, reply);
        }
        return reply;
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
        RequestVoteReplyProto reply = server.requestVote(request);
        if (!request.getPreVote()) {
            folder.syncNames();
        }
        // Ratis discounts votes from empty logs, by this field. The gate has already done that job, more exactly.
        return reply.toBuilder().clearLastEntry().build();
    }

    /** Whether to send our own request for votes. By then Ratis has saved our vote, but has not synced its name. */
    private boolean mayStand(RequestVoteRequestProto request) {
        try {
            if (whyStopped().isPresent() || !mayVote(request)) {
                return false;
            }
            if (!request.getPreVote()) {
                folder.syncNames();
            }
            return true;
        } catch (ClosedByInterruptException _) {
            // Ratis interrupts the other requests as soon as the election is decided, which says nothing of the disk.
            return false;
        } catch (IOException e) {
            machine.writeFailed(e);
            return false;
        }
    }

    private boolean mayVote(RequestVoteRequestProto request) {
        // A pre-vote promises nothing. Refusing it for its term would keep the candidate from ever raising that term.
        long term = request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm();
        return gate.mayVote(term, LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry())), last());
    }

    AppendEntriesReplyProto append(AppendEntriesRequestProto request, long leaderCommit)
            throws IOException, InterruptedException {
        LogPosition abreast = new LogPosition(request.getLeaderTerm(), leaderCommit);
        return request.getEntriesCount() == 0 ? appendNow(request, abreast) : inTurn(() -> appendNow(request, abreast));
    }

    private interface Receipt<R> {
        R receive() throws IOException, InterruptedException;
    }

    /**
     * Takes entries and images one message at a time. While Ratis is writing entries, it takes any others that begin at
     * the same index for a resend, even another leader's, and acknowledges them without writing them. And it loads an
     * image in the background, so that a second one which arrives meanwhile is deleted under it or never loaded.
     */
    private <R> R inTurn(Receipt<R> receipt) throws IOException, InterruptedException {
        if (!receiving.tryLock(TURN_TIMEOUT.toNanos(), NANOSECONDS)) {
            throw new IOException("This gateway is still writing what it was sent before");
        }
        try {
            return receipt.receive();
        } finally {
            receiving.unlock();
        }
    }

    private AppendEntriesReplyProto appendNow(AppendEntriesRequestProto request, LogPosition abreast)
            throws IOException, InterruptedException {
        if (isDeposed(request.getLeaderTerm())) {
            return AppendEntriesReplyProto.newBuilder()
                    .setServerReply(RatisTransport.refusal(request.getServerRequest()))
                    .setResult(AppendResult.NOT_LEADER)
                    .setTerm(term())
                    .build();
        }
        LogPosition applied = machine.applied();
        Optional<LogPosition> foreign = Stream.concat(
                        Stream.of(request.getPreviousLog())
                                .filter(_ -> request.hasPreviousLog())
                                .map(TermIndex::valueOf),
                        request.getEntriesList().stream().map(TermIndex::valueOf))
                .map(LogPosition::of)
                .filter(theirs -> isOfAnotherHistory(request.getLeaderTerm(), theirs, applied))
                .findFirst();
        if (foreign.isEmpty()) {
            return write(request, abreast);
        }
        if (foreign.get().index() <= request.getLeaderCommit()) {
            throw abandon();
        }
        // Nothing is given up until a majority has committed that entry, so the leader is asked to show it again.
        Thread.sleep(100);
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(RatisTransport.refusal(request.getServerRequest()))
                .setResult(AppendResult.INCONSISTENCY)
                .setTerm(request.getLeaderTerm())
                .setNextIndex(foreign.get().index() + 1)
                .build();
    }

    private AppendEntriesReplyProto write(AppendEntriesRequestProto request, LogPosition abreast) throws IOException {
        List<LogEntryProto> entries = request.getEntriesList();
        if (!entries.isEmpty()) {
            LogPosition end = LogPosition.of(TermIndex.valueOf(entries.getLast()));
            catchUp.beforeWriting(last(), machine.confirmed(), end, entries.size() > 1, abreast);
        }
        AppendEntriesReplyProto reply = server.appendEntries(request);
        if (!entries.isEmpty()) {
            catchUp.afterWriting(last());
        }
        catchUp.heard(last(), abreast);
        return reply;
    }

    /**
     * Whether an entry from a leader of a later lineage cannot be in one log with ours. Only a recovery in which this
     * gateway had no part leads there. Ratis replaces entries that have not been applied, but never the others, and would
     * refuse that leader for ever.
     */
    private static boolean isOfAnotherHistory(long leaderTerm, LogPosition theirs, LogPosition ours) {
        boolean contradicts = theirs.index() == ours.index()
                ? theirs.term() != ours.term()
                : theirs.index() < ours.index() && theirs.term() > ours.term();
        return contradicts && Lineage.startOf(leaderTerm) > ours.term();
    }

    private ClusterException abandon() {
        abandoned = true;
        stop("a recovery has given up the history that it holds");
        return new ClusterException("This gateway sets its history aside");
    }

    /** The last chunk of an image is answered only after the image has been loaded. */
    InstallSnapshotReplyProto install(InstallSnapshotRequestProto request, long leaderCommit)
            throws IOException, InterruptedException {
        return inTurn(() -> installNow(request, new LogPosition(request.getLeaderTerm(), leaderCommit)));
    }

    private InstallSnapshotReplyProto installNow(InstallSnapshotRequestProto request, LogPosition abreast)
            throws IOException, InterruptedException {
        if (isDeposed(request.getLeaderTerm())) {
            return InstallSnapshotReplyProto.newBuilder()
                    .setServerReply(RatisTransport.refusal(request.getServerRequest()))
                    .setResult(InstallSnapshotResult.NOT_LEADER)
                    .setTerm(term())
                    .build();
        }
        LogPosition image =
                LogPosition.of(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
        if (isOfAnotherHistory(request.getLeaderTerm(), image, last())) {
            throw abandon();
        }
        catchUp.beforeWriting(last(), machine.confirmed(), image, false, abreast);
        cutLogThatContradicts(image, request);
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
            stalls.progressed();
            if (request.getSnapshotChunk().getDone() && !machine.awaitApplied(image, Deadline.after(LOAD_TIMEOUT))) {
                throw new IOException("The image has not been loaded yet");
            }
            catchUp.afterWriting(last());
        }
        return reply;
    }

    /**
     * Ratis drops a log that ends before an image, but keeps one that goes beyond it, even if the two disagree. The
     * entries beneath the image would then pass for committed ones. The image is committed, so another entry at its index
     * never will be, and nor will any that follows that entry.
     */
    private void cutLogThatContradicts(LogPosition image, InstallSnapshotRequestProto request) throws IOException {
        TermIndex ours = readLog(entries -> entries.getTermIndex(image.index()));
        if (ours == null || ours.getTerm() == image.term()) {
            return;
        }
        // Only a follower may cut its log, and a heartbeat makes us one unless the sender has been deposed.
        server.appendEntries(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(request.getServerRequest())
                .setLeaderTerm(request.getLeaderTerm())
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build());
        CompletableFuture<Long> cut;
        synchronized (division) {
            if (division.getInfo().getCurrentTerm() != request.getLeaderTerm() || commitIndex() >= image.index()) {
                // Ratis will not take the image.
                return;
            }
            cut = raftLog.truncate(image.index());
        }
        try {
            cut.join();
            // Ratis reports success even if the files could not be cut.
            if (raftLog.getFlushIndex() >= image.index()) {
                throw new IOException("The disk still has the entries");
            }
        } catch (CompletionException | IOException e) {
            machine.writeFailed(e);
            throw new IOException("The log could not be cut", e);
        }
    }

    private boolean isDeposed(long leaderTerm) throws IOException {
        if (gate.isShut()) {
            throw new IOException("This gateway does not yet know which leaders it may follow");
        }
        return leaderTerm < gate.termFloor();
    }

    LogPosition last() {
        return LogPosition.of(readLog(RaftLog::getLastEntryTermIndex))
                .max(image().map(ImageFile::position).orElse(LogPosition.NONE));
    }

    LogEntryProto entryAt(long index) throws IOException {
        return Optional.ofNullable(raftLog.get(index))
                .orElseThrow(() -> new ClusterException("This gateway's log has changed meanwhile"));
    }

    /** The server may close at any moment, after a disk error or because the node is stopping. */
    private <T> T readLog(Function<RaftLog, T> reader) {
        try {
            return reader.apply(raftLog);
        } catch (IllegalStateException e) {
            throw new ClusterException("This gateway's replica has stopped", e);
        }
    }

    /** Begins to close a stopped replica, and tells whether nothing of it can touch the folder any more. */
    boolean hasClosed() {
        if (closer.get() == null) {
            log.warn(
                    "The catalog's replica has stopped, and will be started again: %s",
                    whyStopped().orElseThrow());
        }
        Thread closing = beginClosing();
        if (closeDue == null || machine.awaitsDisk(Long.MAX_VALUE)) {
            closeDue = Deadline.after(CLOSE_PATIENCE);
        } else if (closeDue.passed()) {
            // Ratis waits for every commit to be applied, which never happens if its log fails meanwhile.
            closing.interrupt();
            interruptRatis();
            closeDue = Deadline.after(INTERRUPT_PERIOD);
        }
        return !closing.isAlive()
                && !machine.awaitsDisk(Long.MAX_VALUE)
                && machine.logWriter().filter(Thread::isAlive).isEmpty();
    }

    /**
     * After a failure Ratis closes itself on the thread that met it. That thread holds the log's lock while it waits for
     * the one that trims the log's cache, which may be waiting for the lock. Not all of Ratis's threads are in our group,
     * but all are named after the member.
     */
    private void interruptRatis() {
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(division.getMemberId() + "-"))
                .forEach(Thread::interrupt);
    }

    /** The process is about to end, so this waits only so long for a disk that does not answer. */
    @Override
    public void close() {
        stop("it is stopping");
        Uninterruptibles.joinUninterruptibly(beginClosing(), CLOSE_TIMEOUT);
    }

    private Thread beginClosing() {
        synchronized (closer) {
            if (closer.get() == null) {
                closer.set(Thread.ofPlatform().daemon().name("catalog-close").start(this::closeServer));
            }
            return closer.get();
        }
    }

    private void closeServer() {
        try {
            division.close();
            // A vote or an image that is being saved holds this lock, and Ratis does not wait for it.
            synchronized (division) {
                Thread.interrupted();
            }
            server.close();
        } catch (IOException e) {
            log.warn(e, "The catalog's replica did not close cleanly");
        }
    }
}
