package dev.weft.cluster;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Secret;
import java.net.InetAddress;
import java.util.function.UnaryOperator;

/** This process's place in a cluster. */
public interface ClusterNode extends AutoCloseable {
    /**
     * Starts a node, and returns once it is a member with a current view of the catalog. It waits for the gateways for
     * as long as that takes, logging why; so start a cluster's gateways side by side.
     *
     * @throws ClusterException for what waiting cannot cure: a taken port, a wrong secret, another cluster's disk
     */
    static ClusterNode start(NodeSettings settings) {
        return new NetworkNode(settings, UnaryOperator.identity());
    }

    String clusterId();

    default Member self() {
        return membership().self();
    }

    /** Differs for each start of the process. */
    String bootId();

    Rpc rpc();

    Catalog catalog();

    Membership membership();

    Clock clock();

    Secret secret();

    /** Authenticates links that others open for themselves. */
    default Handshake handshake() {
        return new Handshake(secret(), self().id());
    }

    /** Where all of this node's ports should listen: loopback if the cluster is there, or else every interface. */
    InetAddress bindAddress();

    @Override
    void close();
}
