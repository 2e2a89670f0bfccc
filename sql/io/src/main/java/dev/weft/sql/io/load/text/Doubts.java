package dev.weft.sql.io.load.text;

import dev.weft.sql.io.load.text.Spellings.Kind;
import dev.weft.sql.io.load.text.Spellings.Sign;
import io.trino.spi.type.DoubleType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the columns whose values parse, but may mean something else. No single value shows that: 1.250 is a fraction beside 0.5 but
 * not beside 3,50, +47 is a number beside -3, and 03.04.2026 is not in April beside 12.25.2026.
 */
public final class Doubts {
    /** @param why completes a sentence that begins with the value */
    public record Doubt(String column, Sighting value, String why) {}

    private final char delimiter;
    private final Conventions conventions;
    private final Map<Spellings.Place, Spellings> places =
            new TreeMap<>(Comparator.comparingInt(Spellings.Place::part));

    public Doubts(char delimiter, Conventions conventions) {
        this.delimiter = delimiter;
        this.conventions = conventions;
    }

    /** The doubt that a column of CSV with these values would raise, if it were to hold numbers. */
    public static Optional<Doubt> aboutNumbers(String column, List<String> values, Conventions conventions) {
        byte[] text = values.stream()
                .map(CsvFields::quoted)
                .collect(Collectors.joining("\n"))
                .getBytes(StandardCharsets.UTF_8);
        var rows = new CsvRows(new CsvRecords("", 1, text, text.length, true, new CsvDialect(',')), List.of(column));
        var doubts = new Doubts(',', conventions);
        new TextReader(rows, conventions, false)
                .spellings(List.of(DoubleType.DOUBLE))
                .forEach(doubts::add);
        return doubts.all(true).stream().findFirst();
    }

    public void add(Spellings some) {
        places.merge(some.place(), some, Spellings::and);
    }

    /** @param isDeclared whether the types are those of a table, and not guessed */
    public List<Doubt> all(boolean isDeclared) {
        boolean showsComma = shows(Sign.ONLY_COMMA, Sign.ONLY_POINT);
        boolean showsPoint = shows(Sign.ONLY_POINT, Sign.ONLY_COMMA);
        Optional<Sighting> monthFirst = places.values().stream()
                .flatMap(place -> place.example(Sign.MONTH_FIRST).stream())
                .findFirst();
        List<Doubt> doubts = new ArrayList<>();
        for (Spellings place : places.values()) {
            boolean isNumber = place.place().kind() == Kind.NUMBER;
            if (isNumber && !conventions.codesAreNumbers() && !place.has(Sign.NO_CODE)) {
                doubt(place, Sign.CODE, NumberMeaning.MAY_BE_CODE).ifPresent(doubts::add);
            }
            if (isNumber
                    && conventions.mark() == DecimalMark.UNKNOWN
                    && mayGroupThousands(place, isDeclared, showsComma, showsPoint)) {
                doubt(
                                place,
                                Sign.POINT_OR_GROUP,
                                "may have a point between its thousands; say which with --decimal-mark comma or point")
                        .ifPresent(doubts::add);
            }
            if (!place.has(Sign.ONLY_HEX)) {
                doubt(place, Sign.HEX_OR_BASE64, "may be hexadecimal or Base64; say which with --binary hex or base64")
                        .ifPresent(doubts::add);
            }
            if (conventions.order() == DateOrder.UNKNOWN && monthFirst.isPresent()) {
                doubt(
                                place,
                                Sign.EITHER_ORDER,
                                "may have its month first, as " + monthFirst.get()
                                        + " has; say which part is the day with --date-order dmy or mdy")
                        .ifPresent(doubts::add);
            }
        }
        return doubts;
    }

    /**
     * The first number such as 1.250 that is read as a fraction though nothing but the file's commas speaks for that: where a point groups
     * thousands, the comma begins fractions and so parts no fields.
     *
     * @param isNumber whether a column is loaded as numbers
     */
    public Optional<Doubt> assumedFraction(Predicate<String> isNumber) {
        return places.values().stream()
                .filter(place -> conventions.mark() == DecimalMark.UNKNOWN && !shows(Sign.ONLY_POINT, Sign.ONLY_COMMA))
                .filter(place -> place.place().kind() == Kind.NUMBER
                        && isNumber.test(place.place().column()))
                .flatMap(place -> doubt(
                        place,
                        Sign.POINT_OR_GROUP,
                        "was read as a fraction. If its point groups thousands, remove what was loaded and load again with --decimal-mark comma")
                        .stream())
                .findFirst();
    }

    private static Optional<Doubt> doubt(Spellings place, Sign sign, String why) {
        return place.example(sign).map(value -> new Doubt(place.place().column(), value, why));
    }

    /** Whether all values in some place are numbers with one decimal mark, and not with the other. */
    private boolean shows(Sign mark, Sign other) {
        return places.values().stream()
                .anyMatch(place -> place.has(mark) && !place.has(other) && !place.has(Sign.WORD));
    }

    private boolean mayGroupThousands(
            Spellings place, boolean isDeclared, boolean fileShowsComma, boolean fileShowsPoint) {
        if (place.has(Sign.ONLY_POINT)) {
            return false;
        }
        if (fileShowsComma) {
            // Between commas, a table's own unload may have the text 3,50 beside the decimal 1.250.
            boolean mayBeUnloaded =
                    isDeclared && delimiter == ',' && !place.has(Sign.WHOLE) && !place.has(Sign.ONLY_COMMA);
            return !mayBeUnloaded;
        }
        // A program that prints 1.250 for a fraction prints 980.000 too.
        return !fileShowsPoint && (delimiter != ',' || (place.has(Sign.WHOLE) && place.has(Sign.LAST_ZERO)));
    }
}
