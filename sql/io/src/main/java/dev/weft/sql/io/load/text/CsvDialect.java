package dev.weft.sql.io.load.text;

/** @param nullText what an unquoted field holds when it is NULL, besides nothing at all */
public record CsvDialect(char delimiter, String nullText) {
    public CsvDialect {
        if (delimiter > 127 || "\"\r\n".indexOf(delimiter) >= 0) {
            throw new IllegalArgumentException("The delimiter must be an ASCII character, and no quote or line end");
        }
    }
}
