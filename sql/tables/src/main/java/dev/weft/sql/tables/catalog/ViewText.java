package dev.weft.sql.tables.catalog;

import java.util.regex.Pattern;

/**
 * The stored text of a view: the bound query, which is what runs, and in a comment the query as it was written. One text holds both, so every
 * kind of catalog and every backup keeps them together, and another engine that reads an attached catalog runs the bound one too.
 */
public final class ViewText {
    private static final String START = "\n/* written as:\n";
    private static final String END = "\n*/";

    /** No slash may follow a star, which would end the comment, nor a line's end, which could pass for its start. */
    private static final Pattern UNSAFE = Pattern.compile("(?<=[*\n]|^)/|\\\\");

    private static final Pattern ESCAPED = Pattern.compile("\\\\([/\\\\])");

    /** The columns of the sources, which format 4 noted at the end. */
    private static final Pattern NOTE =
            Pattern.compile("\n/\\* columns of the sources, version 1: [^*]*+(\\*(?!/)[^*]*+)*+\\*/\\z");

    private ViewText() {}

    public static String of(String bound, String written) {
        return bound + START + UNSAFE.matcher(written).replaceAll("\\\\$0") + END;
    }

    /** Views of earlier releases and of other engines are not. A formatted query has no comments, so nothing in one can pass for this. */
    public static boolean isBound(String text) {
        return text.endsWith(END) && startOfComment(text) >= 0;
    }

    /** Without the written query, whose parsing would cost as much again. */
    public static String toRun(String text) {
        return isBound(text) ? text.substring(0, startOfComment(text)) : text;
    }

    private static int startOfComment(String text) {
        return text.lastIndexOf(START, text.length() - END.length() - START.length());
    }

    public static String asWritten(String text) {
        if (!isBound(text)) {
            return NOTE.matcher(text).replaceFirst("");
        }
        String comment = text.substring(0, text.length() - END.length());
        return ESCAPED.matcher(comment.substring(comment.lastIndexOf(START) + START.length()))
                .replaceAll("$1");
    }
}
