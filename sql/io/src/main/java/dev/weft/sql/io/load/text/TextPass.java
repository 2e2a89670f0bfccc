package dev.weft.sql.io.load.text;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One reading of the uploaded text, as the client asks for it.
 *
 * @param csv empty for JSON Lines
 * @param headers the orders in which files of CSV have their columns; each uploaded file names one by its number
 * @param required the columns that cannot be NULL
 */
public record TextPass(
        Result result,
        Optional<CsvDialect> csv,
        List<List<String>> headers,
        Conventions conventions,
        Set<String> required,
        boolean skipsBadRows,
        FolderColumns folders) {
    public enum Result {
        /** For each piece and column: {@code name}, {@code position} and a {@link ColumnGuess} as JSON, {@code guess}. */
        GUESSES,
        /** For each piece and place: its {@link Spellings} as JSON, {@code spellings}. */
        SPELLINGS,
        /** For each record that cannot be loaded: {@code file}, {@code line}, {@code problem} and {@code record}. */
        BAD_ROWS,
        ROWS
    }
}
