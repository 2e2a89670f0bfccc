package dev.weft.sql.io.load.text;

import static com.google.common.base.Preconditions.checkArgument;

import io.airlift.slice.Slice;
import java.time.LocalDate;
import java.time.Month;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Rewrites the common ways of spelling a date, with or without a time and a zone, as ISO 8601. */
final class TimeSpellings {
    private static final int LENGTH_MAX = 100;
    private static final Pattern YEAR = Pattern.compile("\\d{4}");
    private static final Pattern HOURS = Pattern.compile(".* \\d\\d?:\\d\\d-\\d\\d:\\d\\d");
    private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
    private static final Pattern YEAR_FIRST =
            spelling("(?<year>\\d{4})(?<mark>[-/])(?<month>\\d\\d?)\\k<mark>(?<day>\\d\\d?)");
    private static final Pattern DAY_FIRST =
            spelling("(?<day>\\d\\d?)(?<mark>[-/])(?<month>\\d\\d?)\\k<mark>(?<year>\\d{4})");
    private static final Pattern MONTH_FIRST =
            spelling("(?<month>\\d\\d?)(?<mark>[-/])(?<day>\\d\\d?)\\k<mark>(?<year>\\d{4})");
    private static final Pattern DOTTED = spelling("(?<day>\\d\\d?)\\.(?<month>\\d\\d?)\\.(?<year>\\d{4})");
    private static final Pattern DOTTED_MONTH_FIRST = spelling("(?<month>\\d\\d?)\\.(?<day>\\d\\d?)\\.(?<year>\\d{4})");
    private static final Pattern DAY_AND_NAME =
            spelling(WEEKDAY + "(?<day>\\d\\d?)[-/ ](?<month>[a-z]{3,9})[-/ ](?<year>\\d{4})");
    private static final Pattern NAME_AND_DAY =
            spelling(WEEKDAY + "(?<month>[a-z]{3,9}) +(?<day>\\d\\d?),? (?<year>\\d{4})");
    private static final Map<DateOrder, List<Pattern>> SPELLINGS = Map.of(
            DateOrder.UNKNOWN, List.of(YEAR_FIRST, DOTTED, DAY_AND_NAME, NAME_AND_DAY),
            DateOrder.DMY, List.of(DAY_FIRST, YEAR_FIRST, DOTTED, DAY_AND_NAME, NAME_AND_DAY),
            DateOrder.MDY, List.of(MONTH_FIRST, YEAR_FIRST, DOTTED_MONTH_FIRST, DAY_AND_NAME, NAME_AND_DAY));

    private TimeSpellings() {}

    /** Throws an unchecked exception if the text is none of the spellings. */
    static String iso(String text, DateOrder order) {
        checkArgument(text.length() <= LENGTH_MAX && !mayBeSpan(text));
        if (isPlain(text)) {
            return text;
        }
        for (Pattern spelling : SPELLINGS.get(order)) {
            Matcher parts = spelling.matcher(text);
            if (parts.matches()) {
                return LocalDate.of(number(parts, "year"), month(parts.group("month")), number(parts, "day"))
                        + time(parts);
            }
        }
        throw new IllegalArgumentException();
    }

    /** Takes the first number for the day, unless the second cannot be a month. */
    static String isoInSomeOrder(String text) {
        boolean monthFirst = !isPlain(text) && (isMonthFirst(DAY_FIRST, text) || isMonthFirst(DOTTED, text));
        return iso(text, monthFirst ? DateOrder.MDY : DateOrder.DMY);
    }

    /** Whether the text would be a date if the order of day and month were known. */
    static boolean needsOrder(String text) {
        return text.length() <= LENGTH_MAX && (DAY_FIRST.matcher(text).matches() || isMonthFirst(DOTTED, text));
    }

    /** What a date says about the order of day and month, if it is one that would be read with the day first, or shows that to be wrong. */
    static Optional<Spellings.Sign> signOfOrder(Slice date) {
        if (date.length() > LENGTH_MAX || NumberForms.afterDigits(date, 0) > 2) {
            return Optional.empty();
        }
        for (Pattern spelling : List.of(DOTTED, DAY_FIRST)) {
            Matcher parts = spelling.matcher(date.toStringAscii());
            if (parts.matches() && number(parts, "day") <= 12 && number(parts, "day") != number(parts, "month")) {
                return number(parts, "month") > 12
                        ? Optional.of(Spellings.Sign.MONTH_FIRST).filter(_ -> number(parts, "month") <= 31)
                        : Optional.of(Spellings.Sign.EITHER_ORDER).filter(_ -> spelling == DOTTED);
            }
        }
        return Optional.empty();
    }

    /** Whether the text has the shape of a date, with or without a time. */
    static boolean mayBeTime(String text) {
        return text.length() <= LENGTH_MAX
                && (isPlain(text)
                        || (YEAR.matcher(text).find()
                                && SPELLINGS.get(DateOrder.DMY).stream()
                                        .anyMatch(spelling ->
                                                spelling.matcher(text).matches())));
    }

    /** Whether the text is in ISO 8601 already, as in nearly all files. This check needs no regular expression. */
    private static boolean isPlain(String text) {
        boolean date = text.length() >= 10
                && text.charAt(4) == '-'
                && text.charAt(7) == '-'
                && Character.isDigit(text.charAt(9));
        return date
                && (text.length() == 10
                        || text.length() >= 16
                                && text.charAt(13) == ':'
                                && Character.isDigit(text.charAt(11))
                                && text.indexOf('M') < 0
                                && text.indexOf('m') < 0
                                && text.indexOf(',') < 0);
    }

    /** Whether the text ends as 09:00-10:00 and 22:00-06:00 do, which are as likely a meeting and a shift as times in America. */
    static boolean mayBeSpan(String text) {
        return text.startsWith("-", text.length() - "-10:00".length())
                && HOURS.matcher(text).matches();
    }

    private static boolean isMonthFirst(Pattern dayFirst, String text) {
        Matcher parts = dayFirst.matcher(text);
        return parts.matches() && number(parts, "month") > 12;
    }

    private static Pattern spelling(String date) {
        String time =
                "(?:(?:[T :]|, )(?<hour>\\d\\d?)(?<rest>:\\d\\d(?::\\d\\d(?:[.,]\\d{1,9})?)?)(?: ?(?<half>[ap])m\\b)?(?<zone>.*))?";
        return Pattern.compile(date + time, Pattern.CASE_INSENSITIVE);
    }

    private static String time(Matcher parts) {
        if (parts.group("hour") == null) {
            return "";
        }
        int hour = number(parts, "hour");
        if (parts.group("half") != null) {
            checkArgument(hour >= 1 && hour <= 12);
            hour = hour % 12 + (parts.group("half").equalsIgnoreCase("p") ? 12 : 0);
        }
        return (hour < 10 ? "T0" : "T") + hour + parts.group("rest").replace(',', '.') + parts.group("zone");
    }

    private static Month month(String text) {
        if (Character.isDigit(text.charAt(0))) {
            return Month.of(Integer.parseInt(text));
        }
        return Stream.of(Month.values())
                .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow();
    }

    private static int number(Matcher parts, String name) {
        return Integer.parseInt(parts.group(name));
    }
}
