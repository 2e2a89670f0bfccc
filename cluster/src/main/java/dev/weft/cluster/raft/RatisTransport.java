package dev.weft.cluster.raft;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.QuorumCaller.Stamp;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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

/** Sends Ratis's messages as calls of ours. {@link Replica} receives them. */
final class RatisTransport implements ServerFactory, RaftServerRpc {
    static final Endpoint<Stamp, Stamp> VOTE = QuorumCaller.endpoint("raft.vote");
    static final Endpoint<Stamp, Stamp> APPEND = QuorumCaller.endpoint("raft.append");
    static final Endpoint<Stamp, Stamp> TAKE_LEAD = QuorumCaller.endpoint("raft.take-lead");
    static final Endpoint<Stamp, Stamp> INSTALL = QuorumCaller.endpoint("raft.install");

    /** A vote counts only if it arrives this soon after its election began. See {@link Rejoiner}. */
    static final Duration ELECTION_WINDOW = Duration.ofMillis(1500);

    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration INSTALL_TIMEOUT = Duration.ofSeconds(20);

    private final QuorumCaller quorumCaller;
    private final Address self;
    private final Predicate<RequestVoteRequestProto> mayStand;
    private final LongSupplier termFloor;
    private final LongSupplier commitIndex;
    private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();
    private Election election;

    /**
     * A message of Ratis from a leader, with that leader's last commit. Ratis tells a follower only of the commits that
     * it has been sent, so it could not know how far behind it is.
     */
    record FromLeader(long commitIndex, ByteBuffer message) {
        static FromLeader decode(ByteBuffer bytes) {
            return new FromLeader(bytes.getLong(), bytes.slice());
        }

        byte[] encode() {
            return ByteBuffer.allocate(Long.BYTES + message.remaining())
                    .putLong(commitIndex)
                    .put(message.duplicate())
                    .array();
        }
    }

    private record Election(long term, Deadline end, BooleanSupplier answersCount) {}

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

    RatisTransport(
            QuorumCaller quorumCaller,
            Address self,
            Predicate<RequestVoteRequestProto> mayStand,
            LongSupplier termFloor,
            LongSupplier commitIndex) {
        this.commitIndex = commitIndex;
        this.termFloor = termFloor;
        this.quorumCaller = quorumCaller;
        this.self = self;
        this.mayStand = mayStand;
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
        for (LogAppender appender : appenders.values()) {
            if (appender.getFollower().getNextIndex() >= index) {
                appender.triggerHeartbeat();
            }
        }
    }

    /** The last index that a follower has acknowledged to this replica, or -1. */
    long acknowledgedBy(Address follower) {
        LogAppender appender = appenders.get(Voters.id(follower));
        return appender == null ? -1 : appender.getFollower().getMatchIndex();
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (!mayStand.test(request)) {
            // Ratis takes up a later term that it is refused with, rather than count up to it one election at a time.
            return refusal(
                    request, Math.max(request.getCandidateTerm(), request.getPreVote() ? 0 : termFloor.getAsLong()));
        }
        long term = request.getCandidateTerm();
        Election held = request.getPreVote()
                ? new Election(term, Deadline.after(ELECTION_WINDOW), () -> true)
                : electionOf(term);
        RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(
                send(request.getServerRequest(), VOTE, request.toByteArray(), held.end.remaining()));
        if (held.end.passed() || !held.answersCount.getAsBoolean()) {
            throw new IOException("The vote came too late");
        }
        return reply;
    }

    private synchronized Election electionOf(long term) throws IOException {
        if (election == null || term > election.term) {
            election = new Election(term, Deadline.after(ELECTION_WINDOW), quorumCaller.watchAnswers());
        }
        if (term < election.term) {
            throw new IOException("The election is over");
        }
        return election;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(
                send(request.getServerRequest(), APPEND, withCommit(request), APPEND_TIMEOUT));
        LogAppender appender = appenderOf(request.getServerRequest());
        if (reply.getResult() == AppendResult.NOT_LEADER) {
            throw stepDown(appender, reply.getTerm());
        }
        // Ratis never lowers its idea of what a follower holds, so one that has lost entries needs a fresh appender.
        if (reply.getResult() == AppendResult.INCONSISTENCY
                && appender.isRunning()
                && reply.getNextIndex() <= appender.getFollower().getMatchIndex()) {
            appender.getLeaderState().restart(appender);
            throw new InterruptedIOException("The follower has lost entries");
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        try {
            InstallSnapshotReplyProto reply = InstallSnapshotReplyProto.parseFrom(
                    send(request.getServerRequest(), INSTALL, withCommit(request), INSTALL_TIMEOUT));
            if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
                throw stepDown(appenderOf(request.getServerRequest()), reply.getTerm());
            }
            return reply;
        } catch (IOException e) {
            // Ratis retries an image without a pause, which would spin for as long as the follower is down.
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            throw e;
        }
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

    private LogAppender appenderOf(RaftRpcRequestProto header) {
        return appenders.get(RaftPeerId.valueOf(header.getReplyId()));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                send(request.getServerRequest(), TAKE_LEAD, request.toByteArray(), ELECTION_WINDOW));
    }

    private byte[] withCommit(MessageLite message) {
        return new FromLeader(commitIndex.getAsLong(), ByteBuffer.wrap(message.toByteArray())).encode();
    }

    private ByteBuffer send(
            RaftRpcRequestProto header, Endpoint<Stamp, Stamp> endpoint, byte[] message, Duration timeout)
            throws IOException {
        Address peer = Voters.address(RaftPeerId.valueOf(header.getReplyId()));
        try {
            return quorumCaller.call(peer, endpoint, message, timeout);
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
        appenders.put(follower.getId(), appender);
        return appender;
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
        return self.socket(self.raftPort());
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
