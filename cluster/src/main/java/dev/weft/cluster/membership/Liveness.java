package dev.weft.cluster.membership;

import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.rpc.Address;
import java.util.Optional;

/** Where a node gets its opinion of who is up: a gateway from heartbeats, and a worker from the gateways. */
public interface Liveness {
    /** Whether the member is known to be down. One of which nothing is known yet counts as up. */
    boolean isDown(String id);

    /** A member of which nothing is known counts as well. */
    Verdict verdict(String id);

    Optional<NodeReport> lastReport(String id);

    Optional<Address> leader();

    /** See {@link Membership#doubt}. A worker has no opinion of its own to change. */
    default void doubt(String id) {}
}
