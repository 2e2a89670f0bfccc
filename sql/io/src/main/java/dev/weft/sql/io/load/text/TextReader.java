package dev.weft.sql.io.load.text;

import com.google.common.base.Ascii;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.Type;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntFunction;

/** Turns the rows of one piece into values. Every fault is a {@link TextException}. */
public final class TextReader {
    static final String NOT_TEXT = "the text is not valid UTF-8; name the file's encoding with --encoding";

    private static final int QUOTED_CHARACTERS_MAX = 60;

    /** A record that cannot be loaded. The problem names its file and line. */
    public record BadRow(long line, String problem, Slice record) {}

    private final TextRows rows;
    private final DateOrder order;
    private final boolean skipsBadRows;

    public TextReader(TextRows rows, DateOrder order, boolean skipsBadRows) {
        this.rows = rows;
        this.order = order;
        this.skipsBadRows = skipsBadRows;
    }

    /** The next page of rows, or null when no rows are left. */
    public Page nextPage(List<Type> types) {
        List<FieldParser> parsers = parsers(types);
        var page = new PageBuilder(types);
        while (!page.isFull() && nextRow()) {
            // If bad rows are skipped, each row is checked first, because a page cannot take back half a row.
            if (!skipsBadRows || problem(types, parsers).isEmpty()) {
                write(types, parsers, page::getBlockBuilder);
                page.declarePosition();
            }
        }
        return page.isEmpty() ? null : page.build();
    }

    /** The next record that {@link #nextPage} would skip. */
    public Optional<BadRow> nextBadRow(List<Type> types) {
        List<FieldParser> parsers = parsers(types);
        Optional<TextException> problem = Optional.empty();
        try {
            while (problem.isEmpty() && rows.next()) {
                problem = problem(types, parsers);
            }
        } catch (TextException e) {
            problem = Optional.of(e);
        }
        return problem.map(e -> new BadRow(rows.line(), e.getMessage(), rows.record()));
    }

    /** Reads all rows, and returns each column's set of {@link TypeGuess}es. */
    public SequencedMap<String, Long> guessTypes() {
        var guesses = new long[0];
        while (nextRow()) {
            guesses = grown(guesses);
            for (int column = 0; column < guesses.length; column++) {
                Slice text = rows.field(column);
                if (text != null) {
                    guesses[column] = TypeGuess.narrow(guesses[column] & rows.possibleTypes(column), text);
                }
            }
        }
        SequencedMap<String, Long> byName = new LinkedHashMap<>();
        for (int column = 0; column < guesses.length; column++) {
            byName.put(rows.names().get(column), guesses[column]);
        }
        return byName;
    }

    private long[] grown(long[] guesses) {
        if (guesses.length == rows.names().size()) {
            return guesses;
        }
        long[] more = Arrays.copyOf(guesses, rows.names().size());
        Arrays.fill(more, guesses.length, more.length, TypeGuess.ALL);
        return more;
    }

    private List<FieldParser> parsers(List<Type> types) {
        return types.stream().map(type -> FieldParser.of(type, order)).toList();
    }

    private boolean nextRow() {
        while (true) {
            try {
                return rows.next();
            } catch (TextException e) {
                if (!skipsBadRows) {
                    throw e;
                }
            }
        }
    }

    private Optional<TextException> problem(List<Type> types, List<FieldParser> parsers) {
        try {
            write(types, parsers, column -> types.get(column).createBlockBuilder(null, 1));
            return Optional.empty();
        } catch (TextException e) {
            return Optional.of(e);
        }
    }

    private void write(List<Type> types, List<FieldParser> parsers, IntFunction<BlockBuilder> output) {
        NestedParsers.inOneRecord(() -> writeFields(types, parsers, output));
    }

    private void writeFields(List<Type> types, List<FieldParser> parsers, IntFunction<BlockBuilder> output) {
        for (int column = 0; column < types.size(); column++) {
            Slice text = rows.field(column);
            try {
                if (text == null) {
                    output.apply(column).appendNull();
                } else {
                    parsers.get(column).parse(text, output.apply(column));
                }
            } catch (NestedParsers.TooManyOmissions e) {
                throw rows.fault(column, e.getMessage());
            } catch (RuntimeException _) {
                throw rows.fault(column, describe(text, types.get(column), order));
            }
        }
    }

    /** Says why a text is no value of a type. */
    public static String describe(Slice text, Type type, DateOrder order) {
        if (!ValueSyntax.isText(text)) {
            return NOT_TEXT;
        }
        String value = text.toStringUtf8();
        boolean ambiguous = order == DateOrder.UNKNOWN && TimeSpellings.needsOrder(value.strip());
        return "'" + Ascii.truncate(value, QUOTED_CHARACTERS_MAX, "...") + "' is not a valid " + type.getDisplayName()
                + (ambiguous ? "; say which part is the day with --date-order dmy or mdy" : "");
    }
}
