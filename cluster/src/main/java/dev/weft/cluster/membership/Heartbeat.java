package dev.weft.cluster.membership;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.cluster.catalog.Delta;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The message that every node regularly sends to every gateway. A worker also says which revision it holds of the
 * prefixes that it follows.
 */
record Heartbeat(String clusterId, @JsonProperty("pulse") NodeReport report, Optional<Delta.Since> following) {
    static final Endpoint<Heartbeat, Reply> ENDPOINT = new Endpoint<>("member.heartbeat", Heartbeat.class, Reply.class);

    /** @param ailing the nodes that have each ailment, so that a reply grows only with the nodes that are not well */
    record Reply(Optional<Address> leader, Map<Ailment, Set<String>> ailing, Optional<Delta> news) {
        Set<String> down() {
            return ailing.getOrDefault(Ailment.DOWN, Set.of());
        }
    }
}
