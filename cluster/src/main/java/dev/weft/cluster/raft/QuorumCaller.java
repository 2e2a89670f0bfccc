package dev.weft.cluster.raft;

import dev.weft.cluster.raft.Incarnations.Life;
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

/**
 * One life's end of the calls whose answers are counted towards a majority. Every message lists the {@link Incarnations} that its
 * sender knows, and an answer counts only if neither end has been superseded.
 *
 * <p>A new life takes no part until a majority of the voters, not counting itself, have heard of it and told it what they
 * have promised. Any majority that an earlier life belongs to includes one of them. If that one helped before it heard,
 * the new life was told. If it helped afterwards, its answer gives the earlier life away.
 */
final class QuorumCaller {
    record Stamp(Life sender, List<Life> known) {}

    private final Rpc rpc;
    private final Incarnations incarnations;
    private final Life life;

    QuorumCaller(Address self, Rpc rpc, Incarnations incarnations) {
        this.rpc = rpc;
        this.incarnations = incarnations;
        this.life = incarnations.begin(self);
    }

    static Endpoint<Stamp, Stamp> endpoint(String name) {
        return new Endpoint<>(name, Stamp.class, Stamp.class);
    }

    ByteBuffer call(Address other, Endpoint<Stamp, Stamp> endpoint, byte[] request, Duration timeout) {
        Peer peer = Peer.at(other);
        RpcMessage<Stamp> answer = rpc.exchange(peer, endpoint, stamped(request), timeout);
        incarnations.hear(answer.value().known());
        if (isSuperseded() || !incarnations.isLatest(answer.value().sender())) {
            throw new Unreachable(peer, "another process has taken its place, or this one's", null);
        }
        return answer.data();
    }

    /** The answer is stamped last, so one that omits a life was earned before that life was told anything here. */
    RpcMessage<Stamp> answer(RpcMessage<Stamp> request, Rpc.Handler<ByteBuffer, byte[]> handler) throws Exception {
        incarnations.hear(request.value().known());
        return stamped(handler.handle(request.data()));
    }

    /** For one who collects answers: whether those since this call all still count. A later one may give an earlier away. */
    BooleanSupplier watchAnswers() {
        long changes = incarnations.changes();
        return () -> incarnations.changes() == changes;
    }

    boolean isSuperseded() {
        return !incarnations.isLatest(life);
    }

    private RpcMessage<Stamp> stamped(byte[] message) {
        return new RpcMessage<>(new Stamp(life, incarnations.all()), ByteBuffer.wrap(message));
    }
}
