package dev.weft.cluster;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.raft.rejoin.RecoveryAnswer;
import dev.weft.cluster.raft.rejoin.Survivors;
import dev.weft.cluster.raft.replica.CatalogPreview;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The operator's command for gateways that cannot prove that they know every committed change. */
public final class CatalogRecovery {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private CatalogRecovery() {}

    /** @throws ClusterException if {@link #force} would refuse, lest it give up what a running gateway has */
    public static Survivors survivors(List<Address> gateways, Secret secret, boolean encrypt) {
        try (SocketRpc rpc = openLinks(secret, encrypt)) {
            return Survivors.among(gateways, rpc);
        }
    }

    /**
     * The catalog with which {@link #force} would go on, or nothing if no gateway waits. Each waiting gateway first settles
     * on the best catalog that it has, but none goes on.
     *
     * @throws ClusterException if that catalog cannot be fetched
     */
    public static Optional<Snapshot> preview(List<Address> gateways, Secret secret, boolean encrypt) {
        try (SocketRpc rpc = openLinks(secret, encrypt)) {
            Map<Address, String> failures = new ConcurrentHashMap<>();
            tell(
                    gateways,
                    failures,
                    gateway -> rpc.call(Peer.at(gateway), RaftCatalog.PREPARE_RECOVERY, false, TIMEOUT));
            return CatalogPreview.newestOf(tell(
                            gateways,
                            failures,
                            gateway -> rpc.call(Peer.at(gateway), CatalogPreview.STANDING, null, TIMEOUT)))
                    .map(newest -> CatalogPreview.fetch(rpc, newest));
        }
    }

    /**
     * Tells the waiting gateways to go on with the newest catalog that any of those running holds. A majority must be
     * running, if need be on empty disks. Changes that only the absent gateways or lost disks held are lost.
     *
     * @return a line to print for each gateway
     * @throws ClusterException if that changed nothing
     */
    public static List<String> force(List<Address> gateways, Secret secret, boolean encrypt) {
        try (SocketRpc rpc = openLinks(secret, encrypt)) {
            return force(gateways, rpc);
        }
    }

    /** As {@link #force(List, Secret, boolean)}, over links to the gateways' own ports. */
    public static List<String> force(List<Address> gateways, Rpc rpc) {
        Survivors survivors = Survivors.among(gateways, rpc);
        Map<Address, String> failures = new ConcurrentHashMap<>();
        Map<Address, RecoveryAnswer> gaveWay = tell(
                gateways, failures, gateway -> rpc.call(Peer.at(gateway), RaftCatalog.GIVE_WAY, survivors, TIMEOUT));
        Map<Address, String> obstacles = tell(
                gateways, failures, gateway -> rpc.call(Peer.at(gateway), RaftCatalog.PREPARE_RECOVERY, true, TIMEOUT));
        Map<Address, RecoveryAnswer> answers = tell(
                gateways, failures, gateway -> rpc.call(Peer.at(gateway), RaftCatalog.RECOVER, survivors, TIMEOUT));
        gaveWay.forEach((gateway, answer) -> answers.replace(gateway, RecoveryAnswer.NOT_WAITING, answer));
        boolean changed = answers.values().stream().anyMatch(RecoveryAnswer::changed);
        if (changed) {
            // Once one gateway goes on, another may follow it before its own call has arrived.
            obstacles.forEach((gateway, obstacle) ->
                    answers.replace(gateway, RecoveryAnswer.NOT_WAITING, RecoveryAnswer.goesOn(obstacle)));
        }
        List<String> lines = gateways.stream()
                .map(gateway -> answers.containsKey(gateway)
                        ? gateway + " " + answers.get(gateway).description()
                        : failures.get(gateway))
                .toList();
        if (!changed) {
            throw new ClusterException((answers.isEmpty() ? "No gateway was told. " : "Nothing was recovered. ")
                    + String.join(". ", lines));
        }
        return lines;
    }

    private static SocketRpc openLinks(Secret secret, boolean encrypt) {
        return new SocketRpc(new Handshake(secret, "operator", encrypt), Address::raftPort);
    }

    /** Calls, all at once, the gateways that have not failed yet. */
    private static <A> Map<Address, A> tell(
            List<Address> gateways, Map<Address, String> failures, Function<Address, A> call) {
        return FanOut.ask(
                gateways.stream()
                        .filter(gateway -> !failures.containsKey(gateway))
                        .toList(),
                Function.identity(),
                gateway -> {
                    try {
                        return call.apply(gateway);
                    } catch (RpcException e) {
                        failures.put(gateway, e.getMessage());
                        throw e;
                    }
                },
                Thread::startVirtualThread);
    }
}
