package dev.weft.sql.io.load.text;

import java.util.Optional;

/**
 * One reading of the uploaded text, as the client asks for it.
 *
 * @param csv empty for JSON Lines
 */
public record TextPass(
        Result result, Optional<CsvDialect> csv, Conventions conventions, boolean skipsBadRows, FolderColumns folders) {
    public enum Result {
        /** For each piece and column: {@code name}, {@code position} and a {@link ColumnGuess} as JSON, {@code guess}. */
        GUESSES,
        /** For each record that cannot be loaded: {@code file}, {@code line}, {@code problem} and {@code record}. */
        BAD_ROWS,
        ROWS
    }
}
