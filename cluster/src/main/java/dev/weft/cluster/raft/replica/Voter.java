package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.raft.folder.CatalogFolder;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/** The votes of a {@link Replica}, for others and for itself, as far as its {@code VoterGate} allows them. */
final class Voter {
    /** A request for a vote that cannot be given, since it shows no log. The answer is a {@link ReplicaStatus} from after that. */
    static final Endpoint<Stamp, Stamp> PROMISE = QuorumCaller.endpoint("raft.promise");

    private final Replica replica;
    private final RaftServer server;
    private final CatalogFolder folder;

    Voter(Replica replica, RaftServer server, CatalogFolder folder) {
        this.replica = replica;
        this.server = server;
        this.folder = folder;
    }

    StartLeaderElectionReplyProto takeLead(StartLeaderElectionRequestProto request)
            throws IOException, InterruptedException {
        if (!replica.isCaughtUp()) {
            throw new IOException("This gateway has not caught up");
        }
        return replica.follower().inTurn(() -> server.startLeaderElection(request));
    }

    /** On the leader, has a follower stand for election at once if its log reaches so far, and tells whether it does. */
    boolean askToStand(Address follower, LogPosition last, Duration timeout) throws IOException {
        byte[] request = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(headerTo(follower))
                .setLeaderLastEntry(TermIndex.valueOf(last.term(), last.index()).toProto())
                .build()
                .toByteArray();
        return StartLeaderElectionReplyProto.parseFrom(
                        replica.quorumCaller().call(follower, RatisTransport.TAKE_LEAD, request, timeout))
                .getServerReply()
                .getSuccess();
    }

    /** Has another gateway take up a term, after which it helps no earlier leader. Its answer shows whether it has. */
    ReplicaStatus askToPromise(Address other, long term, Duration timeout) {
        byte[] request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(headerTo(other))
                .setCandidateTerm(term)
                .build()
                .toByteArray();
        return Json.read(
                replica.quorumCaller().call(other, PROMISE, request, timeout).array(), ReplicaStatus.class);
    }

    private RaftRpcRequestProto headerTo(Address other) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(server.getId().toByteString())
                .setReplyId(Voters.id(other).toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(Replica.GROUP.toByteString()))
                .build();
    }

    RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException, InterruptedException {
        return request.getPreVote() ? voteNow(request) : replica.follower().inTurn(() -> voteNow(request));
    }

    private RequestVoteReplyProto voteNow(RequestVoteRequestProto request) throws IOException {
        if (!mayVote(request)) {
            return RatisTransport.refusal(request, replica.term());
        }
        RequestVoteReplyProto reply = server.requestVote(request);
        if (!request.getPreVote()) {
            folder.syncNames();
        }
        // Ratis discounts votes from empty logs, by this field. The gate has already done that job, more exactly.
        return reply.toBuilder().clearLastEntry().build();
    }

    /** Whether to send our own request for votes. By then Ratis has saved our vote, but has not synced its name. */
    boolean mayStand(RequestVoteRequestProto request) {
        try {
            if (replica.whyStopped().isPresent() || !mayVote(request)) {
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
            replica.machine().writeFailed(e);
            return false;
        }
    }

    private boolean mayVote(RequestVoteRequestProto request) {
        // A pre-vote promises nothing. Refusing it for its term would keep the candidate from ever raising that term.
        long term = request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm();
        return replica.gate()
                .mayVote(
                        term,
                        LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry())),
                        replica.log().last());
    }
}
