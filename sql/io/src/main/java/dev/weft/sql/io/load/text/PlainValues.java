package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.stream.LongStream;

/**
 * Reads numbers, dates and times as nearly all files spell them, straight from their bytes. These are shortcuts: whatever they
 * accept, {@link ValueSyntax} reads as the same value, and whatever they do not is left to it.
 */
final class PlainValues {
    /** The result for text that is spelled in any other way. */
    static final long OTHER = Long.MIN_VALUE;

    /** A long holds any numeral of so many bytes, and a double holds the digits of one of {@link #DOUBLE_BYTES_MAX}. */
    private static final int LONG_BYTES_MAX = 18;

    static final int DOUBLE_BYTES_MAX = 15;

    private static final int DATE_BYTES = "2026-01-01".length();
    private static final int SECONDS_END = "2026-01-01 00:00:00".length();
    private static final int MICRO_DIGITS = 6;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(LONG_BYTES_MAX).toArray();

    private PlainValues() {}

    /** How many digits follow the point in a numeral such as -12 or 0.50, or -1 for other text, which includes 007. */
    static int scale(Slice text) {
        int length = text.length();
        int first = length > 0 && text.getByte(0) == '-' ? 1 : 0;
        int point = NumberForms.afterDigits(text, first);
        if (point == first || (point > first + 1 && text.getByte(first) == '0')) {
            return -1;
        }
        if (point == length) {
            return length <= LONG_BYTES_MAX ? 0 : -1;
        }
        boolean hasFraction =
                text.getByte(point) == '.' && point + 1 < length && NumberForms.afterDigits(text, point + 1) == length;
        return hasFraction ? length - point - 1 : -1;
    }

    static long integer(Slice text) {
        if (scale(text) != 0) {
            return OTHER;
        }
        return text.getByte(0) == '-' ? -magnitude(text) : magnitude(text);
    }

    /** NaN for other text. Both operands are exact, so their quotient is the double nearest to the numeral. */
    static double floating(Slice text) {
        int scale = text.length() <= DOUBLE_BYTES_MAX ? scale(text) : -1;
        if (scale < 0) {
            return Double.NaN;
        }
        double value = (double) magnitude(text) / POWERS_OF_TEN[scale];
        return text.getByte(0) == '-' ? -value : value;
    }

    /** The days since 1970 of a date such as 2026-01-31. */
    static long day(Slice text) {
        return text.length() == DATE_BYTES ? leadingDay(text) : OTHER;
    }

    /** The microseconds since 1970 of a time such as 2026-01-31 08:15:00.25, which has at most so many digits after the point. */
    static long micros(Slice text, int precision) {
        int length = text.length();
        int digits = Math.max(0, length - SECONDS_END - 1);
        boolean isShaped = (length == SECONDS_END || (digits > 0 && text.getByte(SECONDS_END) == '.'))
                && digits <= Math.min(precision, MICRO_DIGITS)
                && (text.getByte(DATE_BYTES) == ' ' || text.getByte(DATE_BYTES) == 'T')
                && text.getByte(13) == ':'
                && text.getByte(16) == ':';
        long day = isShaped ? leadingDay(text) : OTHER;
        if (day == OTHER) {
            return OTHER;
        }
        int hour = number(text, 11, 13, 23);
        int minute = number(text, 14, 16, 59);
        int second = number(text, 17, SECONDS_END, 59);
        int fraction = number(text, length - digits, length, Integer.MAX_VALUE);
        if ((hour | minute | second | fraction) < 0) {
            return OTHER;
        }
        long seconds = ((day * 24 + hour) * 60 + minute) * 60 + second;
        return seconds * POWERS_OF_TEN[MICRO_DIGITS] + fraction * POWERS_OF_TEN[MICRO_DIGITS - digits];
    }

    private static long leadingDay(Slice text) {
        if (text.getByte(4) != '-' || text.getByte(7) != '-') {
            return OTHER;
        }
        int year = number(text, 0, 4, 9999);
        int month = number(text, 5, 7, 12);
        int day = number(text, 8, DATE_BYTES, 31);
        boolean exists =
                year >= 0 && month > 0 && day > 0 && day <= Month.of(month).length(Year.isLeap(year));
        return exists ? LocalDate.of(year, month, day).toEpochDay() : OTHER;
    }

    /** -1 unless the bytes are the digits of a number up to the greatest. */
    private static int number(Slice text, int from, int to, int greatest) {
        int value = 0;
        for (int at = from; at < to; at++) {
            byte c = text.getByte(at);
            if (!NumberForms.isDigit(c)) {
                return -1;
            }
            value = 10 * value + (c - '0');
        }
        return value <= greatest ? value : -1;
    }

    /** A numeral's digits as one whole number, without its sign and its point. */
    private static long magnitude(Slice numeral) {
        long value = 0;
        for (int at = 0; at < numeral.length(); at++) {
            byte c = numeral.getByte(at);
            value = NumberForms.isDigit(c) ? 10 * value + (c - '0') : value;
        }
        return value;
    }
}
