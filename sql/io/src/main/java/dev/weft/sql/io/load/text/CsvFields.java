package dev.weft.sql.io.load.text;

/** The quotes of CSV. */
public final class CsvFields {
    private CsvFields() {}

    /** The empty text needs them too, since an empty field is NULL, and so does one whose beginning would pass for a byte order mark. */
    public static boolean needsQuotes(String text) {
        for (int at = 0; at < text.length(); at++) {
            char c = text.charAt(at);
            if (c == ',' || c == '"' || c == '\n' || c == '\r' || c == 0) {
                return true;
            }
        }
        return text.isEmpty() || text.charAt(0) == '\uFEFF';
    }

    public static String quoted(String text) {
        return '"' + text.replace("\"", "\"\"") + '"';
    }
}
