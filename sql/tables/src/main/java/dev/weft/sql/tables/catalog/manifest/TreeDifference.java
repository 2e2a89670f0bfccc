package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How the files of a later version differ from those of an earlier one. Only the manifests that the two do not share are read, so its
 * memory grows with what was written between them, and not with the table.
 *
 * @param added the files that only the later version has
 * @param removed how many only the earlier one has
 */
public record TreeDifference(Set<FileRef> added, long removed) {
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
        Set<FileRef> added = after.ownFiles().collect(Collectors.toCollection(HashSet::new));
        long removed = 0;
        for (Iterator<FileRef> files = before.ownFiles().iterator(); files.hasNext(); ) {
            removed += added.remove(files.next()) ? 0 : 1;
        }
        return new TreeDifference(added, removed);
    }

    public boolean isEmpty() {
        return added.isEmpty() && removed == 0;
    }

    private static final class Side {
        private final ManifestTree manifests;
        private final Predicate<ManifestEntry> filter;
        private final NavigableSet<Subtree> unopened = new TreeSet<>(Comparator.comparingLong(Subtree::files)
                .thenComparing(tree -> tree.ref().toString()));
        private final List<FileRef> opened = new ArrayList<>();

        Side(ManifestTree manifests, List<Subtree> roots, Predicate<ManifestEntry> filter) {
            this.manifests = manifests;
            this.filter = filter;
            unopened.addAll(roots);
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
        Stream<FileRef> ownFiles() {
            return opened.stream()
                    .flatMap(this::entries)
                    .map(ManifestEntry::ref)
                    .filter(ref -> !ref.manifest());
        }

        private Stream<ManifestEntry> entries(FileRef manifest) {
            return manifests.read(manifest).entries().stream().filter(filter);
        }
    }
}
