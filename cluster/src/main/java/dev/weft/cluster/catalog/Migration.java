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
    static final String KEY = "cluster/format";

    /** One change to stored records, as a pure rule. The records may be of any earlier format, or half migrated. */
    @FunctionalInterface
    public interface Step {
        /**
         * Makes the next piece of the change, which must fit in one transaction. It is called again until it writes
         * nothing. It needs no conditions, since nothing else changes users' records meanwhile.
         */
        void advance(Transaction.Builder change);

        /** Whether records that began in the given format need this step. */
        default boolean isNeededBy(int format) {
            return true;
        }
    }

    private record EarlierStep(int since, Step step) implements Step {
        @Override
        public void advance(Transaction.Builder change) {
            step.advance(change);
        }

        @Override
        public boolean isNeededBy(int format) {
            return format < since;
        }
    }

    /** @param format the last that all records had, or 0 if that is not known. It rises only when a migration is complete */
    private record Progress(int format) {}

    private final List<Step> steps;

    public Migration(List<Step> steps) {
        this.steps = List.copyOf(steps);
    }

    /** A step that came with the given format. It is not made again on records of that format or a later one. */
    public static Step toFormat(int format, Step step) {
        return new EarlierStep(format, step);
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
        Snapshot migrated = Snapshot.of(records);
        for (var piece = nextPiece(migrated, format); piece.isPresent(); piece = nextPiece(migrated, format)) {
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
        int format = formatOf(snapshot);
        return nextPiece(snapshot, format)
                .map(piece -> piece.put(KEY, new Progress(format)))
                .orElseGet(() -> Transaction.on(snapshot).put(KEY, new Progress(DataFormat.CURRENT)))
                .requireUnchanged(KEY)
                .build();
    }

    private Optional<Transaction.Builder> nextPiece(Snapshot snapshot, int format) {
        for (Step step : steps) {
            if (!step.isNeededBy(format)) {
                continue;
            }
            Transaction.Builder change = Transaction.on(snapshot);
            step.advance(change);
            if (!change.build().writesNothing()) {
                return Optional.of(change);
            }
        }
        return Optional.empty();
    }

    private static boolean isCurrent(Snapshot snapshot) {
        return formatOf(snapshot) == DataFormat.CURRENT;
    }

    private static int formatOf(Snapshot snapshot) {
        return snapshot.get(KEY, Progress.class).map(Progress::format).orElse(0);
    }
}
