package dev.weft.sql.tables.catalog;

import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.LiveRows;
import dev.weft.sql.tables.catalog.manifest.RowMoves;
import dev.weft.sql.tables.catalog.manifest.RowRemoval;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** The rows that a statement deletes. They follow each merge that has moved them since it read them, so that neither has to give way. */
final class ChosenRows {
    private final Store store;
    private final LiveRows seen;
    private final Set<FileRef> wholeFiles;
    private final Map<FileRef, DeletedRows> rows;
    private final Set<RecentMerge> followed = new HashSet<>();
    private boolean someAreGone;

    /** @param seen what had been deleted at the statement's snapshot */
    ChosenRows(Store store, LiveRows seen, FileChanges changes) {
        this.store = store;
        this.seen = seen;
        this.wholeFiles = new HashSet<>(changes.removed());
        this.rows = new HashMap<>(changes.deletedByFile());
    }

    /**
     * The roots without these rows, or empty if another statement has deleted one of them.
     *
     * @param merges those since the statement's snapshot, oldest first
     */
    Optional<List<Subtree>> takenFrom(List<Subtree> roots, List<RecentMerge> merges, RowRemoval removal) {
        for (RecentMerge merge : merges) {
            if (!followed.contains(merge)) {
                merge.readSteps(store).forEach(this::follow);
                followed.add(merge);
            }
        }
        return someAreGone ? Optional.empty() : removal.without(roots, wholeFiles, rows, seen);
    }

    private void follow(RecentMerge.Step step) {
        if (step.inputs().stream().noneMatch(input -> wholeFiles.contains(input) || rows.containsKey(input))) {
            return;
        }
        List<RoaringBitmap> chosen = new ArrayList<>();
        for (FileRef input : step.inputs()) {
            if (wholeFiles.contains(input)) {
                chosen.add(RoaringBitmap.flip(
                        seen.of(input).read(store), 0, step.storedRows().get(chosen.size())));
            } else {
                chosen.add(rows.getOrDefault(input, DeletedRows.NONE).read(store));
            }
        }
        Map<FileRef, DeletedRows> moved = RowMoves.follow(store, step.moves(), chosen);
        someAreGone |= moved.values().stream().mapToLong(DeletedRows::count).sum()
                != chosen.stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
        step.inputs().forEach(wholeFiles::remove);
        step.inputs().forEach(rows::remove);
        rows.putAll(moved);
    }
}
