package dev.weft.store.maintenance;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.StoreStatus;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.lease.LapsedReaders;
import dev.weft.store.maintenance.StoreMaintenance.Need;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs {@link StoreMaintenance} on this node while it leads the gateways, and lets any node fetch the status from the
 * latest round.
 */
public final class MaintenanceLeadership {
    /** A new leader reads every manifest, which took ten seconds on 100 busy nodes. */
    public static final Duration COUNTING_PATIENCE = Duration.ofMinutes(1);

    private static final Endpoint<Void, Boolean> IS_COUNTING =
            new Endpoint<>("store.is-counting", Void.class, Boolean.class);
    private static final Endpoint<Void, StoreStatus> STATUS =
            new Endpoint<>("store.status", Void.class, StoreStatus.class);
    private static final Endpoint<FileRef, Need> NEED = new Endpoint<>("store.need", FileRef.class, Need.class);
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final ClusterNode cluster;
    private final LapsedReaders lapsedReaders;
    private final Supplier<StoreMaintenance> newMaintenance;
    private volatile StoreMaintenance storeMaintenance;
    private volatile StoreStatus status;

    public MaintenanceLeadership(
            ClusterNode cluster, LapsedReaders lapsedReaders, Supplier<StoreMaintenance> newMaintenance) {
        this.cluster = cluster;
        this.lapsedReaders = lapsedReaders;
        this.newMaintenance = newMaintenance;
        LaggingGateways.serve(cluster);
        cluster.rpc()
                .handle(
                        STATUS,
                        _ -> Optional.ofNullable(status)
                                .orElseThrow(() -> new ClusterException("No round of maintenance has finished here")));
        cluster.rpc()
                .handle(
                        IS_COUNTING,
                        _ -> storeMaintenance != null && cluster.catalog().isLeader());
        cluster.rpc().handle(NEED, this::needOf);
    }

    public void step() {
        StoreMaintenance acting = !cluster.catalog().isLeader()
                ? null
                : storeMaintenance == null ? newMaintenance.get() : storeMaintenance;
        storeMaintenance = acting;
        try {
            status = acting == null ? null : acting.round();
        } catch (ClusterException e) {
            throw e;
        } catch (RuntimeException | Error e) {
            // An unforeseen failure may leave the counts half updated, so the next round begins afresh.
            storeMaintenance = null;
            throw e;
        }
    }

    /**
     * Decides what to tell the reader of a file that no holder has. The file is lost only if it is still needed. Otherwise
     * it was collected after the reader's pin or lease had lapsed. The leader knows which, unless a lost manifest may list the
     * file. Then it is lost unless some reader still relies on a pin or a lease that has lapsed.
     */
    public UnreadableFileException explain(LostFileException absence) throws InterruptedException {
        FileRef file = absence.file();
        return askLeader(NEED, file)
                .map(need -> switch (need) {
                    case NEEDED -> absence;
                    case GIVEN_UP -> UnreadableFileException.collected(file, absence.machines());
                    case PERHAPS_UNDER_A_LOST_MANIFEST ->
                        lapsedReaders.mayRead(file)
                                ? UnreadableFileException.unreachable(
                                        file,
                                        absence.machines(),
                                        "no copy was found, and the snapshot that needed it may have expired")
                                : absence;
                })
                .orElseGet(() -> UnreadableFileException.unreachable(
                        file,
                        absence.machines(),
                        "no copy was found, and no leading gateway has said whether there should be one"));
    }

    /** @param forCounting how long to go on asking a leader that has yet to finish its first round */
    public StoreStatus status(Duration forCounting) throws InterruptedException {
        Deadline deadline = Deadline.after(forCounting, cluster.clock());
        while (true) {
            Optional<StoreStatus> counted = askLeader(STATUS, null);
            if (counted.isPresent()) {
                return counted.get();
            }
            boolean counting = isLeaderCounting();
            if (!counting || deadline.passed()) {
                throw new CatalogUnavailable(
                        "The state of the files is not known yet, because %s; try again"
                                .formatted(counting ? "a new leader is counting them" : "no gateway has been leading"),
                        null);
            }
        }
    }

    private boolean isLeaderCounting() {
        try {
            return cluster.membership()
                    .leader()
                    .filter(leader -> cluster.rpc().call(leader, IS_COUNTING, null, Duration.ofSeconds(1)))
                    .isPresent();
        } catch (RpcException _) {
            return false;
        }
    }

    private Need needOf(FileRef file) {
        return Optional.ofNullable(storeMaintenance)
                .filter(_ -> cluster.catalog().isLeader())
                .flatMap(acting -> acting.needOf(file))
                .orElseThrow(() -> new ClusterException("The live files are not known here"));
    }

    private <Q, R> Optional<R> askLeader(Endpoint<Q, R> endpoint, Q question) throws InterruptedException {
        Deadline deadline = Deadline.after(PATIENCE, cluster.clock());
        while (!deadline.passed()) {
            Optional<Member> leader = cluster.membership().leader();
            try {
                if (leader.isPresent()) {
                    return Optional.of(cluster.rpc().call(leader.get(), endpoint, question, deadline.remaining()));
                }
            } catch (RpcException _) {
                // Another gateway is taking over.
            }
            cluster.clock().sleep(PAUSE);
        }
        return Optional.empty();
    }
}
