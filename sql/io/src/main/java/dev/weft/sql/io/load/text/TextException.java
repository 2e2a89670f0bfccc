package dev.weft.sql.io.load.text;

/** A fault in a file, and where it is. */
public final class TextException extends RuntimeException {
    TextException(String where, String problem) {
        super(where + ": " + problem);
    }

    /** @param column its number from 1, perhaps followed by its name */
    TextException(String file, long line, String column, String problem) {
        super("%s, line %d, column %s: %s".formatted(file, line, column, problem));
    }
}
