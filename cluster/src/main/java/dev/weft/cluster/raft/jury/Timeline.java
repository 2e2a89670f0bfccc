package dev.weft.cluster.raft.jury;

import static java.util.Comparator.comparingLong;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The catalog's record of which history it is, as pure functions. Gateways that are put back to old disks use terms and
 * revisions a second time. So each leader commits a random mark before its first change, and a revision together with the
 * mark then in force names one state of one history.
 */
public final class Timeline {
    static final int MARKS_KEPT = 256;

    /** This keeps the transaction small. */
    private static final int FORGOTTEN_AT_ONCE_MAX = 4096;

    private static final String MARK_PREFIX = "cluster/reign/";
    private static final String DOUBT_KEY = "cluster/doubt";

    private Timeline() {}

    /** A state of the catalog that was committed. The mark is empty if no leader had committed one yet. */
    public record Sighting(String mark, long revision) {
        public static final Sighting NONE = new Sighting("", 0);

        public static Sighting of(Snapshot snapshot) {
            return new Sighting(markAt(snapshot, snapshot.revision()).orElse(""), snapshot.revision());
        }
    }

    /** A node has seen a revision that this history does not include. */
    public record Doubt(String node, long seenRevision) {
        public String reason() {
            return "node %s has seen changes that the catalog lacks, so the gateways were put back to old disks. Put the newer disks back under all of them, or give those changes up with 'weft recover'"
                    .formatted(node);
        }
    }

    public static Transaction beginReign(Snapshot snapshot) {
        return Transaction.on(snapshot)
                .put(MARK_PREFIX + UUID.randomUUID(), true)
                .build();
    }

    /** Forgets the oldest marks beyond those that are kept. A worker that has not been heard since may still need them. */
    public static Transaction forgetOldMarks(Snapshot snapshot) {
        Transaction.Builder change = Transaction.on(snapshot);
        List<Entry> marks = snapshot.scan(MARK_PREFIX);
        marks.stream()
                .sorted(comparingLong(Entry::revision))
                .limit(Math.clamp(marks.size() - MARKS_KEPT, 0, FORGOTTEN_AT_ONCE_MAX))
                .forEach(old -> change.delete(old.key()));
        return change.build();
    }

    /**
     * Whether the snapshot's history has not passed through the sighting. What a recovery gave up does not count, and nor
     * does a sighting from before the oldest mark, which cannot be judged.
     */
    static boolean lacks(Snapshot snapshot, Sighting seen) {
        return seen.revision() > snapshot.revision()
                || (seen.revision() >= Lineage.startOf(snapshot.revision())
                        && markAt(snapshot, seen.revision())
                                .filter(mark -> !mark.equals(seen.mark()))
                                .isPresent());
    }

    static boolean hasMarkInLineage(Snapshot snapshot) {
        return snapshot.scan(MARK_PREFIX).stream()
                .anyMatch(mark -> mark.revision() >= Lineage.startOf(snapshot.revision()));
    }

    public static Transaction raise(Snapshot snapshot, Doubt doubt) {
        return Transaction.on(snapshot).put(DOUBT_KEY, doubt).build();
    }

    /** A doubt stops the catalog for the rest of its {@link Lineage}. */
    public static Optional<Doubt> doubtIn(Snapshot snapshot) {
        return snapshot.get(DOUBT_KEY)
                .filter(entry -> entry.revision() >= Lineage.startOf(snapshot.revision()))
                .map(entry -> entry.as(Doubt.class));
    }

    private static Optional<String> markAt(Snapshot snapshot, long revision) {
        return snapshot.scan(MARK_PREFIX).stream()
                .filter(entry -> entry.revision() <= revision)
                .max(comparingLong(Entry::revision))
                .map(entry -> entry.key().substring(MARK_PREFIX.length()));
    }
}
