package dev.weft.sql.io.load.csv;

import io.airlift.slice.Slice;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The types that a new table's column may get, the most telling first. A column keeps, as a set of bits, the guesses
 * that every value has fitted. The sets of any pieces combine by AND, so the whole file has its say, in any order.
 */
public enum TypeGuess {
    /** Fits no value, so it survives only in a column of NULLs. */
    NOTHING("varchar", _ -> false),
    BOOLEAN("boolean", word(text -> text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))),
    BIGINT("bigint", word(text -> !isCode(text) && succeeds(Long::parseLong, text))),
    DOUBLE("double", word(text -> !isCode(text) && succeeds(ValueSyntax::doubleValue, text))),
    DATE("date", word(text -> succeeds(ValueSyntax::date, text))),
    TIMESTAMP("timestamp(6)", word(text -> succeeds(ValueSyntax::timestamp, text))),
    ZONED_TIMESTAMP("timestamp(6) with time zone", word(text -> succeeds(ValueSyntax::zonedTimestamp, text))),
    /** Only while a REAL holds each whole number exactly. */
    REALS("array(real)", elements(text -> succeeds(ValueSyntax::floatValue, text) && !isLongInteger(text))),
    BIGINTS("array(bigint)", elements(text -> succeeds(Long::parseLong, text))),
    DOUBLES("array(double)", elements(text -> succeeds(ValueSyntax::doubleValue, text))),
    TEXTS("array(varchar)", elements(text -> text.startsWith("\"") && text.endsWith("\""))),
    VARCHAR("varchar", _ -> true);

    static final long ALL = (1L << values().length) - 1;

    private static final TypeGuess[] GUESSES = values();
    private static final Pattern LONG_INTEGER = Pattern.compile("[-+]?\\d{8,}");

    private final String type;
    private final Predicate<Slice> fits;

    TypeGuess(String type, Predicate<Slice> fits) {
        this.type = type;
        this.fits = fits;
    }

    public static String bestType(long guesses) {
        return Arrays.stream(GUESSES)
                .filter(guess -> guess.isIn(guesses))
                .findFirst()
                .orElse(VARCHAR)
                .type;
    }

    static long narrow(long guesses, Slice value) {
        long left = guesses;
        for (TypeGuess guess : GUESSES) {
            if (guess.isIn(left) && !guess.fits.test(value)) {
                left &= ~(1L << guess.ordinal());
            }
        }
        return left;
    }

    private boolean isIn(long guesses) {
        return (guesses >>> ordinal() & 1) == 1;
    }

    private static Predicate<Slice> word(Predicate<String> test) {
        return value -> test.test(value.toStringAscii().trim());
    }

    private static Predicate<Slice> elements(Predicate<String> test) {
        Predicate<Slice> fits = word(test).or(ValueSyntax::isNullElement);
        return value -> {
            try {
                return value.indexOfByte('[') == 0
                        && ValueSyntax.elements(value).stream().allMatch(fits);
            } catch (IllegalArgumentException _) {
                return false;
            }
        };
    }

    /** A postal code such as 01234, or an identifier too long for a BIGINT, would lose digits as a number. */
    private static boolean isCode(String text) {
        return text.length() > 1 && text.charAt(0) == '0' && Character.isDigit(text.charAt(1))
                || text.length() > 18 && isLongInteger(text) && !succeeds(Long::parseLong, text);
    }

    private static boolean isLongInteger(String text) {
        return text.length() >= 8
                && text.indexOf('.') < 0
                && LONG_INTEGER.matcher(text).matches();
    }

    private static boolean succeeds(Consumer<String> parser, String text) {
        try {
            parser.accept(text);
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }
}
