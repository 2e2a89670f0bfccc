package dev.weft.sql.tables.catalog;

import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.store.FileRef;
import java.time.Instant;
import java.util.List;

/**
 * A table after one commit.
 *
 * @param roots a few dozen manifests at most, which together list every file and every deleted row
 */
public record TableVersion(
        long number, Instant committedAt, TableOperation operation, TableDefinition definition, List<Subtree> roots) {
    public TableVersion {
        roots = List.copyOf(roots);
    }

    public long rows() {
        return roots.stream().mapToLong(Subtree::rows).sum();
    }

    public long files() {
        return roots.stream().mapToLong(Subtree::files).sum();
    }

    public long bytes() {
        return roots.stream().mapToLong(Subtree::bytes).sum();
    }

    List<String> rootNames() {
        return FileRef.names(roots.stream().map(Subtree::ref).toList());
    }
}
