package dev.weft.server.load;

import com.google.common.collect.Maps;
import dev.weft.sql.io.load.text.ColumnGuess;
import dev.weft.sql.io.load.text.CsvCutter;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.TextMarks;
import dev.weft.sql.io.load.text.TypeGuess;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the columns that a file marks as text, in the ways that an unload does and that other programs' quotes hardly do. */
final class MarkedTexts {
    private record Column(String name, boolean isPlainName, boolean isQuotedName, ColumnGuess guess) {
        boolean hasMarkedName() {
            return isPlainName && isQuotedName;
        }

        boolean hasBareValues() {
            return guess.marks().hasBare()
                    && !TypeGuess.bestType(guess.types(), DateOrder.UNKNOWN).equals("varchar");
        }
    }

    private MarkedTexts() {}

    static Set<String> inJson(Map<String, ColumnGuess> guesses) {
        return Maps.filterValues(guesses, guess -> guess.marks().marked().isPresent())
                .keySet();
    }

    /** @param guesses in the order of the header */
    static Set<String> inCsv(CsvCutter file, CsvDialect dialect, SequencedMap<String, ColumnGuess> guesses) {
        List<Column> columns = new ArrayList<>();
        guesses.forEach((name, guess) -> columns.add(new Column(
                name,
                TextMarks.isPlainName(file.header().get(columns.size())),
                file.hasQuotedName(columns.size()),
                guess)));
        boolean marksNames = columns.stream().anyMatch(Column::hasMarkedName);
        if (dialect.delimiter() != ','
                || (marksNames && columns.stream().allMatch(Column::isQuotedName))
                || guesses.values().stream().anyMatch(guess -> guess.marks().hasHabit())) {
            return Set.of();
        }
        // Beside a plain name over other values, an unload marks the plain name of each text.
        boolean namesDecide =
                marksNames || columns.stream().anyMatch(column -> column.isPlainName() && column.hasBareValues());
        return columns.stream()
                .filter(column -> !column.guess().marks().hasBare())
                .filter(column -> column.isPlainName() || column.isQuotedName())
                .filter(column -> namesDecide && column.isPlainName()
                        ? column.isQuotedName()
                        : column.guess().marks().marked().isPresent())
                .map(Column::name)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
