package dev.weft.cluster.raft.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.folder.CatchUp;
import dev.weft.cluster.raft.folder.LogEntries;
import dev.weft.cluster.raft.folder.ReplicaLog;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.replica.RatisTransport.FromLeader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/** Takes a leader's entries into the log of a {@link Replica}, and guards Ratis against those that it would take wrongly. */
final class Follower {
    private static final Duration TURN_TIMEOUT = Duration.ofSeconds(3);

    private final Replica replica;
    private final ReplicaLog log;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final CatchUp catchUp;

    /** Held while a leader's entries or image are written, until they are on the disk. */
    private final Lock receiving = new ReentrantLock(true);

    Follower(Replica replica, RaftServer server, RaftServer.Division division, CatchUp catchUp) {
        this.replica = replica;
        this.log = replica.log();
        this.server = server;
        this.division = division;
        this.catchUp = catchUp;
    }

    AppendEntriesReplyProto append(AppendEntriesRequestProto request, FromLeader sent)
            throws IOException, InterruptedException {
        boolean changesNothing = request.getEntriesCount() == 0
                && request.getLeaderTerm() <= division.getInfo().getCurrentTerm();
        return changesNothing ? appendNow(request, sent) : inTurn(() -> appendNow(request, sent));
    }

    interface Receipt<R> {
        R receive() throws IOException, InterruptedException;
    }

    /**
     * Takes entries and images one message at a time. While Ratis is writing entries, it takes any others that begin at
     * the same index for a resend, even another leader's, and acknowledges them without writing them. And it loads an
     * image in the background, so that a second one which arrives meanwhile is deleted under it or never loaded.
     *
     * <p>Votes and later leaders wait their turn too. Ratis writes entries after it has let go of its lock, so it would
     * otherwise judge them by a log that lacks entries which it goes on to acknowledge (RATIS-2644).
     */
    <R> R inTurn(Receipt<R> receipt) throws IOException, InterruptedException {
        if (!receiving.tryLock(TURN_TIMEOUT.toNanos(), NANOSECONDS)) {
            throw new IOException("This gateway is still writing what it was sent before");
        }
        try {
            return receipt.receive();
        } finally {
            receiving.unlock();
        }
    }

    private AppendEntriesReplyProto appendNow(AppendEntriesRequestProto request, FromLeader sent)
            throws IOException, InterruptedException {
        if (isDeposed(request.getLeaderTerm())) {
            return notLeader(request);
        }
        long leaderTerm = request.getLeaderTerm();
        List<EntryId> named = Stream.concat(
                        Stream.of(request.getPreviousLog())
                                .filter(_ -> request.hasPreviousLog())
                                .map(previous ->
                                        new EntryId(LogPosition.of(TermIndex.valueOf(previous)), sent.nonce())),
                        request.getEntriesList().stream().map(LogEntries::idOf))
                .toList();
        Optional<EntryId> twin = named.stream().filter(log::hasTwinOf).findFirst();
        LogPosition applied = replica.machine().applied();
        Optional<EntryId> foreign = twin.filter(theirs -> isCommittedBeforeRecovery(leaderTerm, theirs))
                .or(() -> named.stream()
                        .filter(theirs -> isOfAnotherHistory(leaderTerm, theirs.position(), applied))
                        .findFirst());
        if (foreign.isPresent()) {
            if (foreign.get().index() <= request.getLeaderCommit()) {
                throw replica.abandon();
            }
            // Nothing is given up until a majority has committed that entry, so the leader is asked to show it again.
            return askAgain(request, foreign.get().index() + 1);
        }
        if (twin.isPresent()) {
            if (twin.get().term() == leaderTerm) {
                // This leader wrote both, and learns that from where our log ends. Only a later one can say which
                // counts.
                return askAgain(request, twin.get().index());
            }
            inTurn(() -> cutFrom(twin.get().index(), request.getServerRequest(), leaderTerm));
            if (log.hasTwinOf(twin.get())) {
                return askAgain(request, twin.get().index());
            }
        }
        return write(request, new LogPosition(leaderTerm, sent.commitIndex()));
    }

    private AppendEntriesReplyProto notLeader(AppendEntriesRequestProto request) {
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(RatisTransport.refusal(request.getServerRequest()))
                .setResult(AppendResult.NOT_LEADER)
                .setTerm(replica.term())
                .build();
    }

    private AppendEntriesReplyProto askAgain(AppendEntriesRequestProto request, long nextIndex)
            throws InterruptedException {
        Thread.sleep(100);
        boolean deposed = request.getLeaderTerm() < replica.term();
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(RatisTransport.refusal(request.getServerRequest()))
                .setResult(deposed ? AppendResult.NOT_LEADER : AppendResult.INCONSISTENCY)
                .setTerm(Math.max(request.getLeaderTerm(), replica.term()))
                .setNextIndex(nextIndex)
                .build();
    }

    private AppendEntriesReplyProto write(AppendEntriesRequestProto request, LogPosition abreast) throws IOException {
        List<LogEntryProto> entries = request.getEntriesList();
        if (!entries.isEmpty()) {
            LogPosition end = LogPosition.of(TermIndex.valueOf(entries.getLast()));
            catchUp.beforeWriting(log.last(), replica.machine().confirmed(), end, entries.size() > 1, abreast);
        }
        AppendEntriesReplyProto reply = server.appendEntries(request);
        if (!entries.isEmpty()) {
            catchUp.afterWriting(log.last());
        }
        catchUp.heard(log.last(), abreast);
        // This gateway's own elections take no turn.
        return replica.term() > request.getLeaderTerm() ? notLeader(request) : reply;
    }

    /**
     * Whether an entry from a leader of a later lineage cannot be in one log with ours. Only a recovery in which this
     * gateway had no part leads there. Ratis replaces entries that have not been applied, but never the others, and would
     * refuse that leader for ever.
     */
    static boolean isOfAnotherHistory(long leaderTerm, LogPosition theirs, LogPosition ours) {
        boolean contradicts = theirs.index() == ours.index()
                ? theirs.term() != ours.term()
                : theirs.index() < ours.index() && theirs.term() > ours.term();
        return contradicts && Lineage.startOf(leaderTerm) > ours.term();
    }

    boolean isCommittedBeforeRecovery(long leaderTerm, EntryId twin) {
        return twin.index() <= log.commitIndex() && Lineage.startOf(leaderTerm) > twin.term();
    }

    /** Drops the entries from an index on, unless the first is committed or the sender has been deposed. Tells whether it did. */
    boolean cutFrom(long index, RaftRpcRequestProto sender, long leaderTerm) throws IOException {
        // Only a follower may cut its log, and a heartbeat makes us one unless the sender has been deposed.
        server.appendEntries(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(sender)
                .setLeaderTerm(leaderTerm)
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build());
        CompletableFuture<Long> cut;
        synchronized (division) {
            if (division.getInfo().getCurrentTerm() != leaderTerm || log.lastKnownCommit(leaderTerm) >= index) {
                return false;
            }
            cut = log.cutFrom(index);
        }
        try {
            cut.join();
            // Ratis reports success even if the files could not be cut.
            if (log.flushIndex() >= index) {
                throw new IOException("The disk still has the entries");
            }
            return true;
        } catch (CompletionException | IOException e) {
            replica.machine().writeFailed(e);
            throw new IOException("The log could not be cut", e);
        }
    }

    boolean isDeposed(long leaderTerm) throws IOException {
        if (replica.gate().isShut()) {
            throw new IOException("This gateway does not yet know which leaders it may follow");
        }
        return leaderTerm < replica.gate().termFloor();
    }
}
