package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** What a gateway knows of its leader's {@link HoldUp}. A follower keeps asking, since its own calls may end before the leader says why. */
final class LeadersWord implements AutoCloseable {
    /** The answer is an empty text while nothing holds the gateway up. */
    static final Endpoint<Stamp, Stamp> ASK = QuorumCaller.endpoint("raft.hold-up");

    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private record Heard(Address leader, String explanation) {}

    private final BackgroundLoop loop;
    private volatile Optional<Heard> heard = Optional.empty();

    LeadersWord(Supplier<Optional<Replica>> running) {
        loop = BackgroundLoop.start(
                "catalog-hold-up", () -> PERIOD, () -> running.get().ifPresent(this::ask));
    }

    private void ask(Replica replica) {
        try {
            heard = replica.leader()
                    .filter(leader -> !leader.equals(replica.address()))
                    .map(leader -> new Heard(
                            leader,
                            Json.read(
                                    replica.quorumCaller()
                                            .call(leader, ASK, new byte[0], TIMEOUT)
                                            .array(),
                                    String.class)));
        } catch (ClusterException _) {
            // The last word stands, until this leader answers or is replaced.
        }
    }

    /** As {@link HoldUp#explanation}. A gateway that knows no leader gives its own. */
    Optional<String> explanationFor(Replica replica) {
        Address leader = replica.leader().orElse(replica.address());
        return leader.equals(replica.address())
                ? replica.holdUp().explanation()
                : heard.filter(word -> word.leader.equals(leader) && !word.explanation.isEmpty())
                        .map(Heard::explanation);
    }

    @Override
    public void close() {
        loop.close();
    }
}
