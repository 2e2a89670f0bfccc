package dev.weft.cluster.raft;

import dev.weft.cluster.rpc.Address;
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
    boolean blank() {
        return term == 0 && last.equals(Position.NONE);
    }
}
