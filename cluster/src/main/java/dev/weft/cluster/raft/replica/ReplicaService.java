package dev.weft.cluster.raft.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.raft.replica.RatisTransport.FromFollower;
import dev.weft.cluster.raft.replica.RatisTransport.FromLeader;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Passes the other gateways' calls to whichever {@link Replica} is running. */
public final class ReplicaService {
    private final Rpc rpc;
    private final ReplicaSupervisor supervisor;

    public ReplicaService(Rpc rpc, ReplicaSupervisor supervisor) {
        this.rpc = rpc;
        this.supervisor = supervisor;
    }

    public void serve(Supplier<String> clusterId, Farewells farewells) {
        serve(
                RatisTransport.VOTE,
                (replica, in) -> withLast(replica, replica.voter().vote(RequestVoteRequestProto.parseFrom(in))));
        serve(RatisTransport.APPEND, (replica, in) -> {
            FromLeader sent = FromLeader.read(in);
            return withLast(replica, replica.follower().append(AppendEntriesRequestProto.parseFrom(in), sent));
        });
        serve(RatisTransport.INSTALL, (replica, in) -> {
            FromLeader sent = FromLeader.read(in);
            return replica.imageReceiver()
                    .install(InstallSnapshotRequestProto.parseFrom(in), sent)
                    .toByteArray();
        });
        serve(
                RatisTransport.TAKE_LEAD,
                (replica, in) -> replica.voter()
                        .takeLead(StartLeaderElectionRequestProto.parseFrom(in))
                        .toByteArray());
        serve(Voter.PROMISE, (replica, in) -> {
            replica.voter().vote(RequestVoteRequestProto.parseFrom(in));
            return Json.toBytes(replica.status(clusterId.get()));
        });
        serve(Relief.COULD_LEAD, (replica, _) -> Json.toBytes(Relief.couldLead(replica)));
        serve(
                LeadersWord.ASK,
                (replica, _) -> Json.toBytes(replica.holdUp().explanation().orElse("")));
        serve(
                Farewells.RECALL,
                (_, in) -> Json.toBytes(farewells
                        .keptFor(Json.read(UTF_8.decode(in).toString(), Address.class))
                        .orElse(null)));
        serve(Loyalty.ASK, (replica, _) -> Json.toBytes(replica.loyalty()));
        serve(ReplicaStatus.ASK, (replica, _) -> Json.toBytes(replica.status(clusterId.get())));
    }

    private static byte[] withLast(Replica replica, MessageLite reply) {
        return new FromFollower(replica.log().lastEntry()).before(reply);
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
            Replica replica = supervisor.replica();
            if (!endpoint.equals(ReplicaStatus.ASK)) {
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
}
