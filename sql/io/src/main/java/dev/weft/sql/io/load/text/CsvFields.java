package dev.weft.sql.io.load.text;

/** The quotes of CSV. */
public final class CsvFields {
    private CsvFields() {}

    /** The empty text needs them too, since an empty field is NULL. */
    public static boolean needsQuotes(String text) {
        for (int at = 0; at < text.length(); at++) {
            char c = text.charAt(at);
            if (c == ',' || c == '"' || c == '\n' || c == '\r' || c == 0) {
                return true;
            }
        }
        return text.isEmpty();
    }

    public static String quoted(String text) {
        return '"' + text.replace("\"", "\"\"") + '"';
    }
}
