package dev.weft.server.load;

import com.google.common.collect.Maps;
import dev.weft.server.cli.CommandException;
import dev.weft.sql.io.load.text.ColumnGuess;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.Doubts;
import dev.weft.sql.io.load.text.Sighting;
import dev.weft.sql.io.load.text.TextReader;
import dev.weft.sql.io.load.text.TypeGuess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** The types of a new table's columns, and why a column that seems to be something else was kept as text. */
final class GuessedTypes {
    private static final String TEXT = "varchar";
    private static final int NOTES_MAX = 20;

    private final SequencedMap<String, String> types = new LinkedHashMap<>();
    private final List<String> reasons = new ArrayList<>();
    private final Map<String, Sighting> missing = new LinkedHashMap<>();
    private final DateOrder order;

    GuessedTypes(SequencedMap<String, ColumnGuess> guesses, Conventions conventions, Set<String> markedTexts) {
        order = conventions.order() != DateOrder.UNKNOWN
                ? conventions.order()
                : TypeGuess.dateOrder(Maps.filterKeys(guesses, name -> !markedTexts.contains(name)).values().stream()
                        .map(ColumnGuess::types)
                        .toList());
        guesses.forEach((name, guess) -> types.put(name, choose(name, guess, markedTexts.contains(name))));
    }

    static boolean isNumber(String type) {
        return type.matches("(tiny|small|big)int|integer|real|double|number|decimal.*");
    }

    SequencedMap<String, String> types() {
        return types;
    }

    DateOrder order() {
        return order;
    }

    void keepAsText(Doubts.Doubt doubt) {
        if (!TEXT.equals(types.get(doubt.column()))) {
            missing.remove(doubt.column());
            types.put(doubt.column(), keptAsText(doubt.column(), doubt.value() + " " + doubt.why()));
        }
    }

    /** Refuses a text such as NA in a column that would otherwise not be one of text. */
    void checkNoneMayMeanNull() {
        missing.forEach((name, value) -> {
            throw new CommandException(
                    "%s, column %s: '%s' stands among values of the type %s; if it means NULL, add %s, and if not, create the table first"
                            .formatted(value.place(), name, value.value(), types.get(name), value.asNull()));
        });
    }

    List<String> notes() {
        List<String> notes = new ArrayList<>(reasons.subList(0, Math.min(reasons.size(), NOTES_MAX)));
        if (reasons.size() > NOTES_MAX) {
            notes.add((reasons.size() - NOTES_MAX) + " more columns were kept as text for such reasons.");
        }
        return notes;
    }

    private String choose(String name, ColumnGuess guess, boolean isMarkedText) {
        String type = TypeGuess.bestType(guess.types(), order);
        if (isMarkedText && guess.marks().hasBare()) {
            // As text, the string "1" would become one with the number 1 beside it.
            return "json";
        }
        if (isMarkedText) {
            return type.equals(TEXT)
                    ? TEXT
                    : keptAsText(
                            name,
                            "the file's quotes or escapes mark it so; to load it as " + type
                                    + ", create the table first");
        }
        if (!type.equals(TEXT)) {
            guess.missing().ifPresent(value -> missing.put(name, value));
            return type;
        }
        if (TypeGuess.needsOrder(guess.types()) && order == DateOrder.UNKNOWN) {
            return keptAsText(name, "its dates do not show which part is the day. Say so with --date-order dmy or mdy");
        }
        return guess.strayAmongNumbers()
                .map(value -> keptAsText(name, value + flawOf(value)))
                .or(() -> guess.stray()
                        .flatMap(value ->
                                TextReader.doubtOfSpan(value.value()).map(why -> keptAsText(name, value + " " + why))))
                .orElse(TEXT);
    }

    private static String flawOf(Sighting stray) {
        if (stray.value().matches("-?(0|[1-9]\\d{0,17})(\\.\\d+)?")) {
            return " is in quotes or has too many digits; to load it as a number, create the table first";
        }
        if (stray.value().matches("[-+]?\\d+(\\.\\d+)?")) {
            return " may be a code; if it is a number, add --codes-as-numbers";
        }
        return " is no plain number" + TextReader.adviceOnMark(stray.value()).orElseGet(() -> adviceOn(stray));
    }

    private static String adviceOn(Sighting stray) {
        if (stray.value().chars().noneMatch(Character::isDigit)) {
            return "; if it means NULL, add " + stray.asNull() + ", and if it is a unit, leave its line out";
        }
        if (stray.value().chars().anyMatch(c -> c == '\u2212' || (c > 127 && Character.isDigit(c)))) {
            return "; write its sign and digits in ASCII";
        }
        return stray.value().matches("\\(.*\\)|.*\\d-") ? "; if it is negative, put a minus before it" : "";
    }

    private String keptAsText(String name, String reason) {
        reasons.add(name + " was kept as text, because " + reason + ".");
        return TEXT;
    }
}
