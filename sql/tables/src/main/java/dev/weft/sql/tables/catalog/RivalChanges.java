package dev.weft.sql.tables.catalog;

import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.LiveRows;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.catalog.manifest.TreeDifference;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/** Finds out whether other statements have added or deleted rows on which a DELETE, UPDATE or MERGE depends. */
final class RivalChanges {
    private final Store store;
    private final ManifestTree manifests;
    private final Table seen;
    private final ChangeCondition condition;

    /** A commit may be tried several times, and reads no rows twice. */
    private final Map<Rows, Boolean> matched = new HashMap<>();

    /** The rows of a file that lived when it had one count of deleted rows, and did not when it had another. */
    private record Rows(FileRef file, long from, long to) {}

    RivalChanges(Store store, ManifestTree manifests, Table seen, ChangeCondition condition) {
        this.store = store;
        this.manifests = manifests;
        this.seen = seen;
        this.condition = condition;
    }

    /**
     * Inserts alone do not count: they read nothing of the table, so they can be taken to have come afterwards. Nor does a
     * merge, so only the stretches between merges are compared.
     *
     * @param merges those in between, oldest first
     */
    boolean areBefore(Table now, List<RecentMerge> merges) {
        if (now.changedAt() <= seen.current().number()) {
            return false;
        }
        // The statement's types may be too narrow for the rows that have come since.
        boolean readable = now.current()
                .definition()
                .essentials()
                .equals(seen.current().definition().essentials());
        Predicate<ManifestEntry> bounds = boundsIn(now.current().definition());
        List<Subtree> from = seen.current().roots();
        for (RecentMerge merge : merges) {
            if (differ(from, merge.before(), bounds, readable)) {
                return true;
            }
            from = merge.after();
        }
        return differ(from, now.current().roots(), bounds, readable);
    }

    /** The bounds of a column that has been widened may lie between or beyond the values of the statement's type, so they rule out no file. */
    private Predicate<ManifestEntry> boundsIn(TableDefinition now) {
        Set<String> widened = seen.current().definition().columns().stream()
                .filter(old -> now.columns().stream()
                        .anyMatch(column -> column.field().equals(old.field())
                                && !column.type().equals(old.type())))
                .map(TableColumn::field)
                .collect(Collectors.toSet());
        return widened.isEmpty() ? condition : entry -> condition.test(entry.withoutBoundsOf(widened));
    }

    private boolean differ(
            List<Subtree> earlier, List<Subtree> later, Predicate<ManifestEntry> bounds, boolean readable) {
        TreeDifference files = TreeDifference.between(manifests, earlier, later, bounds);
        if (files.added().stream().anyMatch(file -> !readable || mayMatchLiveRows(file))) {
            return true;
        }
        // Whether a row that the statement deletes is still there is found when it is deleted.
        if (!condition.dependsOnKeptRows()) {
            return false;
        }
        if (files.removed().stream().anyMatch(file -> !readable || mayMatchLiveRows(file))) {
            return true;
        }
        LiveRows after = manifests.liveRows(later);
        return !later.stream().filter(Subtree::isDeletions).allMatch(earlier::contains)
                && manifests.files(earlier).stream(bounds)
                        .filter(file ->
                                after.of(file.ref()).count() > file.deleted().count())
                        .anyMatch(file -> !readable || mayMatchLostRows(file, after));
    }

    private boolean mayMatchLiveRows(ManifestEntry file) {
        return matched.computeIfAbsent(
                new Rows(file.ref(), file.deleted().count(), file.storedRows()),
                _ -> condition.mayMatch(file, file.deleted().read(store)));
    }

    private boolean mayMatchLostRows(ManifestEntry file, LiveRows after) {
        return matched.computeIfAbsent(
                new Rows(
                        file.ref(), file.deleted().count(), after.of(file.ref()).count()),
                _ -> {
                    RoaringBitmap others = after.of(file.ref()).read(store);
                    others.flip(0, file.storedRows());
                    others.or(file.deleted().read(store));
                    return condition.mayMatch(file, others);
                });
    }
}
