package dev.weft.store.maintenance;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.store.StoreStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs {@link StoreMaintenance} on this node while it leads the gateways, and lets any node fetch the status from the
 * latest round.
 */
public final class MaintenanceLeadership {
    private static final Endpoint<Void, StoreStatus> STATUS =
            new Endpoint<>("store.status", Void.class, StoreStatus.class);
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final ClusterNode cluster;
    private final Supplier<StoreMaintenance> newMaintenance;
    private StoreMaintenance storeMaintenance;
    private volatile StoreStatus status;

    public MaintenanceLeadership(ClusterNode cluster, Supplier<StoreMaintenance> newMaintenance) {
        this.cluster = cluster;
        this.newMaintenance = newMaintenance;
        LaggingGateways.serve(cluster);
        cluster.rpc()
                .handle(
                        STATUS,
                        _ -> Optional.ofNullable(status)
                                .orElseThrow(() -> new ClusterException("No round of maintenance has finished here")));
    }

    public void step() {
        StoreMaintenance acting = !cluster.catalog().isLeader()
                ? null
                : storeMaintenance == null ? newMaintenance.get() : storeMaintenance;
        // An unforeseen failure may leave the counts half updated, so the instance is kept only if its round ends
        // normally.
        storeMaintenance = null;
        try {
            status = acting == null ? null : acting.round();
        } catch (ClusterException e) {
            storeMaintenance = acting;
            throw e;
        }
        storeMaintenance = acting;
    }

    public StoreStatus status() throws InterruptedException {
        Deadline deadline = Deadline.after(PATIENCE, cluster.clock());
        while (!deadline.passed()) {
            Optional<Member> leader = cluster.membership().leader();
            try {
                if (leader.isPresent()) {
                    return cluster.rpc().call(leader.get(), STATUS, null, deadline.remaining());
                }
            } catch (RpcException _) {
                // Another gateway is taking over.
            }
            cluster.clock().sleep(PAUSE);
        }
        throw new CatalogUnavailable(
                "The state of the files is not known yet, because no gateway has been leading; try again", null);
    }
}
