package dev.weft.sql.trino.command;

import static io.trino.spi.StandardErrorCode.QUERY_TEXT_TOO_LARGE;

import io.trino.spi.TrinoException;

/** Refuses text that is nested so deeply that the parser's look-ahead would take much of the heap. */
final class Nesting {
    /**
     * The deepest nesting. The stored text of a view has a pair of parentheses for each operator in a chain such as
     * {@code a + b + c}.
     */
    private static final int DEPTH_MAX = 500;

    private Nesting() {}

    static void check(String sql) {
        int depth = 0;
        for (int at = 0; at < sql.length(); at++) {
            switch (sql.charAt(at)) {
                case '(', '[' -> depth++;
                case ')', ']' -> depth = Math.max(0, depth - 1);
                case '\'' -> at = end(sql, at + 1, "'");
                case '"' -> at = end(sql, at + 1, "\"");
                case '-' -> at = sql.startsWith("--", at) ? endOfLine(sql, at) : at;
                case '/' -> at = sql.startsWith("/*", at) ? end(sql, at + 2, "*/") : at;
                default -> {}
            }
            if (depth > DEPTH_MAX) {
                throw new TrinoException(
                        QUERY_TEXT_TOO_LARGE,
                        "Parentheses and brackets may be nested at most %d deep".formatted(DEPTH_MAX));
            }
        }
    }

    private static int endOfLine(String sql, int from) {
        int at = from;
        while (at < sql.length() && sql.charAt(at) != '\n' && sql.charAt(at) != '\r') {
            at++;
        }
        return at;
    }

    /** The position of the mark's last character, or the end of the text. */
    private static int end(String sql, int from, String mark) {
        int found = sql.indexOf(mark, from);
        return found < 0 ? sql.length() : found + mark.length() - 1;
    }
}
