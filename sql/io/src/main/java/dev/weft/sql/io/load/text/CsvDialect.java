package dev.weft.sql.io.load.text;

/** @param padded whether spaces follow each delimiter, and so are no part of the field after it */
public record CsvDialect(char delimiter, Quotes quotes, boolean padded) {
    /** How a quoted field holds a quote. */
    public enum Quotes {
        /** Nobody has said. Quotes are read as {@link #DOUBLED}, but those that seem to be stray are refused. */
        UNKNOWN,
        /** As in RFC 4180. */
        DOUBLED,
        /** As Spark writes. */
        BACKSLASH,
        /** No field is quoted, and a quote is text like any other. */
        NONE
    }

    public CsvDialect {
        if (delimiter > 127 || "\"\r\n".indexOf(delimiter) >= 0) {
            throw new IllegalArgumentException("The delimiter must be an ASCII character, and no quote or line end");
        }
    }

    public CsvDialect(char delimiter) {
        this(delimiter, Quotes.UNKNOWN, false);
    }
}
