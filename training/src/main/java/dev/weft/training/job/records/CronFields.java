package dev.weft.training.job.records;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites a schedule so that its meaning does not depend on a dialect. Those of cron-utils differ in what a day beside a
 * weekday means, and each misreads some ranges.
 */
final class CronFields {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,9}|[A-Z]{3})-(\\d{1,9}|[A-Z]{3})(?:/([1-9]\\d?))?");
    private static final Set<String> ANY = Set.of("*", "?", "*/1");

    private CronFields() {}

    /** Expressions of six fields, none of which has both a day and a weekday. The schedule is due when any of them is. */
    static List<String> alternatives(String cron) {
        return Stream.of(cron.toUpperCase(Locale.ROOT).split("\\|\\|"))
                .flatMap(part -> withoutBars(part.strip().split("\\s+")))
                .flatMap(fields -> alternatives(fields).stream())
                .toList();
    }

    /** The library reads {@code 0|30 9|10 * * *} as two schedules, each with its own choice from every field that has bars. */
    private static Stream<List<String>> withoutBars(String[] fields) {
        List<String[]> choices =
                Stream.of(fields).map(field -> field.split("\\|")).toList();
        int count = choices.stream().mapToInt(field -> field.length).max().orElse(1);
        if (choices.stream().anyMatch(field -> field.length != 1 && field.length != count)) {
            throw new IllegalArgumentException("The fields have different numbers of bars");
        }
        return IntStream.range(0, count)
                .mapToObj(index -> choices.stream()
                        .map(field -> field[field.length == 1 ? 0 : index])
                        .toList());
    }

    private static List<String> alternatives(List<String> written) {
        List<String> fields = new ArrayList<>(written);
        if (fields.size() == 5) {
            fields.addFirst("0");
        }
        if (fields.size() != 6) {
            throw new IllegalArgumentException("A schedule has five fields or six");
        }
        for (Field field : Field.values()) {
            fields.set(field.ordinal(), field.withoutRanges(fields.get(field.ordinal())));
        }
        if (ANY.contains(fields.get(Field.DAY.ordinal())) || ANY.contains(fields.get(Field.WEEKDAY.ordinal()))) {
            return List.of(String.join(" ", fields));
        }
        return List.of(withAny(Field.DAY, fields), withAny(Field.WEEKDAY, fields));
    }

    private static String withAny(Field field, List<String> fields) {
        List<String> changed = new ArrayList<>(fields);
        changed.set(field.ordinal(), "*");
        return String.join(" ", changed);
    }

    private enum Field {
        SECOND(0, 59, 60),
        MINUTE(0, 59, 60),
        HOUR(0, 23, 24),
        DAY(1, 31, 31),
        MONTH(1, 12, 12, "JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"),
        /** Sunday is both 0 and 7. */
        WEEKDAY(0, 7, 7, "SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT");

        private final int least;
        private final int most;
        private final int period;
        private final List<String> names;

        Field(int least, int most, int period, String... names) {
            this.least = least;
            this.most = most;
            this.period = period;
            this.names = List.of(names);
        }

        String withoutRanges(String list) {
            return Stream.of(list.split(",", -1)).map(this::valuesOf).collect(joining(","));
        }

        /** A range that ends before it begins wraps around. Whatever is no range of this field is left to the library. */
        private String valuesOf(String item) {
            Matcher range = RANGE.matcher(item);
            if (!range.matches()) {
                return item;
            }
            int from = number(range.group(1));
            int to = number(range.group(2));
            if (Math.min(from, to) < least || Math.max(from, to) > most) {
                return item;
            }
            int last = to < from ? to + period : to;
            int step = range.group(3) == null ? 1 : Integer.parseInt(range.group(3));
            return IntStream.iterate(from, value -> value <= last, value -> value + step)
                    .mapToObj(value -> Integer.toString(least + (value - least) % period))
                    .collect(joining(","));
        }

        private int number(String word) {
            return Character.isDigit(word.charAt(0)) ? Integer.parseInt(word) : least + names.indexOf(word);
        }
    }
}
