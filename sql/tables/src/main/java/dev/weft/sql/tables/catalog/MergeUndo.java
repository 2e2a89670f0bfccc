package dev.weft.sql.tables.catalog;

import com.google.common.base.Preconditions;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets a statement remove files that have been merged since it read them. Each step that consumed one of them is taken
 * back: its outputs go, and its other inputs return. So is each later step that consumed those outputs.
 *
 * <p>This keeps every row exactly once, provided that all of {@link #toRemove} are in the table, which the commit checks.
 */
final class MergeUndo {
    private final Set<FileRef> toRemove;
    private final List<ManifestEntry> toRestore = new ArrayList<>();
    private final Map<String, RecentMerge> records = new HashMap<>();

    /**
     * @param removed the files that the statement removes from the table as it saw it
     * @param merges the records of the merges since then, oldest first
     */
    MergeUndo(Store store, ManifestTree manifests, List<FileRef> removed, List<Entry> merges) {
        toRemove = new HashSet<>(removed);
        for (Entry record : merges) {
            RecentMerge merge = record.as(RecentMerge.class);
            List<RecentMerge.Step> steps = merge.readSteps(store);
            Set<Integer> undone = new HashSet<>();
            Set<FileRef> returning = new HashSet<>();
            for (int index = 0; index < steps.size(); index++) {
                RecentMerge.Step step = steps.get(index);
                if (!merge.undone().contains(index) && step.inputs().stream().anyMatch(toRemove::contains)) {
                    undone.add(index);
                    for (FileRef input : step.inputs()) {
                        if (!toRemove.remove(input)) {
                            returning.add(input);
                        }
                    }
                    toRemove.addAll(step.outputs());
                }
            }
            if (!undone.isEmpty()) {
                records.put(record.key(), merge.withUndone(undone));
                List<ManifestEntry> entries = manifests.files(merge.before()).stream(entry -> entry.unfinished() > 0)
                        .filter(entry -> returning.contains(entry.ref()))
                        .limit(returning.size())
                        .toList();
                Preconditions.checkState(
                        entries.size() == returning.size(), "A merge names files that its table did not have");
                toRestore.addAll(entries);
            }
        }
    }

    Set<FileRef> toRemove() {
        return toRemove;
    }

    List<ManifestEntry> toRestore() {
        return toRestore;
    }

    /** Marks the steps as undone, so that no other statement undoes them again. */
    void record(Transaction.Builder change) {
        records.forEach((key, merge) -> merge.put(change, key));
    }
}
