package dev.weft.sql.io.load.csv;

/** A fault in a file, and where it is. */
public final class CsvException extends RuntimeException {
    CsvException(String file, String problem) {
        super(file + ": " + problem);
    }

    /** @param column its number from 1, perhaps followed by its name */
    CsvException(String file, long line, String column, String problem) {
        super("%s, line %d, column %s: %s".formatted(file, line, column, problem));
    }
}
