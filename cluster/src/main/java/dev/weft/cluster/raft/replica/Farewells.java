package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.Incarnations.Incarnation;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.raft.rejoin.Farewell;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Says this gateway's {@link Farewell}, and keeps those of the others. */
public final class Farewells {
    static final Endpoint<Stamp, Stamp> RECALL = QuorumCaller.endpoint("raft.recall-farewell");

    private static final Logger log = Logger.get(Farewells.class);
    private static final Endpoint<Void, Boolean> TAKES_PART =
            new Endpoint<>("raft.takes-part", Void.class, Boolean.class);
    private static final Endpoint<Said, Void> SAY = new Endpoint<>("raft.farewell", Said.class, Void.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private record Said(Incarnation life, Farewell farewell) {}

    private final Rpc rpc;
    private final Incarnations incarnations;
    private final Executor threads;
    private final Map<Address, Said> kept = new ConcurrentHashMap<>();

    /** @param rpc outlasts the replica, whose own links are closed before it stops */
    public Farewells(Rpc rpc, Incarnations incarnations, Executor threads) {
        this.rpc = rpc;
        this.incarnations = incarnations;
        this.threads = threads;
    }

    public void serve(BooleanSupplier takesPart) {
        rpc.handle(TAKES_PART, _ -> takesPart.getAsBoolean());
        rpc.handle(SAY, said -> {
            kept.put(said.life.address(), said);
            return null;
        });
    }

    /** It is said only if one of the others is absent, and never again, since a call that fails may have arrived. */
    void say(Incarnation life, Farewell farewell) {
        List<Address> others = farewell.voters().stream()
                .filter(voter -> !voter.equals(life.address()))
                .toList();
        Set<Address> present = FanOut.ask(
                        others,
                        Function.identity(),
                        other -> rpc.call(Peer.at(other), TAKES_PART, null, TIMEOUT) ? other : null,
                        threads)
                .keySet();
        try {
            if (present.size() == 1) {
                rpc.call(Peer.at(present.iterator().next()), SAY, new Said(life, farewell), TIMEOUT);
            }
        } catch (ClusterException e) {
            log.warn("This gateway's next start may wait for both others: %s", e.getMessage());
        }
    }

    /** The farewell of the life before the latest at that address, of which the caller's stamp has just told. */
    Optional<Farewell> keptFor(Address gateway) {
        return Optional.ofNullable(kept.get(gateway))
                .filter(said -> incarnations.isLastButOne(said.life))
                .map(Said::farewell);
    }

    /** The result is empty if that gateway keeps none, or does not answer. */
    static Optional<Farewell> recall(Address keeper, Replica replica) {
        try {
            return Optional.ofNullable(Json.read(
                    replica.quorumCaller()
                            .call(keeper, RECALL, Json.toBytes(replica.address()), TIMEOUT)
                            .array(),
                    Farewell.class));
        } catch (ClusterException _) {
            return Optional.empty();
        }
    }
}
