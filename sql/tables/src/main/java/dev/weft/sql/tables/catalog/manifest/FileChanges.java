package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;
import java.util.List;

/** The files that a writer, or a whole statement, adds to a table and removes from it. An added entry may be a manifest of new files. */
public record FileChanges(List<ManifestEntry> added, DistinctCounts distinct, List<FileRef> removed) {
    public static FileChanges union(List<FileChanges> parts) {
        return new FileChanges(
                parts.stream().flatMap(part -> part.added.stream()).toList(),
                DistinctCounts.union(parts.stream().map(FileChanges::distinct).toList()),
                parts.stream().flatMap(part -> part.removed.stream()).toList());
    }
}
