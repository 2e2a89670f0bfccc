package dev.weft.cluster.membership;

import dev.weft.cluster.catalog.Delta;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.util.Optional;
import java.util.Set;

/** From every node to every gateway. A worker also says what it holds of the prefixes that it follows. */
record Heartbeat(String clusterId, NodeReport pulse, Optional<Delta.Since> following) {
    static final Endpoint<Heartbeat, Reply> ENDPOINT = new Endpoint<>("member.heartbeat", Heartbeat.class, Reply.class);

    record Reply(Optional<Address> leader, Set<String> down, Optional<Delta> news) {}
}
