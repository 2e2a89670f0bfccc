package dev.weft.cluster.membership;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * An operator's word that a node will be away for a while, as the catalog records it. Work keeps off the node, and its
 * copies are not made again elsewhere.
 *
 * @param leavingBoot the process that is to stop, unless the node was down already. Any other is the node's return
 */
public record Absence(String node, Optional<String> leavingBoot, Duration length) {
    static final String PREFIX = "away/";

    public static List<Absence> allIn(Snapshot snapshot) {
        return snapshot.scan(PREFIX, Absence.class);
    }

    /** Whether one node may go is decided by this, since verdicts learn of an absence a moment after it is confirmed. */
    public static boolean isAnnounced(Snapshot snapshot, String node) {
        return snapshot.get(PREFIX + node, Absence.class).isPresent();
    }

    /** Whether an absence was announced for this very process, which is not so once the node has started again. */
    public static boolean awaitsTheEndOf(Snapshot snapshot, String node, String bootId) {
        return snapshot.get(PREFIX + node, Absence.class)
                .flatMap(Absence::leavingBoot)
                .equals(Optional.of(bootId));
    }

    /**
     * Records each in place of any other of its node, and its time runs from now. That is one change, so that no work is
     * moved from one of those nodes to another.
     */
    public static void announce(Catalog catalog, List<Absence> absences) {
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            absences.forEach(absence -> change.put(PREFIX + absence.node, absence));
            return change.build();
        });
    }

    public static void cancel(Catalog catalog, List<String> nodes) {
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            nodes.forEach(node -> change.delete(PREFIX + node));
            return change.build();
        });
    }
}
