package dev.weft.sql.io.load.text;

import dev.weft.sql.io.load.text.TextRows.Form;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.Type;
import java.math.BigDecimal;

/**
 * Decides whether one number keeps its meaning in a type, for every format and at any depth. What only a whole column can show is
 * left to {@link Doubts}.
 */
public final class NumberMeaning {
    static final String MAY_BE_CODE =
            "may be a code, which a number would change; load it into a varchar, or add --codes-as-numbers";

    private static final int REAL_DIGITS = 7;
    private static final int DOUBLE_DIGITS = 15;
    private static final double REAL_WHOLES_MAX = 0x1p24;

    /** A floating number beyond this is a measurement. It is whole only for want of digits. */
    private static final double IDENTIFIER_MAX = 0x1p63;

    private NumberMeaning() {}

    /**
     * Throws a {@link Misreading} if a number of the type would say something else than the field.
     *
     * @param numeral the field as SQL would spell it
     */
    static void check(Slice field, Slice numeral, Form form, Type type, Conventions conventions) {
        if (!conventions.codesAreNumbers() && (isCode(numeral, form) || changesWhole(type, numeral))) {
            throw new Misreading("'" + Sighting.shortened(field) + "' " + MAY_BE_CODE);
        }
    }

    /** The same for a number that a file holds in binary. */
    public static void check(Number number, Type from, Type to, Conventions conventions) {
        if (Math.abs(number.doubleValue()) > REAL_WHOLES_MAX) {
            Slice numeral = spelling(number, from);
            check(numeral, numeral, Form.JSON_VALUE, to, conventions);
        }
    }

    /** The numeral that a binary number stands for: all digits of a whole one, and the fewest that tell a fraction from its neighbours. */
    public static Slice spelling(Number number, Type type) {
        return Slices.utf8Slice(
                switch (number) {
                    case Double whole
                    when whole % 1 == 0 && Math.abs(whole) <= IDENTIFIER_MAX -> new BigDecimal(whole).toPlainString();
                    case BigDecimal decimal -> decimal.toPlainString();
                    default -> type instanceof RealType ? Float.toString(number.floatValue()) : number.toString();
                });
    }

    /**
     * Whether a floating type would make another number of a whole one, which may be an identifier. Only a fraction may be rounded.
     * A numeral with an exponent claims no more digits than it shows.
     */
    static boolean changesWhole(Type type, Slice numeral) {
        boolean isReal = type instanceof RealType;
        if (!(isReal || type instanceof DoubleType)
                || !mayBeWholeOfOver(isReal ? REAL_DIGITS : DOUBLE_DIGITS, numeral)) {
            return false;
        }
        String text = numeral.toStringAscii();
        double nearest = isReal ? ValueSyntax.floatValue(text) : ValueSyntax.doubleValue(text);
        BigDecimal written = ValueSyntax.decimal(text);
        if (written.stripTrailingZeros().scale() > 0 || written.compareTo(new BigDecimal(nearest)) == 0) {
            return false;
        }
        String shortest = isReal ? Float.toString((float) nearest) : Double.toString(nearest);
        return !isScaledUp(numeral)
                || (Math.abs(nearest) <= IDENTIFIER_MAX && !ValueSyntax.keepsDigits(text, nearest, shortest));
    }

    private static boolean mayBeWholeOfOver(int digits, Slice numeral) {
        if (numeral.length() <= digits) {
            return false;
        }
        int first = numeral.getByte(0) == '-' || numeral.getByte(0) == '+' ? 1 : 0;
        return NumberForms.afterDigits(numeral, first) - first > digits || isScaledUp(numeral);
    }

    /** Whether the numeral ends in an exponent that is not negative. */
    private static boolean isScaledUp(Slice numeral) {
        int at = numeral.length() - 1;
        while (at > 0 && (NumberForms.isDigit(numeral.getByte(at)) || numeral.getByte(at) == '+')) {
            at--;
        }
        return numeral.getByte(at) == 'e' || numeral.getByte(at) == 'E';
    }

    /** Folders pad months, days and hours to two digits, so that they sort. */
    private static boolean isCode(Slice numeral, Form form) {
        return (NumberForms.isCode(numeral) && !(form == Form.FOLDER && numeral.length() == 2))
                || (form == Form.JSON_STRING && NumberForms.mayBeCode(numeral));
    }
}
