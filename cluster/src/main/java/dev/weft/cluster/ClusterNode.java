package dev.weft.cluster;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Secret;
import java.net.InetAddress;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** This process as a member of a cluster: the way to its catalog, its membership and its calls to other nodes. */
public interface ClusterNode extends AutoCloseable {
    /**
     * Starts a node, and returns once it is a member with a current view of the catalog. It waits for the gateways for
     * as long as that takes, logging why; so start a cluster's gateways side by side, and a new cluster's {@link Founder} beside them.
     *
     * @throws ClusterException for what waiting cannot cure: a taken port, a wrong secret, another cluster's disk
     */
    static ClusterNode start(NodeSettings settings) {
        return start(settings, UnaryOperator.identity(), _ -> {});
    }

    /**
     * @param gatewayLinks wraps the calls between gateways, so that a test can cut the network
     * @param early adds the endpoints that must answer even while the node waits for the gateways
     */
    static ClusterNode start(NodeSettings settings, UnaryOperator<Rpc> gatewayLinks, Consumer<Rpc> early) {
        return new NetworkNode(settings, gatewayLinks, early);
    }

    String clusterId();

    default Member self() {
        return membership().self();
    }

    /** An id that differs for each start of the process. */
    String bootId();

    Rpc rpc();

    Catalog catalog();

    Membership membership();

    Clock clock();

    Secret secret();

    /** Why this node's disk cannot be written, if it cannot. It is found out within about a second. */
    default Optional<Ailment> diskTrouble() {
        return Optional.empty();
    }

    /** Tells when this gateway is about to pass the lead on. */
    default Succession succession() {
        return new Succession(clock());
    }

    /** The handshake for links that other modules open themselves, such as the executor's. */
    default Handshake handshake() {
        return new Handshake(secret(), self().id());
    }

    /** Where all of this node's ports should listen: loopback if the cluster is there, or else every interface. */
    InetAddress bindAddress();

    @Override
    void close();
}
