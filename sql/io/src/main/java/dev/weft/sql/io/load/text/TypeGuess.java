package dev.weft.sql.io.load.text;

import com.google.common.primitives.Longs;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.RealType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The types that a new table's column may get, the most telling first. A value fits a type only if it loses no digit there.
 * A column keeps, as a set of bits, the guesses that every value has fitted. The sets of any pieces combine by AND, so the
 * whole file has its say, in any order.
 */
public enum TypeGuess {
    /** This guess fits no value, so it survives only in a column of NULLs. */
    NOTHING("varchar", _ -> false),
    BOOLEAN("boolean", word(text -> text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))),
    BIGINT("bigint", word(TypeGuess::isBigint)),
    DOUBLE("double", word(TypeGuess::isDouble)),
    DECIMAL_9("decimal(38, 9)", word(text -> isDecimal(text, 9))),
    DECIMAL_18("decimal(38, 18)", word(text -> isDecimal(text, 18))),
    DECIMAL_30("decimal(38, 30)", word(text -> isDecimal(text, 30))),
    DATE("date", time(text -> ValueSyntax.date(text) != null)),
    TIMESTAMP("timestamp(6)", time(text -> ValueSyntax.timestamp(text).getNano() % 1000 == 0)),
    NANO_TIMESTAMP("timestamp(9)", time(text -> ValueSyntax.timestamp(text) != null)),
    ZONED_TIMESTAMP(
            "timestamp(6) with time zone",
            time(text -> ValueSyntax.zonedTimestamp(text).getNano() % 1000 == 0)),
    ZONED_NANO_TIMESTAMP("timestamp(9) with time zone", time(text -> ValueSyntax.zonedTimestamp(text) != null)),
    /** This guess holds only while a REAL keeps each whole number exactly. */
    REALS("array(real)", elements(word(text -> isReal(text) && !isLongInteger(text)))),
    BIGINTS("array(bigint)", elements(word(TypeGuess::isBigint))),
    DOUBLES("array(double)", elements(word(TypeGuess::isDouble))),
    TEXTS("array(varchar)", elements(element -> ValueSyntax.quotedElement(element) != null)),
    VARCHAR("varchar", _ -> true),
    /** These three are no types. Each says that the values are dates if they are read in that {@link DateOrder}. */
    ANY_ORDER("", word(text -> TimeSpellings.iso(text, DateOrder.UNKNOWN) != null)),
    DAY_FIRST("", word(text -> TimeSpellings.iso(text, DateOrder.DMY) != null)),
    MONTH_FIRST("", word(text -> TimeSpellings.iso(text, DateOrder.MDY) != null));

    public static final long ALL = (1L << values().length) - 1;

    static final long TIMES = between(DATE, ZONED_NANO_TIMESTAMP);
    private static final long NUMBERS = between(BIGINT, DECIMAL_30);
    private static final long OF_PLAIN_TIMES = between(TIMESTAMP, NANO_TIMESTAMP) | between(ANY_ORDER, MONTH_FIRST);

    /** What a JSON string may be. It is no number, however much it looks like one. */
    static final long OF_STRINGS = TIMES | between(VARCHAR, MONTH_FIRST);

    private static final TypeGuess[] GUESSES = values();
    private static final int DOUBLE_DIGITS = 15;
    private static final int DECIMAL_DIGITS = 38;
    private static final Pattern LONG_INTEGER = Pattern.compile("[-+]?\\d{8,}");

    private final String type;
    private final Predicate<Slice> test;

    TypeGuess(String type, Predicate<Slice> test) {
        this.type = type;
        this.test = test;
    }

    /** The one order of day and month that fits all columns of dates, if there is exactly one. */
    public static DateOrder dateOrder(Collection<Long> columns) {
        long all = columns.stream().filter(TypeGuess::needsOrder).reduce(ALL, (a, b) -> a & b);
        return DAY_FIRST.isIn(all) == MONTH_FIRST.isIn(all)
                ? DateOrder.UNKNOWN
                : DAY_FIRST.isIn(all) ? DateOrder.DMY : DateOrder.MDY;
    }

    /** Whether the column holds dates such as 03/04/2026. */
    public static boolean needsOrder(long guesses) {
        return (guesses & TIMES) != 0 && !ANY_ORDER.isIn(guesses);
    }

    public static String bestType(long all, DateOrder order) {
        TypeGuess readable = switch (order) {
            case UNKNOWN -> ANY_ORDER;
            case DMY -> DAY_FIRST;
            case MDY -> MONTH_FIRST;
        };
        long guesses = readable.isIn(all) ? all : all & ~TIMES;
        return Arrays.stream(GUESSES)
                .filter(guess -> guess.isIn(guesses))
                .findFirst()
                .orElse(VARCHAR)
                .type;
    }

    public static long narrow(long guesses, Slice value) {
        return narrow(guesses, value, value);
    }

    /** @param numeral the value as SQL would spell it, if it is a number */
    static long narrow(long guesses, Slice value, Slice numeral) {
        long plain = guesses & fittedAtSight(guesses, value, numeral);
        return plain | fittedByTest(guesses & ~plain, value, numeral);
    }

    static long fittedByTest(long guesses, Slice value, Slice numeral) {
        long left = guesses;
        for (long untested = guesses; untested != 0; untested &= untested - 1) {
            TypeGuess guess = GUESSES[Long.numberOfTrailingZeros(untested)];
            if (!guess.fits(guess.isIn(NUMBERS) ? numeral : value)) {
                left &= ~guess.bit();
            }
        }
        return left;
    }

    /** The guesses that need no test. Those that a plain value does not fit are gone after a column's first few values. */
    private static long fittedAtSight(long guesses, Slice value, Slice numeral) {
        long fitted = VARCHAR.bit() | (allowsNumbers(guesses) ? numbersAtSight(numeral) : 0);
        if ((guesses & TIMES) == 0) {
            return fitted;
        }
        if (PlainValues.day(value) != PlainValues.OTHER) {
            return fitted | DATE.bit() | OF_PLAIN_TIMES;
        }
        return PlainValues.micros(value, 6) != PlainValues.OTHER ? fitted | OF_PLAIN_TIMES : fitted;
    }

    private static long numbersAtSight(Slice numeral) {
        int scale = PlainValues.scale(numeral);
        if (scale < 0) {
            return 0;
        }
        int wholeDigits = numeral.length() - (scale == 0 ? 0 : scale + 1) - (numeral.getByte(0) == '-' ? 1 : 0);
        return BIGINT.bitIf(scale == 0)
                | DOUBLE.bitIf(numeral.length() <= PlainValues.DOUBLE_BYTES_MAX)
                | DECIMAL_9.bitIf(scale <= 9 && wholeDigits <= DECIMAL_DIGITS - 9)
                | DECIMAL_18.bitIf(scale <= 18 && wholeDigits <= DECIMAL_DIGITS - 18)
                | DECIMAL_30.bitIf(scale <= 30 && wholeDigits <= DECIMAL_DIGITS - 30);
    }

    static boolean allowsNumbers(long guesses) {
        return (guesses & NUMBERS) != 0;
    }

    /** Whether the text is a number, a time or the like, and so hardly the name of a column. */
    public static boolean looksLikeValue(Slice text) {
        String word = text.toStringAscii().strip();
        return word.chars().anyMatch(Character::isDigit)
                ? (narrow(ALL, text) & between(BOOLEAN, TEXTS)) != 0
                        || word.chars().noneMatch(c -> Character.isLetter(c) || c > 127 || c == '_')
                : BOOLEAN.fits(text) || Conventions.mayMeanNull(text);
    }

    /** Whether the value fits this type. The test may also say no by throwing, as the parsers do. */
    private boolean fits(Slice value) {
        try {
            return test.test(value);
        } catch (RuntimeException _) {
            return false;
        }
    }

    private long bit() {
        return 1L << ordinal();
    }

    private long bitIf(boolean fits) {
        return fits ? bit() : 0;
    }

    private boolean isIn(long guesses) {
        return (guesses >>> ordinal() & 1) == 1;
    }

    private static Predicate<Slice> word(Predicate<String> test) {
        return value -> test.test(value.toStringAscii().strip());
    }

    /** A test of a time in ISO 8601, whichever of its first two numbers is the day. */
    private static Predicate<Slice> time(Predicate<String> test) {
        return word(text -> test.test(TimeSpellings.isoInSomeOrder(text)));
    }

    private static long between(TypeGuess first, TypeGuess last) {
        return (2L << last.ordinal()) - (1L << first.ordinal());
    }

    private static Predicate<Slice> elements(Predicate<Slice> test) {
        return value -> value.indexOfByte('[') == 0
                && ValueSyntax.elements(value).stream()
                        .allMatch(element -> ValueSyntax.isNullElement(element) || test.test(element));
    }

    private static boolean isBigint(String text) {
        return !isCode(text) && Longs.tryParse(text.startsWith("+") ? text.substring(1) : text) != null;
    }

    private static boolean isDouble(String text) {
        double value = ValueSyntax.doubleValue(text);
        boolean fewDigits = text.length() <= DOUBLE_DIGITS && Math.abs(value) >= Double.MIN_NORMAL;
        return !isCode(text)
                && (fewDigits || ValueSyntax.keepsDigits(text, value, Double.toString(value)))
                && !NumberMeaning.changesWhole(DoubleType.DOUBLE, Slices.utf8Slice(text));
    }

    private static boolean isReal(String text) {
        float value = ValueSyntax.floatValue(text);
        return !isCode(text)
                && ValueSyntax.keepsDigits(text, value, Float.toString(value))
                && !NumberMeaning.changesWhole(RealType.REAL, Slices.utf8Slice(text));
    }

    private static boolean isDecimal(String text, int scale) {
        BigDecimal value = ValueSyntax.decimal(text);
        return !isCode(text) && value.scale() <= scale && value.precision() - value.scale() <= DECIMAL_DIGITS - scale;
    }

    /** An identifier that is too long for a BIGINT is a code too. */
    private static boolean isCode(String text) {
        return (text.startsWith("0") || text.startsWith("+") || text.startsWith("-0"))
                        && NumberForms.isCode(Slices.utf8Slice(text))
                || text.length() > 18 && isLongInteger(text) && Longs.tryParse(text) == null;
    }

    private static boolean isLongInteger(String text) {
        return text.length() >= 8
                && text.indexOf('.') < 0
                && LONG_INTEGER.matcher(text).matches();
    }
}
