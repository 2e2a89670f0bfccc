package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;

/** A data file, or a manifest with all that lies below it. A root that lists deleted rows has no files, and fewer than no rows. */
public record Subtree(FileRef ref, long files, long rows, long bytes) {
    public boolean isDeletions() {
        return rows < 0;
    }
}
