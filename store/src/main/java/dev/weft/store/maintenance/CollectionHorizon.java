package dev.weft.store.maintenance;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.store.FileRef;
import java.util.Set;

/**
 * Describes the files about which a maintenance round knows everything. Such a file is garbage unless the round lists
 * it, and stays garbage: its lease is over, so no commit can bring it in, and no entry or pin has it to pass on.
 *
 * @param revision the revision of the round's snapshot
 * @param openLeases the numbers of the writers' leases in that snapshot
 * @param uncertainUpTo files of leases up to this number may be alive though unlisted
 * @param keptUpTo files of leases up to this number are kept for {@link LaggingGateways}
 */
record CollectionHorizon(long revision, Set<Long> openLeases, long uncertainUpTo, long keptUpTo) {
    /** The horizon of a cluster in which no gateway lags. */
    CollectionHorizon(long revision, Set<Long> openLeases, long uncertainUpTo) {
        this(revision, openLeases, uncertainUpTo, 0);
    }

    /** Whether this horizon covers the files of all leases that had begun by an earlier revision. */
    boolean coversAllUpTo(long earlier) {
        return uncertainUpTo == 0 && coversAllButUnreadUpTo(earlier);
    }

    /** Whether it would, if every manifest could be read. */
    boolean coversAllButUnreadUpTo(long earlier) {
        return uncertainUpTo < Long.MAX_VALUE && openLeases.stream().allMatch(lease -> lease > earlier);
    }

    /** Whether a group that was whole at an earlier horizon still is: no recovery has come between, and no more files are known. */
    boolean upholds(CollectionHorizon earlier) {
        return Lineage.startOf(revision) == Lineage.startOf(earlier.revision) && uncertainUpTo >= earlier.uncertainUpTo;
    }

    boolean covers(FileRef file) {
        long lease = file.id().lease();
        return Math.max(uncertainUpTo, keptUpTo) < lease && lease <= revision && !openLeases.contains(lease);
    }
}
