package dev.weft.store.lease;

import dev.weft.cluster.rpc.Endpoint;
import dev.weft.store.Lease;
import java.util.List;

/**
 * The leases and files that one node still needs, as it tells the leader's maintenance round.
 *
 * @param leases the keys of the leases that it has open
 * @param roots the roots of its pinned snapshots, less some that the asker's snapshot has too
 */
public record NodeClaims(List<String> leases, List<String> roots) {
    public static final Endpoint<Request, NodeClaims> ASK =
            new Endpoint<>("store.claims", Request.class, NodeClaims.class);

    /** @param leases the keys of the asked node's leases in the asker's snapshot, which has this revision */
    public record Request(long revision, List<String> leases) {
        boolean showsTheEndOf(Lease lease) {
            return lease.number() <= revision && !leases.contains(lease.key());
        }
    }
}
