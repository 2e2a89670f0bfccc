package dev.weft.cluster.raft;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.raft.Voice.Stamp;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.time.Duration;
import java.util.Set;

/**
 * What a gateway says of itself to another.
 *
 * @param clusterId empty until its disk has belonged to a cluster
 * @param voters the gateways according to its log; while one is being replaced, the old and the new together
 * @param caughtUp whether it is known to remember everything that it has ever promised
 */
record Standing(
        Address address,
        String clusterId,
        Set<Address> voters,
        long term,
        Position last,
        boolean caughtUp,
        boolean leader) {
    static final Endpoint<Stamp, Stamp> ASK = Voice.endpoint("raft.standing");

    static Standing ask(Address other, Voice voice, Duration timeout) {
        return Json.read(voice.call(other, ASK, new byte[0], timeout).array(), Standing.class);
    }

    boolean blank() {
        return term == 0 && last.equals(Position.NONE);
    }
}
