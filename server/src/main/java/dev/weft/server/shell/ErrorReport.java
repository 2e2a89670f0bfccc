package dev.weft.server.shell;

import dev.weft.server.shell.StatementSplitter.Piece;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns the server's position within a statement into one within what the user wrote, and points at it. */
final class ErrorReport {
    private static final Pattern POSITION = Pattern.compile("line (\\d+):(\\d+): (.*)", Pattern.DOTALL);

    private ErrorReport() {}

    /** @param source the script's name, or empty for typed text */
    static String of(String message, Piece statement, String source) {
        String prefix = source.isEmpty() ? "Error: " : "Error: " + source + ", ";
        Matcher matcher = POSITION.matcher(message);
        List<String> lines = statement.sql().lines().toList();
        int line = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
        if (line < 1 || line > lines.size()) {
            return prefix + (source.isEmpty() ? "" : "line " + statement.line() + ": ") + message;
        }
        int column = Math.max(1, Integer.parseInt(matcher.group(2)));
        return "%sline %d:%d: %s\n    %s\n    %s^"
                .formatted(
                        prefix,
                        statement.line() + line - 1,
                        line == 1 ? statement.column() + column - 1 : column,
                        matcher.group(3),
                        lines.get(line - 1).replace('\t', ' '),
                        " ".repeat(column - 1));
    }
}
