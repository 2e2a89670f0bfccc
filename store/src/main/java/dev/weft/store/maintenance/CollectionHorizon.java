package dev.weft.store.maintenance;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.store.FileRef;
import dev.weft.store.ManifestExcerpt;
import java.util.Set;

/**
 * Describes the files about which a maintenance round knows everything. Such a file is garbage unless the round lists
 * it, and stays garbage: its lease is over, so no commit can bring it in, and no entry or pin has it to pass on.
 *
 * @param revision the revision of the round's snapshot
 * @param openLeases the numbers of the writers' leases in that snapshot
 * @param scratchLeases those of them whose files are never committed, and can be made again
 * @param uncertainUpTo files of leases up to this number may be alive though unlisted
 * @param unreadExcerpts further files that may be alive though unlisted
 * @param keptUpTo files of leases up to this number are kept for {@link LaggingGateways}
 */
record CollectionHorizon(
        long revision,
        Set<Long> openLeases,
        Set<Long> scratchLeases,
        long uncertainUpTo,
        Set<UnreadExcerpt> unreadExcerpts,
        long keptUpTo) {
    /** What is wanted from under a manifest that could not be read, and a bound on the leases of what that lists. */
    record UnreadExcerpt(ManifestExcerpt excerpt, long upTo) {
        boolean mayInclude(FileRef file) {
            return file.id().lease() <= upTo && excerpt.includes(file);
        }
    }

    /** The horizon of a cluster in which no gateway lags, and no excerpt is unread. */
    CollectionHorizon(long revision, Set<Long> openLeases, long uncertainUpTo) {
        this(revision, openLeases, Set.of(), uncertainUpTo, Set.of(), 0);
    }

    /** Whether this horizon covers the files of all leases that had begun by an earlier revision. */
    boolean coversAllUpTo(long earlier) {
        return uncertainUpTo == 0
                && unreadExcerpts.isEmpty()
                && openLeases.stream().allMatch(lease -> lease > earlier);
    }

    /** Whether it would, if every manifest could be read and there were no scratch files. */
    boolean coversAllButUnreadAndScratchUpTo(long earlier) {
        return uncertainUpTo < Long.MAX_VALUE
                && openLeases.stream().allMatch(lease -> lease > earlier || scratchLeases.contains(lease));
    }

    /** Whether a group that was whole at an earlier horizon still is: no recovery has come between, and no more files are known. */
    boolean upholds(CollectionHorizon earlier) {
        return Lineage.startOf(revision) == Lineage.startOf(earlier.revision)
                && uncertainUpTo >= earlier.uncertainUpTo
                && unreadExcerpts.containsAll(earlier.unreadExcerpts);
    }

    boolean covers(FileRef file) {
        long lease = file.id().lease();
        return keptUpTo < lease && lease <= revision && !openLeases.contains(lease) && !isUncertainOf(file);
    }

    /** Whether the file may be alive though unlisted. */
    boolean isUncertainOf(FileRef file) {
        return file.id().lease() <= uncertainUpTo
                || unreadExcerpts.stream().anyMatch(unread -> unread.mayInclude(file));
    }
}
