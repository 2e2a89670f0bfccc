package dev.weft.cluster.catalog;

import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.catalog.Transaction.Put;
import java.util.List;
import java.util.Optional;

/**
 * Brings records of an earlier {@link DataFormat} to the current one: a whole catalog before any gateway serves from it,
 * and a backup's before they are restored. Each is migrated once, so no other code needs to know what it replaced.
 */
public final class Migration {
    /** A catalog without this record has not been migrated, or is new. A backup leaves it out, and has its own number. */
    private static final String KEY = "cluster/format";

    /** One change to stored records, as a pure rule. The records may be of any earlier format, or half migrated. */
    @FunctionalInterface
    public interface Step {
        /**
         * Makes the next piece of the change, which must fit in one transaction. It is called again until it writes
         * nothing. It needs no conditions, since nothing else changes users' records meanwhile.
         */
        void advance(Transaction.Builder change);
    }

    private record Progress(int format) {
        static final Progress UNDER_WAY = new Progress(0);
        static final Progress DONE = new Progress(DataFormat.CURRENT);
    }

    private final List<Step> steps;

    public Migration(List<Step> steps) {
        this.steps = List.copyOf(steps);
    }

    /**
     * Returns when the catalog has the current format. Several gateways may call this at once, and any may die in it.
     *
     * @throws CatalogUnavailable call it again
     */
    public void bringUpToDate(Catalog catalog) {
        Snapshot seen = catalog.latest();
        while (!isCurrent(seen)) {
            seen = catalog.update(this::nextTransaction);
        }
    }

    /** The records of a backup of the given format, as this release would have written them. */
    public List<Put> upToDate(int format, List<Put> records) {
        if (format == DataFormat.CURRENT) {
            return records;
        }
        // They all keep revision 0, and so come before whatever the cluster that takes them has done.
        List<Entry> entries = records.stream()
                .map(record -> new Entry(record.key(), record.json(), 0, record.roots()))
                .toList();
        Snapshot migrated = Snapshot.EMPTY.advance(0, entries, List.of());
        for (var piece = nextPiece(migrated); piece.isPresent(); piece = nextPiece(migrated)) {
            migrated = piece.get().build().applyTo(migrated, 0);
        }
        return migrated.scan("").stream()
                .map(entry -> new Put(entry.key(), entry.json(), entry.roots()))
                .toList();
    }

    /** Every transaction rewrites the same record, so that of two gateways' only one is made. */
    private Transaction nextTransaction(Snapshot snapshot) {
        if (isCurrent(snapshot)) {
            return Transaction.on(snapshot).build();
        }
        return nextPiece(snapshot)
                .map(piece -> piece.put(KEY, Progress.UNDER_WAY))
                .orElseGet(() -> Transaction.on(snapshot).put(KEY, Progress.DONE))
                .requireUnchanged(KEY)
                .build();
    }

    private Optional<Transaction.Builder> nextPiece(Snapshot snapshot) {
        for (Step step : steps) {
            Transaction.Builder change = Transaction.on(snapshot);
            step.advance(change);
            if (!change.build().writesNothing()) {
                return Optional.of(change);
            }
        }
        return Optional.empty();
    }

    private static boolean isCurrent(Snapshot snapshot) {
        return snapshot.get(KEY, Progress.class).equals(Optional.of(Progress.DONE));
    }
}
