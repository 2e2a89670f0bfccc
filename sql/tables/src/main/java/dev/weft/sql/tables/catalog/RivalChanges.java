package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.Entry;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.catalog.manifest.TreeDifference;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds out whether other statements have changed the files that a DELETE, UPDATE or MERGE read. */
record RivalChanges(Store store, ManifestTree manifests, Predicate<ManifestEntry> scanned) {
    /**
     * Inserts alone do not count: they read nothing of the table, so they can be taken to have come afterwards. Nor does a
     * merge, so only the stretches between merges are compared, and nor does its undoing.
     *
     * @param merges the records of those in between, oldest first
     */
    boolean areBetween(Table seen, List<Entry> merges, Table now) {
        if (now.changedAt() <= seen.current().number()) {
            return false;
        }
        Set<FileRef> swappedBack = new HashSet<>();
        Set<FileRef> returned = new HashSet<>();
        Set<FileRef> withdrawn = new HashSet<>();
        Predicate<ManifestEntry> compared = scanned.and(entry -> !swappedBack.contains(entry.ref()));
        List<Subtree> from = seen.current().roots();
        for (Entry record : merges) {
            RecentMerge merge = record.as(RecentMerge.class);
            if (differ(from, merge.before(), compared)) {
                return true;
            }
            from = merge.after();
            List<RecentMerge.Step> steps = merge.readSteps(store);
            for (int index = 0; index < steps.size(); index++) {
                RecentMerge.Step step = steps.get(index);
                if (merge.undone().contains(index)) {
                    swappedBack.addAll(step.inputs());
                    swappedBack.addAll(step.outputs());
                    returned.addAll(step.inputs());
                    withdrawn.addAll(step.outputs());
                } else {
                    step.inputs().forEach(returned::remove);
                }
            }
        }
        returned.removeAll(withdrawn);
        return differ(from, now.current().roots(), compared) || lacksAny(merges, now, returned);
    }

    private boolean differ(List<Subtree> earlier, List<Subtree> later, Predicate<ManifestEntry> filter) {
        return !TreeDifference.between(manifests, earlier, later, filter).isEmpty();
    }

    /** Whether one of these inputs of undone merges is gone. The statement may have read its rows in the files that it was made of. */
    private boolean lacksAny(List<Entry> merges, Table now, Set<FileRef> inputs) {
        Predicate<ManifestEntry> among = scanned.and(entry -> entry.ref().manifest() || inputs.contains(entry.ref()));
        List<Subtree> roots = now.current().roots();
        return merges.stream()
                .map(record -> record.as(RecentMerge.class))
                .filter(merge -> !merge.undone().isEmpty())
                .map(merge -> TreeDifference.between(manifests, merge.before(), roots, among))
                .anyMatch(difference -> difference.removed() > 0);
    }
}
