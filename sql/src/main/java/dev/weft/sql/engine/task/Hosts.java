package dev.weft.sql.engine.task;

import com.google.inject.Inject;
import com.google.inject.Singleton;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;

/** The way to each node's tasks. */
@Singleton
final class Hosts {
    private final Address self;
    private final String bootId;
    private final Rpc rpc;
    private final LocalHost local;
    private final Wire wire;

    @Inject
    Hosts(ClusterNode node, LocalHost local, Wire wire) {
        this.self = node.self().address();
        this.bootId = node.bootId();
        this.rpc = node.rpc();
        this.local = local;
        this.wire = wire;
    }

    TaskHost at(Address address) {
        return address.equals(self) ? local : new DistantHost(new Link(rpc, address, bootId), wire);
    }
}
