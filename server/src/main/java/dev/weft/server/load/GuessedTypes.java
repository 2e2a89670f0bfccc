package dev.weft.server.load;

import dev.weft.server.cli.CommandException;
import dev.weft.sql.io.load.text.ColumnGuess;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.CsvSurvey;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.Sighting;
import dev.weft.sql.io.load.text.TextReader;
import dev.weft.sql.io.load.text.TypeGuess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;

/** The types of a new table's columns, and why a column that seems to be something else was kept as text. */
final class GuessedTypes {
    private static final String TEXT = "varchar";
    private static final int NOTES_MAX = 20;

    private final SequencedMap<String, String> types = new LinkedHashMap<>();
    private final List<String> reasons = new ArrayList<>();
    private final DateOrder order;

    GuessedTypes(
            SequencedMap<String, ColumnGuess> guesses,
            Conventions conventions,
            Function<String, Optional<CsvSurvey.Doubt>> doubts) {
        order = conventions.order() != DateOrder.UNKNOWN
                ? conventions.order()
                : TypeGuess.dateOrder(
                        guesses.values().stream().map(ColumnGuess::types).toList());
        guesses.forEach((name, guess) -> types.put(name, choose(name, guess, doubts.apply(name))));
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

    boolean isText(String column) {
        return TEXT.equals(types.get(column));
    }

    List<String> notes() {
        List<String> notes = new ArrayList<>(reasons.subList(0, Math.min(reasons.size(), NOTES_MAX)));
        if (reasons.size() > NOTES_MAX) {
            notes.add((reasons.size() - NOTES_MAX) + " more columns were kept as text for such reasons.");
        }
        return notes;
    }

    private String choose(String name, ColumnGuess guess, Optional<CsvSurvey.Doubt> doubt) {
        String type = TypeGuess.bestType(guess.types(), order);
        if (isNumber(type) && doubt.isPresent()) {
            return keptAsText(name, doubt.get().value() + " " + doubt.get().why());
        }
        if (!type.equals(TEXT)) {
            guess.missing().ifPresent(value -> {
                throw new CommandException(
                        "%s, column %s: '%s' stands among values of the type %s; if it means NULL, add %s, and if not, create the table first"
                                .formatted(value.place(), name, value.value(), type, value.asNull()));
            });
            return type;
        }
        if (TypeGuess.needsOrder(guess.types()) && order == DateOrder.UNKNOWN) {
            return keptAsText(name, "its dates do not show which part is the day. Say so with --date-order dmy or mdy");
        }
        return guess.strayAmongNumbers()
                .map(value -> keptAsText(name, value + flawOf(value)))
                .orElse(TEXT);
    }

    private static String flawOf(Sighting stray) {
        if (stray.value().matches("-?(0|[1-9]\\d{0,17})(\\.\\d+)?")) {
            return " is in quotes or has too many digits; to load it as a number, create the table first";
        }
        if (stray.value().matches("[-+]?\\d+(\\.\\d+)?")) {
            return " may be a code; if it is a number, add --codes-as-numbers";
        }
        boolean hasDigits = stray.value().chars().anyMatch(Character::isDigit);
        return " is no plain number"
                + TextReader.adviceOnMark(stray.value())
                        .orElse(hasDigits ? "" : "; if it means NULL, add " + stray.asNull());
    }

    private String keptAsText(String name, String reason) {
        reasons.add(name + " was kept as text, because " + reason + ".");
        return TEXT;
    }
}
