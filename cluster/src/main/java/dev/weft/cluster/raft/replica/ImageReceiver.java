package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.folder.CatchUp;
import dev.weft.cluster.raft.folder.ReplicaLog;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.replica.RatisTransport.FromLeader;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/** Takes a leader's image in the place of the log of a {@link Replica} that is far behind. */
final class ImageReceiver {
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(15);

    private final Replica replica;
    private final ReplicaLog log;
    private final Follower follower;
    private final RaftServer server;
    private final CatchUp catchUp;
    private final StallDetector stalls;

    ImageReceiver(Replica replica, RaftServer server, CatchUp catchUp, StallDetector stalls) {
        this.replica = replica;
        this.log = replica.log();
        this.follower = replica.follower();
        this.server = server;
        this.catchUp = catchUp;
        this.stalls = stalls;
    }

    /** The last chunk of an image is answered only after the image has been loaded. */
    InstallSnapshotReplyProto install(InstallSnapshotRequestProto request, FromLeader sent)
            throws IOException, InterruptedException {
        return follower.inTurn(() -> installNow(request, sent));
    }

    private InstallSnapshotReplyProto installNow(InstallSnapshotRequestProto request, FromLeader sent)
            throws IOException, InterruptedException {
        if (follower.isDeposed(request.getLeaderTerm())) {
            return InstallSnapshotReplyProto.newBuilder()
                    .setServerReply(RatisTransport.refusal(request.getServerRequest()))
                    .setResult(InstallSnapshotResult.NOT_LEADER)
                    .setTerm(replica.term())
                    .build();
        }
        LogPosition image =
                LogPosition.of(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
        EntryId end = new EntryId(image, sent.nonce());
        if (Follower.isOfAnotherHistory(request.getLeaderTerm(), image, log.last())
                || (log.hasTwinOf(end) && follower.isCommittedBeforeRecovery(request.getLeaderTerm(), end))) {
            throw replica.abandon();
        }
        LogPosition abreast = new LogPosition(request.getLeaderTerm(), sent.commitIndex());
        catchUp.beforeWriting(log.last(), replica.machine().confirmed(), image, false, abreast);
        cutLogThatContradicts(end, request);
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
            stalls.progressed();
            if (request.getSnapshotChunk().getDone()
                    && !replica.machine().awaitApplied(image, Deadline.after(LOAD_TIMEOUT))) {
                throw new IOException("The image has not been loaded yet");
            }
            catchUp.afterWriting(log.last());
        }
        return reply;
    }

    /**
     * Ratis drops a log that ends before an image, but keeps one that goes beyond it, even if the two disagree. The
     * entries beneath the image would then pass for committed ones. The image is committed, so another entry at its index
     * never will be, and nor will any that follows that entry.
     */
    private void cutLogThatContradicts(EntryId image, InstallSnapshotRequestProto request) throws IOException {
        if (log.entryAt(image.index()).isPresent()
                && !log.holds(image)
                && !follower.cutFrom(image.index(), request.getServerRequest(), request.getLeaderTerm())
                && request.getLeaderTerm() == replica.term()) {
            throw new IOException("This gateway has committed another entry than the one in which the image ends");
        }
    }
}
