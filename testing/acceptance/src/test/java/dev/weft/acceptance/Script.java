package dev.weft.acceptance;

import static java.util.stream.Collectors.joining;

import dev.weft.harness.Sql;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A transcript: comments, statements that end with a semicolon at the end of a line, and after each statement what it
 * printed, in lines that start with {@code >}. Rows are compared in order, so queries need ORDER BY. After the
 * comment {@code -- quiet}, the next statement prints only errors: that is for rows that hold timings. The rows with which
 * {@code CREATE MODEL} describes its columns are printed only after the comment {@code -- verbose}.
 */
public final class Script {
    private static final Pattern CREATE_MODEL = Pattern.compile("CREATE (OR REPLACE )?MODEL", Pattern.CASE_INSENSITIVE);

    private Script() {}

    /** Runs the statements and returns the script as it should then read. */
    public static String replay(String script, Sql sql) {
        var transcript = new StringBuilder();
        var statement = new StringBuilder();
        boolean quiet = false;
        boolean verbose = false;
        for (String line : script.lines().toList()) {
            if (statement.isEmpty() && line.startsWith(">")) {
                continue;
            }
            transcript.append(line).append('\n');
            if (statement.isEmpty() && (line.isBlank() || line.startsWith("--"))) {
                quiet |= line.equals("-- quiet");
                verbose |= line.equals("-- verbose");
                continue;
            }
            String code = line.stripTrailing();
            if (code.endsWith(";")) {
                statement.append(code, 0, code.length() - 1);
                quiet |= !verbose && CREATE_MODEL.matcher(statement).lookingAt();
                output(statement.toString(), sql, quiet)
                        .lines()
                        .forEach(printed -> transcript
                                .append(("> " + printed).stripTrailing())
                                .append('\n'));
                statement.setLength(0);
                verbose = false;
                quiet = false;
            } else {
                statement.append(line).append('\n');
            }
        }
        if (!statement.isEmpty()) {
            throw new IllegalArgumentException("The last statement has no semicolon: " + statement);
        }
        return transcript.toString();
    }

    private static String output(String statement, Sql sql, boolean quiet) {
        Sql.Result result;
        try {
            result = sql.run(statement);
        } catch (Sql.Failure failure) {
            return "ERROR: " + failure.getMessage();
        }
        if (quiet) {
            return "";
        }
        if (result.columns().isEmpty()) {
            return result.updateCount() > 0 ? "changed: " + result.updateCount() : "";
        }
        return line(result.columns()) + result.rows().stream().map(Script::line).collect(joining());
    }

    private static String line(List<?> values) {
        return values.stream().map(Script::text).collect(joining(" | ", "", "\n"));
    }

    private static String text(Object value) {
        return switch (value) {
            case null -> "NULL";
            case byte[] bytes -> "x'" + HexFormat.of().formatHex(bytes) + "'";
            case List<?> list -> list.stream().map(Script::text).collect(joining(", ", "[", "]"));
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .map(entry -> text(entry.getKey()) + "=" + text(entry.getValue()))
                        .sorted()
                        .collect(joining(", ", "{", "}"));
            default -> value.toString();
        };
    }
}
