package dev.weft.sql.engine.task.host;

import com.google.inject.Inject;
import com.google.inject.Singleton;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;

/** The way to each node's tasks. */
@Singleton
public final class Hosts {
    private final Wire.Boot self;
    private final Rpc rpc;
    private final LocalHost local;
    private final Wire wire;

    @Inject
    Hosts(ClusterNode node, LocalHost local, Wire wire) {
        this.self = Wire.Boot.of(node);
        this.rpc = node.rpc();
        this.local = local;
        this.wire = wire;
    }

    public TaskHost at(Address address) {
        return address.equals(self.address()) ? local : new DistantHost(new Link(rpc, address), wire, self);
    }
}
