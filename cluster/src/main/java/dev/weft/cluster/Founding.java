package dev.weft.cluster;

import static java.util.stream.Collectors.joining;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A node's side of {@code weft found}. Gateways on empty folders cannot tell a new cluster from one whose disks are
 * missing, so they begin no catalog until a {@link Founder} tells them to. That order is kept in memory alone, so it cannot
 * outlast the disk for which it was given.
 */
final class Founding {
    static final Endpoint<Void, Standing> ASK = new Endpoint<>("cluster.standing", Void.class, Standing.class);
    static final Endpoint<Void, Void> FOUND = new Endpoint<>("cluster.found", Void.class, Void.class);

    /**
     * @param clusterId empty until the node has belonged to a cluster
     * @param objection why an empty gateway would refuse the order
     */
    record Standing(List<Address> gateways, String clusterId, Optional<String> objection) {}

    private final Supplier<String> clusterId;
    private final Set<Address> workersOfACluster = new HashSet<>();
    private boolean ordered;

    Founding(Supplier<String> clusterId) {
        this.clusterId = clusterId;
    }

    void serve(Rpc rpc, List<Address> gateways) {
        rpc.handle(ASK, _ -> new Standing(gateways, clusterId.get(), objection()));
        rpc.handle(FOUND, _ -> {
            order();
            return null;
        });
    }

    /** What a worker has said stands until it says otherwise or this process ends, since its silence may be a fault too. */
    synchronized void heard(Address worker, String itsClusterId) {
        if (itsClusterId.isEmpty()) {
            workersOfACluster.remove(worker);
        } else if (!ordered && clusterId.get().isEmpty()) {
            workersOfACluster.add(worker);
        }
    }

    /** Why this gateway begins no catalog. It continues a sentence after "because". */
    synchronized Optional<String> obstacle() {
        return ordered ? Optional.empty() : objection().or(() -> Optional.of(StartNotice.UNFOUNDED.brief()));
    }

    private synchronized void order() {
        objection().ifPresent(why -> {
            throw new ClusterException(why);
        });
        ordered = true;
    }

    private synchronized Optional<String> objection() {
        return workersOfACluster.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "the gateways' folders are empty, but the workers at %s belong to a cluster that had its gateways here. Put the gateways' folders back. To begin a new cluster instead, stop those workers, restart the gateways, and run 'weft found'"
                                .formatted(workersOfACluster.stream()
                                        .map(Address::toString)
                                        .sorted()
                                        .limit(5)
                                        .collect(joining(", "))));
    }
}
