package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How the files of a later version differ from those of an earlier one. Only the manifests that the two do not share are read, so its
 * memory grows with what was written between them, and not with the table.
 *
 * @param added the files that only the later version has
 * @param removed those that only the earlier one has
 */
public record TreeDifference(Collection<ManifestEntry> added, Collection<ManifestEntry> removed) {
    /** @param filter passes the files to compare, and the manifests above them */
    public static TreeDifference between(
            ManifestTree manifests, List<Subtree> earlier, List<Subtree> later, Predicate<ManifestEntry> filter) {
        var before = new Side(manifests, earlier, filter);
        var after = new Side(manifests, later, filter);
        // Both go down from their largest manifest, so one that they share comes up on both sides at once.
        while (before.largest() > 0 || after.largest() > 0) {
            Side larger = before.largest() >= after.largest() ? before : after;
            larger.openUnlessShared(larger == before ? after : before);
        }
        Map<FileRef, ManifestEntry> added = new HashMap<>();
        after.ownFiles().forEach(file -> added.put(file.ref(), file));
        List<ManifestEntry> removed = before.ownFiles()
                .filter(file -> added.remove(file.ref()) == null)
                .toList();
        return new TreeDifference(added.values(), removed);
    }

    private static final class Side {
        private final ManifestTree manifests;
        private final Predicate<ManifestEntry> filter;
        private final LiveRows deletions;
        private final NavigableSet<Subtree> unopened = new TreeSet<>(Comparator.comparingLong(Subtree::files)
                .thenComparing(tree -> tree.ref().toString()));
        private final List<FileRef> opened = new ArrayList<>();

        Side(ManifestTree manifests, List<Subtree> roots, Predicate<ManifestEntry> filter) {
            this.manifests = manifests;
            this.filter = filter;
            this.deletions = manifests.liveRows(roots);
            roots.stream().filter(root -> !root.isDeletions()).forEach(unopened::add);
        }

        long largest() {
            return unopened.isEmpty() ? 0 : unopened.getLast().files();
        }

        void openUnlessShared(Side other) {
            Subtree next = unopened.removeLast();
            if (!other.unopened.remove(next)) {
                opened.add(next.ref());
                entries(next.ref())
                        .filter(entry -> entry.ref().manifest())
                        .forEach(entry -> unopened.add(entry.tree()));
            }
        }

        /** The files that the opened manifests list themselves. */
        Stream<ManifestEntry> ownFiles() {
            return opened.stream()
                    .flatMap(this::entries)
                    .filter(entry -> !entry.ref().manifest())
                    .map(deletions::applyTo);
        }

        private Stream<ManifestEntry> entries(FileRef manifest) {
            return manifests.read(manifest).entries().stream().filter(filter);
        }
    }
}
