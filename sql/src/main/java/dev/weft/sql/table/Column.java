package dev.weft.sql.table;

import java.util.Optional;

/**
 * A column of a stored table.
 *
 * @param field its name in files and manifests, which survives renaming and is never used again
 * @param type as Trino identifies it
 */
public record Column(String name, String field, String type, boolean nullable, Optional<String> comment) {
    public Column named(String newName) {
        return new Column(newName, field, type, nullable, comment);
    }

    public Column withComment(Optional<String> newComment) {
        return new Column(name, field, type, nullable, newComment);
    }
}
