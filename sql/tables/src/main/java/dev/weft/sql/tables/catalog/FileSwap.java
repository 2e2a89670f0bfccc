package dev.weft.sql.tables.catalog;

import com.google.common.base.Preconditions;
import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.LiveRows;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.RowMoves;
import dev.weft.sql.tables.catalog.manifest.RowRemoval;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Puts the outputs of a merge in the place of its inputs, and deletes from them the rows that the inputs lost while they were copied. */
final class FileSwap {
    private final Store store;
    private final ManifestTree manifests;
    private final RowRemoval ofInputs;
    private final RowRemoval ofOutputs;
    private final LiveRows copied;
    private final List<FileChanges> steps;
    private final Set<FileRef> inputs;
    private final List<Subtree> outputs;

    /** The rows of a step's outputs that are deleted, for each total of the deleted rows of its inputs. */
    private final Map<Stage, Map<FileRef, DeletedRows>> late = new HashMap<>();

    private record Stage(FileRef firstInput, long deleted) {}

    FileSwap(
            Store store,
            ManifestTree manifests,
            TreeWriter writer,
            RowRemoval ofInputs,
            Relation.Table seen,
            List<FileChanges> steps,
            List<Subtree> outputs) {
        this.store = store;
        this.manifests = manifests;
        this.ofInputs = ofInputs;
        this.ofOutputs = new RowRemoval(store, manifests, writer, _ -> true);
        this.copied = manifests.liveRows(seen.current().roots());
        this.steps = steps;
        this.outputs = outputs;
        List<FileRef> all =
                steps.stream().flatMap(step -> step.removed().stream()).toList();
        this.inputs = Set.copyOf(all);
        Preconditions.checkArgument(inputs.size() == all.size(), "A file cannot be merged twice");
    }

    /** The roots after the swap, or empty if an input is not there. */
    Optional<List<Subtree>> in(List<Subtree> roots) {
        return ofInputs.without(roots, inputs).map(kept -> {
            LiveRows now = manifests.liveRows(roots);
            Map<FileRef, DeletedRows> rows = new HashMap<>();
            steps.stream()
                    .filter(step -> deletedFrom(step, now) > deletedFrom(step, copied))
                    .forEach(step -> rows.putAll(late.computeIfAbsent(
                            new Stage(step.removed().getFirst(), deletedFrom(step, now)), _ -> follow(step, now))));
            List<Subtree> live =
                    ofOutputs.without(outputs, Set.of(), rows, copied).orElseThrow();
            List<Subtree> after = Stream.concat(kept.stream(), live.stream()).toList();
            Preconditions.checkState(rows(after) == rows(roots), "A merge must keep every row");
            return after;
        });
    }

    /** The rows that were deleted before were not copied, and so lead nowhere. */
    private Map<FileRef, DeletedRows> follow(FileChanges step, LiveRows now) {
        List<RoaringBitmap> deleted =
                step.removed().stream().map(file -> now.of(file).read(store)).toList();
        return RowMoves.follow(store, step.moves(), deleted);
    }

    private static long deletedFrom(FileChanges step, LiveRows deletions) {
        return step.removed().stream()
                .mapToLong(file -> deletions.of(file).count())
                .sum();
    }

    private static long rows(List<Subtree> roots) {
        return roots.stream().mapToLong(Subtree::rows).sum();
    }
}
