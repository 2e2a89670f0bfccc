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
    OPTIMIZE,
    /** An INSERT that has read its own table, and so may have looked for the very keys that it adds. */
    READING_INSERT;

    public String shownName() {
        return (this == READING_INSERT ? INSERT : this).name();
    }

    /** Whether it must check that it would still read the same files. */
    boolean readsRows() {
        return this == CHANGE || this == READING_INSERT;
    }

    /** Whether a concurrent statement that {@linkplain #readsRows reads rows} must make its check. */
    boolean changesRows() {
        return readsRows() || this == DELETE;
    }
}
