package dev.weft.cluster.raft.call;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.raft.call.Incarnations.Incarnation;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Makes and answers, for one incarnation of a replica, the calls whose answers count towards a majority. Every message
 * lists the {@link Incarnations} that its sender knows, and an answer counts only if neither end has been superseded.
 *
 * <p>A new incarnation takes no part until a majority of the voters, not counting itself, have heard of it and told it
 * what they have promised. Any majority that an earlier incarnation belongs to includes one of those voters. If that
 * voter helped the earlier one before it heard, the new one was told. If it helped afterwards, its answer shows that
 * the earlier one is superseded. One that rejoins by witnesses has told fewer, but it has also told those witnesses,
 * who pass that on to every later candidate.
 */
public final class QuorumCaller {
    /** @param clusterId empty until the sender's disk has belonged to a cluster */
    public record Stamp(String clusterId, Incarnation sender, List<Incarnation> known) {}

    private final Supplier<String> clusterId;
    private final Rpc rpc;
    private final Incarnations incarnations;
    private final Incarnation incarnation;

    public QuorumCaller(Address self, Supplier<String> clusterId, Rpc rpc, Incarnations incarnations) {
        this.clusterId = clusterId;
        this.rpc = rpc;
        this.incarnations = incarnations;
        this.incarnation = incarnations.begin(self);
    }

    public static Endpoint<Stamp, Stamp> endpoint(String name) {
        return new Endpoint<>(name, Stamp.class, Stamp.class);
    }

    public ByteBuffer call(Address other, Endpoint<Stamp, Stamp> endpoint, byte[] request, Duration timeout) {
        Peer peer = Peer.at(other);
        RpcMessage<Stamp> answer = rpc.exchange(peer, endpoint, stamped(request), timeout);
        incarnations.hear(answer.value().known());
        if (isSuperseded() || !incarnations.isLatest(answer.value().sender())) {
            throw new Unreachable(peer, "another process has taken its place, or this one's", null);
        }
        return answer.data();
    }

    /**
     * Answers a call. The answer is stamped last, so if it omits an incarnation, its work was done before this gateway
     * told that incarnation anything.
     */
    public RpcMessage<Stamp> answer(RpcMessage<Stamp> request, Rpc.Handler<ByteBuffer, byte[]> handler)
            throws Exception {
        incarnations.hear(request.value().known());
        return stamped(handler.handle(request.data()));
    }

    /**
     * Returns a check of whether all answers received since this call still count. A later answer may show that the
     * sender of an earlier one has been superseded.
     */
    public BooleanSupplier watchAnswers() {
        long changes = incarnations.changes();
        return () -> incarnations.changes() == changes;
    }

    /** Refuses a message from a gateway of another cluster, whose log could otherwise be written over ours. */
    public void checkSameCluster(Stamp stamp) {
        String ours = clusterId.get();
        if (!ours.isEmpty() && !stamp.clusterId().isEmpty() && !ours.equals(stamp.clusterId())) {
            throw new ClusterException("That gateway belongs to another cluster");
        }
    }

    public Incarnation incarnation() {
        return incarnation;
    }

    public boolean isSuperseded() {
        return !incarnations.isLatest(incarnation);
    }

    private RpcMessage<Stamp> stamped(byte[] message) {
        return new RpcMessage<>(new Stamp(clusterId.get(), incarnation, incarnations.all()), ByteBuffer.wrap(message));
    }
}
