package dev.weft.cluster.raft;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.raft.QuorumCaller.Stamp;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.time.Duration;
import java.util.Set;

/**
 * What a gateway says of itself to another.
 *
 * @param clusterId empty until its disk has belonged to a cluster
 * @param voters the gateways according to its log; while one is being replaced, the old and the new together
 * @param confirmed its {@link ConfirmedMark}, which lies beyond the end of its log if that has been cut
 * @param doubted whether its log is known to be an old one, or is a fragment
 * @param partWay whether its log ends in the midst of a {@link CatchUp}
 * @param caughtUp whether it is known to remember everything that it has ever promised
 * @param unvouched see {@link VoterGate#isUnvouched}
 */
record ReplicaStatus(
        Address address,
        String clusterId,
        Set<Address> voters,
        long term,
        LogPosition last,
        LogPosition confirmed,
        boolean doubted,
        boolean partWay,
        boolean caughtUp,
        boolean unvouched,
        boolean leader) {
    static final Endpoint<Stamp, Stamp> ASK = QuorumCaller.endpoint("raft.standing");

    static ReplicaStatus ask(Address other, QuorumCaller quorumCaller, Duration timeout) {
        return Json.read(quorumCaller.call(other, ASK, new byte[0], timeout).array(), ReplicaStatus.class);
    }

    /** Whether the gateway has a catalog that was once whole, if need be by going back to before a {@link CatchUp}. */
    boolean hasWholeCatalog() {
        return !doubted && !last.equals(LogPosition.NONE);
    }

    /** Whether the gateway has visibly lost what it once held, or never held anything. */
    boolean blank() {
        return doubted || (last.equals(LogPosition.NONE) && (term == 0 || !clusterId.isEmpty()));
    }
}
