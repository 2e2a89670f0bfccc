package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Takes files out of a table's trees. A commit that is tried again rewrites only the roots that have changed meanwhile. */
public final class FileRemoval {
    private final TreeWriter writer;
    private final Map<Subtree, Optional<Subtree>> rewritten = new HashMap<>();
    private Set<FileRef> rewrittenWithout = Set.of();

    public FileRemoval(TreeWriter writer) {
        this.writer = writer;
    }

    /**
     * The roots that remain, or empty if one of the files is not there.
     *
     * @param filter passes at least those files, and saves reading the rest of the trees
     */
    public Optional<List<Subtree>> without(List<Subtree> roots, Set<FileRef> files, Predicate<ManifestEntry> filter) {
        if (files.isEmpty()) {
            return Optional.of(roots);
        }
        if (!files.equals(rewrittenWithout)) {
            rewritten.clear();
            rewrittenWithout = files;
        }
        List<Subtree> kept = roots.stream()
                .flatMap(root ->
                        rewritten.computeIfAbsent(root, _ -> writer.without(root, files::contains, filter)).stream())
                .toList();
        return count(kept) == count(roots) - files.size() ? Optional.of(kept) : Optional.empty();
    }

    private static long count(List<Subtree> roots) {
        return roots.stream().mapToLong(Subtree::files).sum();
    }
}
