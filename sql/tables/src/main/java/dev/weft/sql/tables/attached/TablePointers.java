package dev.weft.sql.tables.attached;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.CatalogQuota;
import dev.weft.sql.tables.catalog.WeftError;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Orders the creations, commits and drops of the tables that Weft keeps in attached folders. A pointer is filed under its table's
 * place, and not under the name of a catalog. So it outlives a detaching, and serves every catalog that reaches that place.
 */
public final class TablePointers {
    private static final String PREFIX = "lake/";
    private static final String FAMILY = PREFIX + "family";
    private static final String POINTERS = PREFIX + "pointer/";

    /** The pointer of a dropped table guards its folder against late requests, until so many other tables have been dropped. */
    static final int DROPPED_MAX = 2000;

    private final Catalog catalog;
    private final String cluster;
    private final Consumer<Path> sharing;

    /** @param sharing refuses a file that the other nodes do not see */
    public TablePointers(Catalog catalog, String cluster, Consumer<Path> sharing) {
        this.sharing = sharing;
        this.catalog = catalog;
        this.cluster = cluster;
    }

    /** A backup's records, with one by which the restored cluster knows the tables that the original has written since. */
    public static List<Transaction.Put> restored(List<Transaction.Put> records, String original) {
        List<Transaction.Put> all = new ArrayList<>(records);
        if (records.stream().noneMatch(record -> record.key().equals(FAMILY))) {
            all.add(new Transaction.Put(FAMILY, Json.write(original), List.of()));
        }
        return all;
    }

    /** The name in which this cluster commits. It shares that with the cluster whose backup it began with, and with all others that did. */
    public String family() {
        return asking(() -> catalog.snapshot(FAMILY).get(FAMILY, String.class).orElse(cluster));
    }

    /** Refuses the draft of a commit on a file system unless other nodes see it, since its pointer would be theirs too. */
    public void requireShared(Path draft) {
        sharing.accept(draft);
    }

    /** @param kind the connector that writes the table */
    public Slot at(String kind, String folder) {
        return new Slot(POINTERS + kind + "/" + folder);
    }

    /** The place of one folder's pointer. */
    public final class Slot {
        private final String key;

        private Slot(String key) {
            this.key = key;
        }

        public Optional<TablePointer> read() {
            return asking(() -> in(catalog.snapshot(key)));
        }

        /** Commits a change, unless the pointer is another than the expected one. Returns whether it has. */
        public boolean move(Optional<TablePointer> expected, TablePointer next) {
            return move(expected, Optional.of(next));
        }

        /** Takes back a commit that its folder has refused. */
        public void revert(TablePointer refused, Optional<TablePointer> earlier) {
            move(Optional.of(refused), earlier);
        }

        private boolean move(Optional<TablePointer> expected, Optional<TablePointer> next) {
            Snapshot base = asking(() -> catalog.update(snapshot -> {
                Transaction.Builder change = Transaction.on(snapshot).requireUnchanged(key);
                if (!in(snapshot).equals(expected)) {
                    return change.build();
                }
                next.ifPresentOrElse(pointer -> change.put(key, pointer), () -> change.delete(key));
                if (next.filter(pointer -> pointer.state() == TablePointer.State.DROPPED)
                        .isPresent()) {
                    forgetOldestDropped(change);
                }
                boolean grows =
                        expected.isEmpty() && next.filter(TablePointer::isLive).isPresent();
                return (grows ? CatalogQuota.checked(change) : change).build();
            }));
            return in(base).equals(expected);
        }

        private Optional<TablePointer> in(Snapshot snapshot) {
            return snapshot.get(key, TablePointer.class);
        }
    }

    private static void forgetOldestDropped(Transaction.Builder change) {
        change.snapshot().scan(POINTERS).stream()
                .filter(entry -> entry.as(TablePointer.class).state() == TablePointer.State.DROPPED)
                .sorted(Comparator.comparingLong(Entry::revision).reversed())
                .skip(DROPPED_MAX - 1)
                .forEach(entry -> change.requireUnchanged(entry.key()).delete(entry.key()));
    }

    private static <T> T asking(Supplier<T> question) {
        try {
            return question.get();
        } catch (CatalogUnavailable e) {
            throw WeftError.ofCommand(e);
        }
    }
}
