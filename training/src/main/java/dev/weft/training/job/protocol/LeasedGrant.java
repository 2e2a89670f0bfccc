package dev.weft.training.job.protocol;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.Deal;
import dev.weft.executor.Retiling;
import dev.weft.store.Lease;
import java.util.List;
import java.util.Map;

/**
 * A grant, and the lease under which to write each version that it keeps.
 *
 * @param changes the changes of shares that the node has not acknowledged yet
 * @param deals the same of the turns
 */
public record LeasedGrant(RunId run, Grant grant, Map<Long, Lease> leases, List<Change> changes, List<Deal> deals) {
    /**
     * @param packed a retiling. Like an assignment, it names every node and goes to every node, so it is encoded only once
     * @param memoryBytes what the planner expects this node to need from then on
     */
    public record Change(byte[] packed, long memoryBytes, List<Peer.Named> newcomers) {
        public Retiling unpack() {
            return Json.unpack(packed, Retiling.class);
        }
    }
}
