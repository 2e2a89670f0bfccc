package dev.weft.sql.io.unload;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import dev.weft.sql.io.load.text.CsvFields;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.HeaderQuotes;
import dev.weft.sql.io.load.text.TextMarks;
import dev.weft.sql.io.load.text.TypeGuess;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the columns of text that CSV cannot mark, and that a new table would give another type. One word or mark anywhere in the file
 * keeps a column text, so each piece only reports its {@link TypeGuess}es, and the client judges them together.
 */
public final class UnmarkedTexts {
    private static final long SURELY_TEXT = 0;

    private final List<String> names;
    private final boolean isSigned;
    private final List<Integer> watched;
    private final long[] guesses;

    UnmarkedTexts(List<String> names, HeaderQuotes header, IntPredicate isText) {
        this.names = names;
        isSigned = header.isSigned();
        watched = IntStream.range(0, names.size())
                .filter(column -> isText.test(column) && !header.marks(column))
                .boxed()
                .toList();
        guesses = new long[names.size()];
        watched.forEach(column -> guesses[column] = TypeGuess.ALL);
    }

    /** Why a file must be refused, if it must. Its guesses are those that all of its pieces have. */
    public static Optional<String> refusal(Map<String, Long> guesses) {
        DateOrder order = TypeGuess.dateOrder(guesses.values());
        return new TreeMap<>(Maps.transformValues(guesses, guess -> TypeGuess.bestType(guess, order)))
                .entrySet().stream()
                        .filter(column -> !column.getValue().equals("varchar"))
                        .findFirst()
                        .map(
                                column -> "CSV cannot show that the column " + column.getKey()
                                        + " holds texts, which could be read back as " + column.getValue()
                                        + "; unload to JSON Lines or Parquet, or for another program use weft sql --format csv");
    }

    void add(int column, String text) {
        if (guesses[column] != SURELY_TEXT && !text.isBlank()) {
            boolean staysText = !TextMarks.mayBeValue(text) || (isSigned && !CsvFields.needsQuotes(text));
            guesses[column] = staysText ? SURELY_TEXT : TypeGuess.narrow(guesses[column], Slices.utf8Slice(text));
        }
    }

    Map<String, Long> guesses() {
        return watched.stream().collect(toMap(names::get, column -> guesses[column]));
    }
}
