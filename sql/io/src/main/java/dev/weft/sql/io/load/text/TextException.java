package dev.weft.sql.io.load.text;

/** A fault in a file, and where it is. It has no stack trace, because a load that sets rows aside may meet millions. */
public final class TextException extends RuntimeException {
    TextException(String where, String problem) {
        super(where + ": " + problem, null, false, false);
    }

    /** @param column its number from 1, perhaps followed by its name */
    TextException(String file, long line, String column, String problem) {
        this(file + ", line " + line + ", column " + column, problem);
    }

    public static TextException ofFolder(String file, String column, String problem) {
        return new TextException(file + ", the folder that names its " + column, problem);
    }
}
