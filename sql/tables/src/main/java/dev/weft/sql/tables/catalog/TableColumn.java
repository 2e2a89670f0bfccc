package dev.weft.sql.tables.catalog;

import java.util.Optional;

/**
 * A column of a stored table.
 *
 * @param field its name in files and manifests, which survives renaming and is never used again
 * @param type as Trino identifies it
 */
public record TableColumn(String name, String field, String type, boolean nullable, Optional<String> comment) {
    public TableColumn named(String newName) {
        return new TableColumn(newName, field, type, nullable, comment);
    }

    public TableColumn withType(String newType) {
        return new TableColumn(name, field, newType, nullable, comment);
    }

    public TableColumn allowingNull() {
        return new TableColumn(name, field, type, true, comment);
    }

    public TableColumn withComment(Optional<String> newComment) {
        return new TableColumn(name, field, type, nullable, newComment);
    }
}
