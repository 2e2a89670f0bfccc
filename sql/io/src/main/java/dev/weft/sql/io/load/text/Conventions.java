package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * How a file spells its values, where its text alone leaves a doubt.
 *
 * @param nulls the texts that mean NULL, besides nothing at all
 * @param codesAreNumbers whether 007 and +47 may become 7 and 47
 * @param foldersHavePoints whether the numbers that folders name have a decimal point, though the files have a comma
 */
public record Conventions(
        DateOrder order,
        DecimalMark mark,
        List<String> nulls,
        boolean codesAreNumbers,
        BinaryText binary,
        boolean foldersHavePoints) {
    public static final Conventions PLAIN = new Conventions(DateOrder.UNKNOWN, DecimalMark.UNKNOWN, List.of(), false);

    private static final int MISSING_BYTES_MAX = 8;
    private static final Set<String> MISSING = Set.of(
            "na", "n/a", "n.a.", "#n/a", "#na", "<na>", "nat", "null", "(null)", "none", "nil", "\\n", "?", "-", "--",
            ".");

    public Conventions(DateOrder order, DecimalMark mark, List<String> nulls, boolean codesAreNumbers) {
        this(order, mark, nulls, codesAreNumbers, BinaryText.UNKNOWN, false);
    }

    public Conventions with(BinaryText other) {
        return new Conventions(order, mark, nulls, codesAreNumbers, other, foldersHavePoints);
    }

    public Conventions in(DateOrder other) {
        return new Conventions(other, mark, nulls, codesAreNumbers, binary, foldersHavePoints);
    }

    /** Heeds the values that folders give one column: beside 0.5, the point in 1.125 groups no thousands. */
    public Conventions besideFolders(List<String> values) {
        List<String> pointed = values.stream()
                .filter(value -> value.contains(".") && NumberForms.isNumeral(value))
                .toList();
        boolean showsPoints = mark == DecimalMark.COMMA
                && pointed.stream().anyMatch(mark::spells)
                && !pointed.stream().allMatch(mark::spells);
        return new Conventions(order, mark, nulls, codesAreNumbers, binary, foldersHavePoints || showsPoints);
    }

    /** Whether the text is one that some program writes for a missing value. */
    public static boolean mayMeanNull(Slice text) {
        return text.length() > 0
                && text.length() <= MISSING_BYTES_MAX
                && !NumberForms.isDigit(text.getByte(text.length() - 1))
                && mayBeginMissing(text.getByte(0))
                && MISSING.contains(text.toStringAscii().strip().toLowerCase(Locale.ROOT));
    }

    private static boolean mayBeginMissing(byte c) {
        return c == 'n' || c == 'N' || !(NumberForms.isLetter(c) || NumberForms.isDigit(c));
    }

    boolean isNull(Slice text) {
        return !nulls.isEmpty() && nulls.contains(text.toStringUtf8());
    }

    /** A field as SQL would spell it, if it is a number. */
    Slice numeral(Slice field, TextRows.Form form) {
        // A folder may have been named by another program than the one that wrote its files.
        boolean marked = mark != DecimalMark.UNKNOWN
                && form != TextRows.Form.JSON_VALUE
                && (form != TextRows.Form.FOLDER || (!foldersHavePoints && mark.spells(field.toStringUtf8())));
        if (!marked && !codesAreNumbers) {
            return field;
        }
        String text = field.toStringUtf8().strip();
        text = marked ? mark.plain(text) : text;
        return Slices.utf8Slice(codesAreNumbers ? NumberForms.withoutPadding(text) : text);
    }
}
