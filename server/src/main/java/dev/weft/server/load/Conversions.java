package dev.weft.server.load;

import static dev.weft.server.cli.Quoting.identifier;
import static dev.weft.server.cli.Quoting.literal;

import dev.weft.server.cli.CommandException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts values to the types of an existing table, and guards what INSERT would change without a word. A
 * fraction may be rounded to the precision that a column declares, but no value may become a value of another kind.
 */
final class Conversions {
    private static final Pattern FIELD_NAME = Pattern.compile("(?:\"((?:[^\"]|\"\")+)\"|(?<=\\(|, )(\\w+)) (?=\\w)");
    private static final Pattern WHOLE = Pattern.compile("\\b(tinyint|smallint|integer|bigint|date)\\b");
    private static final Pattern FINER = Pattern.compile("\\b(real|double|decimal|timestamp)\\b");
    private static final Pattern ZONE = Pattern.compile("with time zone");

    private Conversions() {}

    /** An expression for the column, which fails on a value that the table's type would change. */
    static String checked(String column, String from, String to) {
        String name = identifier(column);
        if (from.equalsIgnoreCase(to)) {
            return name;
        }
        // INSERT matches the fields of a row by position, and takes a time without a zone to be in the client's zone.
        if (!fieldNames(from).equals(fieldNames(to))
                || ZONE.matcher(from).results().count()
                        != ZONE.matcher(to).results().count()) {
            throw new CommandException("the column " + column + " is " + from + " in the file, but " + to
                    + " in the table; load into a new table, and convert it with SQL");
        }
        if (FINER.matcher(from).results().count() <= FINER.matcher(to).results().count()
                || !WHOLE.matcher(to).find()) {
            return name;
        }
        return "IF(CAST(CAST(%1$s AS %2$s) AS %3$s) IS DISTINCT FROM %1$s, fail(%4$s), %1$s)"
                .formatted(
                        name, to, from, literal("The column " + column + " holds a value that is not a valid " + to));
    }

    /** Converts text to a type. A cast would quote JSON, and would cut short the text that INSERT refuses. */
    static String fromText(String text, String type) {
        if (type.equals("json")) {
            return "json_parse(" + text + ")";
        }
        if (isJson(type)) {
            return "CAST(json_parse(" + text + ") AS " + type + ")";
        }
        return type.matches("(var)?char\\b.*") ? text : "CAST(" + text + " AS " + type + ")";
    }

    /** Whether values of the type are written as JSON. Rows are not, since a cast would drop the keys that they lack. */
    static boolean isJson(String type) {
        return type.equals("json") || type.startsWith("map(") && !type.contains("row(") && !type.contains("char(");
    }

    private static List<String> fieldNames(String type) {
        Matcher names = FIELD_NAME.matcher(type.toLowerCase(Locale.ROOT));
        return names.results()
                .map(name -> name.group(1) != null ? name.group(1) : name.group(2))
                .toList();
    }
}
