package dev.weft.cluster;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The operator's command for gateways that cannot prove that they know every committed change. */
public final class CatalogRecovery {
    private CatalogRecovery() {}

    /**
     * Tells the waiting gateways to go on with the newest catalog that any of those running holds. A majority must be
     * running, if need be on empty disks. Changes that only the absent gateways or lost disks held are lost.
     *
     * @return a line to print for each gateway
     * @throws ClusterException if none answers
     */
    public static List<String> force(List<Address> gateways, Secret secret, boolean encrypt) {
        try (SocketRpc rpc = new SocketRpc(new Handshake(secret, "operator", encrypt), Address::raftPort)) {
            List<String> lines = new ArrayList<>();
            boolean anyAnswered = false;
            for (Address gateway : gateways) {
                try {
                    lines.add(force(rpc, gateway));
                    anyAnswered = true;
                } catch (RpcException e) {
                    lines.add(e.getMessage());
                }
            }
            if (!anyAnswered) {
                throw new ClusterException("No gateway was told. " + String.join(". ", lines));
            }
            return lines;
        }
    }

    private static String force(SocketRpc rpc, Address gateway) {
        String reason = rpc.call(Peer.at(gateway), RaftCatalog.FORCE, null, Duration.ofSeconds(3));
        return gateway + (reason == null ? " was not waiting" : " will go on, although " + reason);
    }
}
