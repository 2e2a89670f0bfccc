package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What a writer, or a whole statement, adds to a table and takes from it.
 *
 * @param added files, or manifests of new files
 * @param removed the files that lose all their rows
 * @param deleted the rows that others lose
 * @param moves for a step of a merge, where the rows of the removed files went
 */
public record FileChanges(
        List<ManifestEntry> added,
        DistinctCounts distinct,
        List<FileRef> removed,
        List<FileRows> deleted,
        List<RowMoves> moves) {
    /** A file, and some rows that are deleted from it. */
    public record FileRows(FileRef file, DeletedRows rows) {}

    public FileChanges(List<ManifestEntry> added, DistinctCounts distinct, List<FileRef> removed) {
        this(added, distinct, removed, List.of(), List.of());
    }

    public static FileChanges deleting(List<FileRows> deleted) {
        return new FileChanges(List.of(), DistinctCounts.NONE, List.of(), deleted, List.of());
    }

    public static FileChanges union(List<FileChanges> parts) {
        return new FileChanges(
                all(parts, FileChanges::added),
                DistinctCounts.union(parts.stream().map(FileChanges::distinct).toList()),
                all(parts, FileChanges::removed),
                all(parts, FileChanges::deleted),
                all(parts, FileChanges::moves));
    }

    public boolean isEmpty() {
        return added.isEmpty() && removed.isEmpty() && deleted.isEmpty();
    }

    /** One writer has all the rows of a file, or two might change one row unnoticed. */
    public Map<FileRef, DeletedRows> deletedByFile() {
        return deleted.stream().collect(Collectors.toMap(FileRows::file, FileRows::rows));
    }

    private static <T> List<T> all(List<FileChanges> parts, Function<FileChanges, List<T>> list) {
        return parts.stream().map(list).flatMap(List::stream).toList();
    }
}
