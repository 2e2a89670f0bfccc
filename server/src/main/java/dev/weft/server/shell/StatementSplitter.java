package dev.weft.server.shell;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;

/**
 * Text cut at the semicolons that stand outside quotes and comments. It knows no grammar, so any statement passes.
 *
 * @param unfinished what follows the last semicolon, if that is more than comments
 */
record StatementSplitter(List<Piece> finished, List<Piece> unfinished) {
    private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");

    /** One statement from its first word on, and the line and column (from 1) where that word stands. */
    record Piece(String sql, int line, int column) {}

    static StatementSplitter split(String text) {
        List<Piece> finished = new ArrayList<>();
        var position = new Position(text);
        int start = -1;
        for (int at = 0; at < text.length(); ) {
            int comment = endOfComment(text, at);
            char c = text.charAt(at);
            if (comment > at) {
                at = comment;
                continue;
            }
            if (c == ';') {
                if (start >= 0) {
                    finished.add(position.piece(start, at));
                }
                start = -1;
            } else if (start < 0 && !Character.isWhitespace(c)) {
                start = at;
            }
            if (text.startsWith("/*", at)) {
                break;
            }
            // A doubled quote reads as two strings side by side, which comes to the same.
            at = c == '\'' || c == '"'
                    ? after(text, String.valueOf(c), at + 1)
                    : text.startsWith("$$", at) ? after(text, "$$", at + 2) : at + 1;
        }
        return new StatementSplitter(finished, start < 0 ? List.of() : List.of(position.piece(start, text.length())));
    }

    List<Piece> all() {
        List<Piece> all = new ArrayList<>(finished);
        all.addAll(unfinished);
        return all;
    }

    /** Skips a comment. Returns {@code at} itself unless a comment starts there and is closed. */
    private static int endOfComment(String text, int at) {
        if (text.startsWith("--", at)) {
            // As in Trino's grammar, a carriage return ends a line too.
            int end = LINE_END.indexIn(text, at);
            return end < 0 ? text.length() : end + 1;
        }
        int close = text.startsWith("/*", at) ? text.indexOf("*/", at + 2) : -1;
        return close < 0 ? at : close + 2;
    }

    private static int after(String text, String closer, int from) {
        int found = text.indexOf(closer, from);
        return found < 0 ? text.length() : found + closer.length();
    }

    /** Counts lines as the cut moves forward. */
    private static final class Position {
        private final String text;
        private int counted;
        private int line = 1;
        private int lineStart;

        Position(String text) {
            this.text = text;
        }

        Piece piece(int start, int end) {
            for (; counted < start; counted++) {
                if (text.charAt(counted) == '\n') {
                    line++;
                    lineStart = counted + 1;
                }
            }
            return new Piece(text.substring(start, end).stripTrailing(), line, start - lineStart + 1);
        }
    }
}
