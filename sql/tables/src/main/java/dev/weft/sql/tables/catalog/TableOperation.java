package dev.weft.sql.tables.catalog;

import jakarta.ws.rs.DELETE;

/** What made a version of a table. The names are stored, and shown in {@code t$versions}. */
public enum TableOperation {
    CREATE,
    REPLACE,
    ALTER,
    INSERT,
    /** A DELETE, UPDATE or MERGE that reads the table to decide what to write. */
    CHANGE,
    /** A DELETE that removes all rows, without reading them. */
    DELETE,
    /** A merge of files. It makes no version, but stored versions may have this name. */
    OPTIMIZE;

    /** Whether a concurrent {@link #CHANGE} must check that it would still find the same rows. */
    boolean changesRows() {
        return this == CHANGE || this == DELETE;
    }
}
