package dev.weft.training.encoding;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Tells whether a column's type still gives its values the meaning that they had when an encoding was fitted. All types of number
 * mean the same, and so do all lengths of text and all precisions of a time. A date is no timestamp, nor is an instant, and text
 * is no boolean.
 */
public final class FittedTypes {
    private static final Pattern SIZES = Pattern.compile("\\(\\d+(, ?\\d+)?\\)");
    private static final Pattern NUMBERS = Pattern.compile("tinyint|smallint|integer|bigint|real|double|decimal");

    private FittedTypes() {}

    /** The types that the features and the label had, by their names in any case. An encoding may have no record of them. */
    public static Map<String, String> of(Encoding encoding) {
        Map<String, String> types = new TreeMap<>(ColumnSpelling.ORDER);
        encoding.reports().stream()
                .filter(report -> report.role().equals("feature"))
                .forEach(report ->
                        types.put(report.column().name(), report.column().type()));
        encoding.target().ifPresent(label -> types.put(label.column(), label.type()));
        return types;
    }

    /** Throws if one of these columns has changed its meaning. */
    static void check(Encoding encoding, List<SourceColumn> columns) {
        Map<String, String> types = of(encoding);
        for (SourceColumn column : columns) {
            Optional<String> fitted = Optional.ofNullable(types.get(column.name()));
            if (fitted.isPresent() && !readsAs(column.type(), fitted.get())) {
                throw new EncodingException(
                        "The model needs column '%s' to be %s, as it was when the model was created, not %s"
                                .formatted(column.name(), fitted.get(), column.type()));
            }
        }
    }

    /** Whether values of the given type can be encoded as they are. A {@code CHAR} comes without its padding, and so is plain text. */
    public static boolean readsAs(String given, String fitted) {
        if (given.equals(fitted) || given.equals("unknown")) {
            return true;
        }
        String ours = family(given);
        String theirs = family(fitted);
        return ours.equals(theirs) || ours.replaceAll("\\bchar\\b", "varchar").equals(theirs);
    }

    /** Whether only one of two types of number is REAL. The same numbers are then equal only when they are rounded to that. */
    public static boolean meetAsFloats(String given, String fitted) {
        return given.equals("real") != fitted.equals("real");
    }

    private static String family(String type) {
        return NUMBERS.matcher(SIZES.matcher(type).replaceAll("")).replaceAll("number");
    }
}
