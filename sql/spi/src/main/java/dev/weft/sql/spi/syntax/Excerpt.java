package dev.weft.sql.spi.syntax;

import io.trino.spi.Location;

/** A part of a statement, and where in the statement it begins. */
public record Excerpt(String text, int line, int column) {
    /** Where in the statement a place in this text is. */
    public Location locate(int lineInText, int columnInText) {
        return new Location(line + lineInText - 1, lineInText == 1 ? column + columnInText - 1 : columnInText);
    }
}
