package dev.weft.cluster.raft.replica;

import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** Sends Ratis's messages as calls of ours. {@link ReplicaService} receives them. */
final class RatisTransport implements ServerFactory, RaftServerRpc {
    static final Endpoint<Stamp, Stamp> VOTE = QuorumCaller.endpoint("raft.vote");
    static final Endpoint<Stamp, Stamp> APPEND = QuorumCaller.endpoint("raft.append");
    static final Endpoint<Stamp, Stamp> TAKE_LEAD = QuorumCaller.endpoint("raft.take-lead");
    static final Endpoint<Stamp, Stamp> INSTALL = QuorumCaller.endpoint("raft.install");

    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration INSTALL_TIMEOUT = Duration.ofSeconds(20);

    /** A follower that has not answered for so long is absent. The leader sends something twice as often. */
    private static final Duration SILENCE = Duration.ofSeconds(1);

    private final Replica replica;
    private final Map<RaftPeerId, Link> links = new ConcurrentHashMap<>();
    private @Nullable Ballot ballot;
    private @Nullable CommitGate commits;

    /**
     * What a leader adds to a message of Ratis.
     *
     * @param commitIndex its last commit. Ratis tells a follower only of the commits that it has been sent, so that could
     *     not know how far behind it is
     * @param nonce that of the entry before those that are sent, or of the one in which the image ends
     */
    record FromLeader(long commitIndex, long nonce) {
        /** Leaves Ratis's message in the buffer. */
        static FromLeader read(ByteBuffer bytes) {
            return new FromLeader(bytes.getLong(), bytes.getLong());
        }

        byte[] before(MessageLite message) {
            return prefixed(message, commitIndex, nonce);
        }
    }

    /** What a gateway adds to its vote, and to its answer to a leader's entries: where its log ends after that. */
    record FromFollower(EntryId last) {
        /** Leaves Ratis's message in the buffer. */
        static FromFollower read(ByteBuffer bytes) {
            return new FromFollower(new EntryId(new LogPosition(bytes.getLong(), bytes.getLong()), bytes.getLong()));
        }

        byte[] before(MessageLite message) {
            return prefixed(message, last.term(), last.index(), last.nonce());
        }
    }

    private static byte[] prefixed(MessageLite message, long... fields) {
        ByteBuffer bytes = ByteBuffer.allocate(fields.length * Long.BYTES + message.getSerializedSize());
        Arrays.stream(fields).forEach(bytes::putLong);
        return bytes.put(message.toByteArray()).array();
    }

    /** The sending of one term's entries to one follower. */
    private static final class Link {
        final LogAppender appender;
        final CommitGate commits;
        final Address follower;
        volatile Deadline presentUntil = Deadline.after(SILENCE);

        Link(LogAppender appender, CommitGate commits) {
            this.appender = appender;
            this.commits = commits;
            this.follower = Voters.address(appender.getFollowerId());
        }
    }

    /** Ratis makes this by reflection, from its name, and asks it for the transport that we left in the parameters. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.get(name(), RatisTransport.class);
        }
    }

    RatisTransport(Replica replica) {
        this.replica = replica;
    }

    Parameters asParameters() {
        Parameters parameters = new Parameters();
        parameters.put(getRpcType().name(), this, RatisTransport.class);
        return parameters;
    }

    /**
     * Tells followers of a commit at once. It skips those that lag, for whom heartbeats would crowd out the entries.
     */
    void announceCommit(long index) {
        for (Link link : links.values()) {
            if (link.appender.getFollower().getNextIndex() >= index) {
                link.appender.triggerHeartbeat();
            }
        }
    }

    /** The last index that a follower has acknowledged to this replica, or -1. */
    long acknowledgedBy(Address follower) {
        Link link = links.get(Voters.id(follower));
        return link == null
                ? -1
                : Math.max(link.appender.getFollower().getMatchIndex(), link.commits.acknowledgedBy(follower));
    }

    Set<Address> absentFollowers() {
        return links.values().stream()
                .filter(link -> link.appender.isRunning() && link.presentUntil.passed())
                .map(link -> link.follower)
                .collect(toSet());
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (!replica.voter().mayStand(request)) {
            // Ratis takes up a later term that it is refused with, rather than count up to it one election at a time.
            long floor = request.getPreVote() ? 0 : replica.gate().termFloor();
            return refusal(request, Math.max(request.getCandidateTerm(), floor));
        }
        Address voter = receiverOf(request.getServerRequest());
        if (request.getPreVote()) {
            Ballot last = lastBallot();
            if (last != null && last.wouldFailAgain()) {
                return refusal(request, request.getCandidateTerm());
            }
            ByteBuffer answer = send(voter, VOTE, request.toByteArray(), Ballot.WINDOW);
            FromFollower.read(answer);
            return RequestVoteReplyProto.parseFrom(answer);
        }
        Ballot held = ballotOf(request.getCandidateTerm());
        try {
            ByteBuffer answer = send(voter, VOTE, request.toByteArray(), held.remaining());
            EntryId last = FromFollower.read(answer).last();
            RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(answer);
            if (reply.getServerReply().getSuccess()) {
                held.count(voter, last);
            }
            return reply;
        } catch (IOException e) {
            return refusal(request, held.laterTerm().orElseThrow(() -> e));
        } finally {
            held.endedWith(voter);
        }
    }

    private synchronized @Nullable Ballot lastBallot() {
        return ballot;
    }

    private synchronized Ballot ballotOf(long term) throws IOException {
        if (ballot == null || term > ballot.term()) {
            ballot = new Ballot(replica, term);
        }
        if (term < ballot.term()) {
            throw new IOException("The election is over");
        }
        return ballot;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        Link link = linkOf(request.getServerRequest(), request.getLeaderTerm());
        try {
            long previous = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
            ByteBuffer answer = sendAsLeader(link, APPEND, request, previous, APPEND_TIMEOUT);
            replica.heardAsLeader(
                    request.getLeaderTerm(), FromFollower.read(answer).last());
            AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(answer);
            if (reply.getResult() == AppendResult.NOT_LEADER) {
                throw stepDown(link.appender, reply.getTerm());
            }
            if (reply.getResult() == AppendResult.INCONSISTENCY) {
                restartIfEntriesAreLost(link, reply.getNextIndex());
            } else if (request.getEntriesCount() > 0) {
                // Ratis takes a reply for an acknowledgement only if it moves the next index, so that is moved first.
                link.appender.getFollower().increaseNextIndex(reply.getNextIndex());
                link.commits.acknowledged(link.follower, reply.getNextIndex() - 1);
            }
            return reply;
        } catch (ClusterException e) {
            // The replica has stopped. Ratis would take a reply for an acknowledgement, or any other error for its own.
            throw new InterruptedIOException(e.getMessage());
        }
    }

    /** Ratis never lowers its idea of what a follower holds, so one that has lost entries needs a fresh appender. */
    private void restartIfEntriesAreLost(Link link, long nextIndex) throws IOException {
        if (link.appender.isRunning() && nextIndex <= acknowledgedBy(link.follower)) {
            link.appender.getLeaderState().restart(link.appender);
            throw new InterruptedIOException("The follower has lost entries");
        }
    }

    /** Shows Ratis the acknowledgements that a {@link CommitGate} has kept back, as far as they are confirmed. */
    private void release(long term, long confirmed) {
        for (Link link : links.values()) {
            FollowerInfo follower = link.appender.getFollower();
            long index = Math.min(confirmed, link.commits.acknowledgedBy(link.follower));
            if (link.commits.term() == term && index > follower.getMatchIndex() && follower.updateMatchIndex(index)) {
                link.appender.getLeaderState().onFollowerSuccessAppendEntries(follower);
            }
        }
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        try {
            Link link = linkOf(request.getServerRequest(), request.getLeaderTerm());
            long end = request.getSnapshotChunk().getTermIndex().getIndex();
            InstallSnapshotReplyProto reply =
                    InstallSnapshotReplyProto.parseFrom(sendAsLeader(link, INSTALL, request, end, INSTALL_TIMEOUT));
            if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
                throw stepDown(link.appender, reply.getTerm());
            }
            return reply;
        } catch (IOException e) {
            // Ratis retries an image without a pause, which would spin for as long as the follower is down.
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            throw e;
        }
    }

    /** Ends the lead in a term, because a witness has seen a later one. */
    void stepDown(long term, long laterTerm) {
        links.values().stream()
                .filter(link -> link.commits.term() == term)
                .forEach(link -> link.appender.getLeaderState().onFollowerTerm(link.appender.getFollower(), laterTerm));
    }

    /**
     * Makes the leader step down because a follower has seen a later term. If that were left to Ratis, the second
     * appender to hear of the term would wait for a lock, whose holder waits five seconds for that appender. Ratis
     * would also count the refusal as a sign of support, which it does not do for the exception returned here.
     */
    private static IOException stepDown(LogAppender appender, long laterTerm) {
        appender.getLeaderState().onFollowerTerm(appender.getFollower(), laterTerm);
        return new IOException("The follower has seen term " + laterTerm);
    }

    private Link linkOf(RaftRpcRequestProto header, long term) throws IOException {
        Link link = links.get(RaftPeerId.valueOf(header.getReplyId()));
        if (link == null || link.commits.term() != term) {
            throw new InterruptedIOException("The term is over");
        }
        return link;
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                send(receiverOf(request.getServerRequest()), TAKE_LEAD, request.toByteArray(), Ballot.WINDOW));
    }

    /** @param index of the entry whose nonce the follower is to compare */
    private ByteBuffer sendAsLeader(
            Link link, Endpoint<Stamp, Stamp> endpoint, MessageLite message, long index, Duration timeout)
            throws IOException {
        long term = link.commits.term();
        long nonce = replica.log().entryAt(index).map(EntryId::nonce).orElse(EntryId.UNKNOWN);
        FromLeader added = new FromLeader(replica.log().lastKnownCommit(term), nonce);
        if (replica.keptUpTo().isPresent()) {
            throw new IOException("The replica is about to drop these entries");
        }
        Duration presence = Duration.ZERO;
        try {
            ByteBuffer answer = send(link.follower, endpoint, added.before(message), timeout);
            presence = SILENCE;
            return answer;
        } finally {
            link.presentUntil = Deadline.after(presence);
        }
    }

    private static Address receiverOf(RaftRpcRequestProto header) {
        return Voters.address(RaftPeerId.valueOf(header.getReplyId()));
    }

    private ByteBuffer send(Address peer, Endpoint<Stamp, Stamp> endpoint, byte[] message, Duration timeout)
            throws IOException {
        try {
            return replica.quorumCaller().call(peer, endpoint, message, timeout);
        } catch (RpcException e) {
            throw Thread.currentThread().isInterrupted()
                    ? new InterruptedIOException()
                    : new IOException(e.getMessage());
        }
    }

    static RequestVoteReplyProto refusal(RequestVoteRequestProto request, long term) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(refusal(request.getServerRequest()))
                .setTerm(term)
                .build();
    }

    static RaftRpcReplyProto refusal(RaftRpcRequestProto request) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getRequestorId())
                .setReplyId(request.getReplyId())
                .setRaftGroupId(request.getRaftGroupId())
                .setCallId(request.getCallId())
                .setSuccess(false)
                .build();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        LogAppender appender = ServerFactory.super.newLogAppender(server, state, follower);
        Link link = new Link(appender, commitsOf(server.getInfo().getCurrentTerm()));
        link.commits.forget(link.follower);
        links.put(follower.getId(), link);
        return appender;
    }

    /** The last term in which this replica has led other gateways, or 0. */
    synchronized long ledTerm() {
        return commits == null ? 0 : commits.term();
    }

    boolean awaitsWitnesses(long term) {
        CommitGate gate;
        synchronized (this) {
            gate = commits;
        }
        return gate != null && gate.term() == term && gate.awaitsWitnesses();
    }

    private synchronized CommitGate commitsOf(long term) {
        if (commits == null || commits.term() != term) {
            commits = new CommitGate(replica, term, confirmed -> release(term, confirmed));
        }
        return commits;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return replica.address().socket(replica.address().raftPort());
    }

    // Our Rpc opens, mends and closes the connections, so these methods have nothing to do.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void close() {}
}
