package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a column marks texts that look like other values. An unload gives them needless quotes in CSV, and a needless escape in JSON.
 * Other programs have such quotes out of habit, which shows on plain words.
 *
 * @param marked the first text that has such a mark
 * @param hasHabit whether a plain word has needless quotes
 * @param hasBare whether some value that is not blank has no quotes, in CSV or in JSON
 */
public record TextMarks(Optional<Sighting> marked, boolean hasHabit, boolean hasBare) {
    static final TextMarks NONE = new TextMarks(Optional.empty(), false, false);

    private static final Pattern NAMED_VALUE = Pattern.compile("(?i)true|false|nan|[-+]?inf(?:inity)?");

    /** Passes all but ASCII's letters and digits and the signs -.?[{, whether escaped or not. */
    private static final Pattern BEFORE_ESCAPE = Pattern.compile(
            "(?i)\"(?:[^-.?\\[{0-9a-z\"\\\\]|\\\\[^u]|\\\\u(?!00(?:2[de]|3[0-9f]|[46][1-9a-f]|[57][0-9ab]))\\w{4})*+");

    /** Whether a new table might take the text for a value of another type. It errs towards yes. */
    public static boolean mayBeValue(String text) {
        String word = text.strip();
        return (word.startsWith("[") && word.endsWith("]"))
                || NumberForms.isNumeral(word)
                || NAMED_VALUE.matcher(word).matches()
                || mayBeTime(word);
    }

    /** Whether a string of JSON would be mistaken, once it has lost its quotes, for one of the other values in its column. */
    public static boolean mayBeJsonValue(String text) {
        return text.startsWith("{") || mayBeValue(text) || Conventions.mayMeanNull(Slices.utf8Slice(text));
    }

    /** Times are all that a column of JSON strings can be taken for. */
    public static boolean mayBeTime(String text) {
        return TimeSpellings.mayBeTime(text.strip());
    }

    /**
     * Where the mark of a JSON string belongs: on its first character that no other program escapes, or else at its end.
     *
     * @param start the offset of its opening quote
     */
    public static int placeOfEscape(CharSequence json, int start) {
        Matcher before = BEFORE_ESCAPE.matcher(json).region(start, json.length());
        return before.lookingAt() ? before.end() : start;
    }

    TextMarks and(TextMarks other) {
        return new TextMarks(
                Sighting.earlier(marked, other.marked), hasHabit || other.hasHabit, hasBare || other.hasBare);
    }

    /** These marks and that of a value in the current row. */
    TextMarks with(TextRows rows, int column, Slice value) {
        return switch (rows.form(column)) {
            case BARE, JSON_VALUE ->
                hasBare || ValueSyntax.trim(value).length() == 0 ? this : new TextMarks(marked, hasHabit, true);
            case QUOTED -> hasHabit ? this : withQuoted(rows, value);
            default ->
                marked.isEmpty()
                                && rows instanceof JsonRows json
                                && json.hasNeedlessEscape(column)
                                && mayBeJsonValue(value.toStringUtf8())
                        ? withMarked(rows, value)
                        : this;
        };
    }

    private TextMarks withQuoted(TextRows rows, Slice value) {
        String text = value.toStringUtf8();
        if (CsvFields.needsQuotes(text) || Conventions.mayMeanNull(value)) {
            return this;
        }
        if (mayBeValue(text)) {
            return withMarked(rows, value);
        }
        // An unload may quote all fields of a row that has several lines.
        return rows instanceof CsvRows csv && csv.records().spansLines() ? this : new TextMarks(marked, true, hasBare);
    }

    private TextMarks withMarked(TextRows rows, Slice value) {
        return marked.isPresent()
                ? this
                : new TextMarks(Optional.of(Sighting.of(rows.file(), rows.line(), value)), hasHabit, hasBare);
    }
}
