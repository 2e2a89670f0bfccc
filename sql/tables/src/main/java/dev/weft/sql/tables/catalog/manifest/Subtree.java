package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;

/** A data file, or a manifest with all that lies below it. */
public record Subtree(FileRef ref, long files, long rows, long bytes) {}
