package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import java.util.regex.Pattern;

/** Tells numbers from the codes that look like them. The tests on slices run for every field, so they read its bytes once. */
public final class NumberForms {
    private static final int PHONE_DIGITS_MIN = 8;
    private static final Pattern NUMERAL = Pattern.compile("[-+]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?");
    private static final int DRESSED_BYTES_MAX = 40;
    private static final Pattern PADDING = Pattern.compile("^(?:\\+|(-))?0*(?=\\d)");
    private static final Pattern DRESSED = Pattern.compile(
            "[-+\u2212(]?\\p{Sc}? ?[-\u2212]?\\p{Nd}[\\p{Nd}.,\uff0e'\u2019\\h]*+(?:[-)%\\p{Sc}]|(?<=\\h)[\\p{L}\u00b0/]{1,4})?");

    private NumberForms() {}

    /** Whether a number would drop what the text says, as with the postal code 01234 or the telephone number +4712345678. */
    static boolean isCode(Slice text) {
        if (text.length() < 2) {
            return false;
        }
        int first = text.getByte(0) == '-' || text.getByte(0) == '+' ? 1 : 0;
        return (text.length() > first + 1 && text.getByte(first) == '0' && isDigit(text.getByte(first + 1)))
                || (text.getByte(0) == '+'
                        && text.length() > PHONE_DIGITS_MIN
                        && afterDigits(text, 1) == text.length());
    }

    /** Whether the text is like +47 or 1E5, which are numbers only among such as -3 and 0.5. */
    public static boolean mayBeCode(Slice text) {
        if (text.length() < 2) {
            return false;
        }
        if (text.getByte(0) == '+') {
            return afterDigits(text, 1) == text.length();
        }
        int end = afterDigits(text, 0);
        return end > 0
                && end < text.length() - 1
                && (text.getByte(end) == 'e' || text.getByte(end) == 'E')
                && afterDigits(text, end + 1) == text.length();
    }

    static boolean isNumeral(String text) {
        return NUMERAL.matcher(text).matches();
    }

    /** Whether the text is an optional minus, digits, and perhaps a point and more digits. */
    static boolean isPlain(Slice text) {
        int first = text.length() > 0 && text.getByte(0) == '-' ? 1 : 0;
        int end = afterDigits(text, first);
        return end > first
                && (end == text.length() || (text.getByte(end) == '.' && afterDigits(text, end + 1) == text.length()));
    }

    /** Whether a person would read the text as a number, as with 1,250, (7.25), $3 and 12 kg. */
    static boolean isDressed(Slice text) {
        return text.length() > 0
                && text.length() <= DRESSED_BYTES_MAX
                && !isLetter(text.getByte(0))
                && !goesOnAfterDigits(text)
                && DRESSED.matcher(text.toStringUtf8()).matches();
    }

    /** A unit follows a space, and a minus after digits is the end. So dates, and codes such as 3-HIGH and 4F2A, need no regular expression. */
    private static boolean goesOnAfterDigits(Slice text) {
        for (int at = 1; at < text.length(); at++) {
            byte c = text.getByte(at);
            if (isDigit(text.getByte(at - 1)) && (c == '-' ? at + 1 < text.length() : isLetter(c))) {
                return true;
            }
        }
        return false;
    }

    static boolean isLetter(byte c) {
        return c > 0 && Character.isLetter((char) c);
    }

    static String withoutPadding(String text) {
        return PADDING.matcher(text).replaceFirst("$1");
    }

    static int afterDigits(Slice text, int from) {
        int at = from;
        while (at < text.length() && isDigit(text.getByte(at))) {
            at++;
        }
        return at;
    }

    static boolean isDigit(byte c) {
        return c >= '0' && c <= '9';
    }
}
