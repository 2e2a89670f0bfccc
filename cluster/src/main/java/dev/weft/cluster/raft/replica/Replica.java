package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.folder.CatalogFolder;
import dev.weft.cluster.raft.folder.CatalogMachine;
import dev.weft.cluster.raft.folder.CatchUp;
import dev.weft.cluster.raft.folder.ConfirmedMark;
import dev.weft.cluster.raft.folder.ImageFile;
import dev.weft.cluster.raft.folder.ReplicaLog;
import dev.weft.cluster.raft.jury.Hearing;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.WitnessSeat;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.raft.rejoin.ColdStart;
import dev.weft.cluster.raft.rejoin.RejoinRule;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.raft.rejoin.VoterGate;
import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;

/** One incarnation of a Ratis server: its parts, and what it knows of itself. Every message to or from it passes a {@link VoterGate}. */
public final class Replica implements AutoCloseable {
    static final RaftGroupId GROUP = RaftGroupId.valueOf(CatalogFolder.GROUP);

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

    private final CatalogFolder folder;
    private final Address self;
    private final QuorumCaller quorumCaller;
    private final PanelCaller witnesses;
    private final ColdStart coldStart;
    private final VoterGate gate = new VoterGate();
    private final HoldUp holdUp = new HoldUp();
    private final StallDetector stalls = new StallDetector(Clock.SYSTEM);
    private final CatchUp catchUp;
    private final RatisTransport transport;
    private final CatalogMachine machine;
    private final ReplicaLog log;
    private final RaftServer.Division division;
    private final Voter voter;
    private final Follower follower;
    private final ImageReceiver imageReceiver;
    private final Proposer proposer;
    private final Watchdog watchdog;
    private final ReplicaCloser closer;

    private volatile RaftLog raftLog;
    private volatile Optional<String> doubt;
    private volatile boolean abandoned;
    private volatile OptionalLong keptUpTo = OptionalLong.empty();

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
            PanelCaller witnesses,
            ColdStart coldStart,
            Consumer<Snapshot> onSnapshot)
            throws IOException {
        this.folder = folder;
        this.self = self;
        this.quorumCaller = quorumCaller;
        this.witnesses = witnesses;
        this.coldStart = coldStart;
        this.doubt = folder.doubt();
        this.catchUp = new CatchUp(folder);
        transport = new RatisTransport(this);
        machine = new CatalogMachine(folder, mark, this::commitIndex, onSnapshot, index -> {
            stalls.progressed();
            holdUp.quorumWasMet();
            transport.announceCommit(index);
        });
        log = new ReplicaLog(this::raftLog, machine);
        ThreadGroup ratisThreads = new ThreadGroup("catalog");
        RaftServer server = RaftServer.newBuilder()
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
            voter = new Voter(this, server, folder);
            follower = new Follower(this, server, division, catchUp);
            imageReceiver = new ImageReceiver(this, server, catchUp, stalls);
            proposer = new Proposer(this, server);
            watchdog = new Watchdog(this, division, stalls, ratisThreads);
            closer = new ReplicaCloser(server, division, machine);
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

    /** Ratis's own threads may need the log before the constructor has it. */
    private RaftLog raftLog() {
        return raftLog == null ? division.getRaftLog() : raftLog;
    }

    public Address address() {
        return self;
    }

    public VoterGate gate() {
        return gate;
    }

    public QuorumCaller quorumCaller() {
        return quorumCaller;
    }

    public PanelCaller witnesses() {
        return witnesses;
    }

    public ColdStart coldStart() {
        return coldStart;
    }

    public HoldUp holdUp() {
        return holdUp;
    }

    public CatalogMachine machine() {
        return machine;
    }

    public ReplicaLog log() {
        return log;
    }

    Voter voter() {
        return voter;
    }

    Follower follower() {
        return follower;
    }

    ImageReceiver imageReceiver() {
        return imageReceiver;
    }

    public Proposer proposer() {
        return proposer;
    }

    /** Looks whether the replica still works, and stops it if not. Only the supervisor's thread calls this. */
    boolean isWorking() {
        watchdog.findFault().ifPresent(this::stop);
        return whyStopped().isEmpty();
    }

    /** Ends this replica's part in the catalog. From now on it applies nothing and lets no answer out. */
    void stop(String reason) {
        machine.stop(reason);
    }

    Optional<String> whyStopped() {
        return machine.whyStopped();
    }

    /** Stops because a majority has committed another history than the one that this replica has. */
    ClusterException abandon() {
        abandoned = true;
        stop("a recovery has given up the history that it holds");
        return new ClusterException("This gateway sets its history aside");
    }

    boolean isAbandoned() {
        return abandoned;
    }

    /** Stops because others have entries that ours beyond an index would replace. The successor begins without those. */
    void stopAsForgetful(long keptIndex) {
        keptUpTo = OptionalLong.of(keptIndex);
        stop("a leader has forgotten entries that it had written, as when a machine is resumed from a snapshot");
    }

    /** The index that was given to {@link #stopAsForgetful}, if that was called. */
    OptionalLong keptUpTo() {
        return keptUpTo;
    }

    /** On the leader of a term, draws the conclusion from where another's log ends. */
    public void heardAsLeader(long term, EntryId theirs) {
        if (log.hasForgotten(term, theirs) && leadsIn(term)) {
            stopAsForgetful(commitIndex());
        }
    }

    public void heardAsLeader(long term, WitnessSeat.Answer answer) {
        Witnessed witnessed = answer.witnessed();
        heardAsLeader(term, answer.heardOf());
        heardAsLeader(term, witnessed.last());
        if (witnessed.termAfter(term) > term && term() == term) {
            transport.stepDown(term, witnessed.term());
        }
    }

    /** The error for something that did not succeed, which names the witnesses if they are why. */
    public ClusterException failure(String message) {
        return holdUp.failure().orElseGet(() -> new ClusterException(message));
    }

    /** The promises of a replica that has closed. The result is empty if it did not know them, or is released from them. */
    Optional<Promises> promises() {
        return gate.reached()
                .filter(_ -> !abandoned && keptUpTo.isEmpty() && !quorumCaller.isSuperseded())
                .map(bound ->
                        new Promises(quorumCaller, term(), raftLog.getFlushIndex(), bound.max(machine.applied())));
    }

    /** Whether {@link #close} has ended Ratis in time. */
    boolean isOver() {
        return closer.isDone();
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
        long start = log.startIndex();
        return nextIndices != null && Arrays.stream(nextIndices).anyMatch(next -> start <= next && next <= index);
    }

    /** Whether this replica leads, and has applied an entry of its own term, and so all that was committed before. */
    public boolean isLeader() {
        return division.getInfo().isLeaderReady()
                && machine.applied().term() == division.getInfo().getCurrentTerm()
                && whyStopped().isEmpty();
    }

    /** Whether Ratis has this replica for the leader of the term, which may have committed nothing yet. */
    public boolean leadsIn(long term) {
        return division.getInfo().isLeader()
                && division.getInfo().getCurrentTerm() == term
                && whyStopped().isEmpty();
    }

    public Quorum quorum(long term) {
        return new Quorum(voters(), log.panels(term));
    }

    /** On the leader, the followers that have stopped answering. */
    public Set<Address> absentFollowers() {
        return transport.absentFollowers();
    }

    public LogPosition applied() {
        return machine.applied();
    }

    public boolean isOnlyVoter() {
        return voters().all().equals(Set.of(self));
    }

    Optional<Address> leader() {
        return Optional.ofNullable(division.getInfo().getLeaderId()).map(Voters::address);
    }

    public long term() {
        return Math.max(division.getInfo().getCurrentTerm(), gate.termFloor());
    }

    public Voters voters() {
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
        LogPosition last = log.last();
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
                leads && term == termAfter,
                RejoinRule.panelsToShow(log.panels(termAfter), transport.ledTerm(), log.last()));
    }

    Loyalty loyalty() {
        return new Loyalty(term(), log.lastEntry(), log.flushIndex(), isCaughtUp(), neededHearing());
    }

    public Hearing.Need neededHearing() {
        if (coldStart.isUnderWay()) {
            return Hearing.Need.FULL;
        }
        return gate.isUnvouched() ? Hearing.Need.BRIEF : Hearing.Need.NONE;
    }

    public boolean isPartWayThroughCatchUp() {
        return catchUp.isUnfinished(log.last());
    }

    boolean holdsFragment() {
        return catchUp.isFragment(log.last());
    }

    public long acknowledgedBy(Address follower) {
        return transport.acknowledgedBy(follower);
    }

    /** On the leader of a term, whether a change lacks only the word of witnesses. */
    public boolean awaitsWitnesses(long term) {
        return transport.awaitsWitnesses(term);
    }

    boolean isCaughtUp() {
        return gate.reached().isPresent() || gate.caughtUp(log.last());
    }

    /** The last commit, if this replica believes that it leads in the term. */
    public Optional<LogPosition> lastCommitAsLeaderOf(long term) {
        boolean leads = isLeader();
        long index = commitIndex();
        return leads && term() == term ? Optional.of(new LogPosition(term, index)) : Optional.empty();
    }

    /** @throws ClusterException if that takes longer than the deadline */
    public void awaitApplied(LogPosition position, Deadline deadline) throws InterruptedException {
        if (!machine.awaitApplied(position, deadline)) {
            stalls.fellShort();
            throw failure("This gateway is still catching up");
        }
    }

    /** Begins to close a stopped replica, and tells whether nothing of it can touch the folder any more. */
    boolean hasClosed() {
        return closer.hasClosed();
    }

    @Override
    public void close() {
        stop("it is stopping");
        closer.closeNow();
    }
}
