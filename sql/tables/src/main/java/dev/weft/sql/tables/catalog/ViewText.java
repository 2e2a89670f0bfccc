package dev.weft.sql.tables.catalog;

/** The stored text of a view. */
public final class ViewText {
    private ViewText() {}

    /** Whether it ends with the note of its sources' columns. A formatted query ends with no other comment. */
    public static boolean isBound(String text) {
        return text.endsWith("} */");
    }
}
