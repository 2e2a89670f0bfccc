package dev.weft.cluster.raft;

import dev.weft.cluster.raft.Lives.Life;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Parcel;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Unreachable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One life's end of the calls whose answers are counted towards a majority. Every message lists the {@link Lives} that its
 * sender knows, and an answer counts only if neither end has been superseded.
 *
 * <p>A new life takes no part until a majority of the voters, not counting itself, have heard of it and told it what they
 * have promised. Any majority that an earlier life belongs to includes one of them. If that one helped before it heard,
 * the new life was told. If it helped afterwards, its answer gives the earlier life away.
 */
final class Voice {
    record Stamp(Life sender, List<Life> known) {}

    private final Rpc rpc;
    private final Lives lives;
    private final Life life;

    Voice(Address self, Rpc rpc, Lives lives) {
        this.rpc = rpc;
        this.lives = lives;
        this.life = lives.begin(self);
    }

    static Endpoint<Stamp, Stamp> endpoint(String name) {
        return new Endpoint<>(name, Stamp.class, Stamp.class);
    }

    ByteBuffer call(Address other, Endpoint<Stamp, Stamp> endpoint, byte[] request, Duration timeout) {
        Peer peer = Peer.at(other);
        Parcel<Stamp> answer = rpc.exchange(peer, endpoint, stamped(request), timeout);
        lives.hear(answer.value().known());
        if (isSuperseded() || !lives.isLatest(answer.value().sender())) {
            throw new Unreachable(peer, "another process has taken its place, or this one's", null);
        }
        return answer.data();
    }

    /** The answer is stamped last, so one that omits a life was earned before that life was told anything here. */
    Parcel<Stamp> answer(Parcel<Stamp> request, Rpc.Handler<ByteBuffer, byte[]> handler) throws Exception {
        lives.hear(request.value().known());
        return stamped(handler.handle(request.data()));
    }

    /** For one who collects answers: whether those since this call all still count. A later one may give an earlier away. */
    BooleanSupplier watchAnswers() {
        long changes = lives.changes();
        return () -> lives.changes() == changes;
    }

    boolean isSuperseded() {
        return !lives.isLatest(life);
    }

    private Parcel<Stamp> stamped(byte[] message) {
        return new Parcel<>(new Stamp(life, lives.all()), ByteBuffer.wrap(message));
    }
}
