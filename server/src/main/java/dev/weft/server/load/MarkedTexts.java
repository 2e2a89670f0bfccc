package dev.weft.server.load;

import com.google.common.collect.Maps;
import dev.weft.sql.io.load.text.ColumnGuess;
import dev.weft.sql.io.load.text.CsvCutter;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.HeaderQuotes;
import dev.weft.sql.io.load.text.TextMarks;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** Finds the columns that a file marks as text, in the ways that an unload does and that other programs' quotes hardly do. */
final class MarkedTexts {
    private MarkedTexts() {}

    static Set<String> inJson(Map<String, ColumnGuess> guesses) {
        return Maps.filterValues(guesses, guess -> guess.marks().marked().isPresent())
                .keySet();
    }

    /** Whether the file has the header by which an unload signs it. */
    static boolean isUnloaded(CsvCutter file, CsvDialect dialect) {
        return dialect.delimiter() == ',' && new HeaderQuotes(file.header(), file::hasQuotedName).isSigned();
    }

    /** @param guesses in the order of the header */
    static Set<String> inCsv(CsvCutter file, CsvDialect dialect, SequencedMap<String, ColumnGuess> guesses) {
        var header = new HeaderQuotes(file.header(), file::hasQuotedName);
        if (!isUnloaded(file, dialect)
                || guesses.values().stream().anyMatch(guess -> guess.marks().hasHabit())) {
            return Set.of();
        }
        List<String> names = List.copyOf(guesses.keySet());
        Set<String> texts = new HashSet<>();
        for (int column = 0; column < names.size(); column++) {
            TextMarks marks =
                    guesses.getOrDefault(names.get(column), ColumnGuess.UNSEEN).marks();
            if (!marks.hasBare() && (header.marks(column) || marks.marked().isPresent())) {
                texts.add(names.get(column));
            }
        }
        return texts;
    }
}
