package dev.weft.sql.spi.syntax;

import io.trino.spi.Location;

/** A part of a statement, and where in the statement it begins. */
public record Excerpt(String text, int line, int column) {
    /** Converts a position in this excerpt to a position in the whole statement. */
    public Location locate(int lineInText, int columnInText) {
        return new Location(line + lineInText - 1, lineInText == 1 ? column + columnInText - 1 : columnInText);
    }
}
