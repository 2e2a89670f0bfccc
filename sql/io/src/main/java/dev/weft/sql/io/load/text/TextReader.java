package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarbinaryType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntFunction;

/** Turns the rows of one piece into values. Every fault is a {@link TextException}. */
public final class TextReader {
    private static final String MAY_BE_SPAN =
            "may be a span of hours; if it ends in an offset, write the time with its seconds";
    static final String NOT_TEXT = "the text is not valid UTF-8; name the file's encoding with --encoding";

    /** A record that cannot be loaded. The problem names its file and line. */
    public record BadRow(long line, String problem, Slice record) {}

    private record Column(Type type, FieldParser parser, boolean holdsText) {}

    private record Columns(List<Type> types, List<Column> all, boolean areNested) {}

    private final TextRows rows;
    private final Conventions conventions;
    private final boolean skipsBadRows;
    private final Set<String> required;
    private Columns prepared = new Columns(List.of(), List.of(), false);
    private long checkedLine = -1;
    private boolean checkedRowIsGood;

    public TextReader(TextRows rows, Conventions conventions, boolean skipsBadRows) {
        this(rows, conventions, skipsBadRows, Set.of());
    }

    /** @param required the columns that cannot be NULL */
    public TextReader(TextRows rows, Conventions conventions, boolean skipsBadRows, Set<String> required) {
        this.required = required;
        this.rows = rows;
        this.conventions = conventions;
        this.skipsBadRows = skipsBadRows;
    }

    /** The next page of rows, or null when no rows are left. */
    public Page nextPage(List<Type> types) {
        Columns columns = columns(types);
        var page = new PageBuilder(types);
        while (!page.isFull() && nextRow()) {
            // If bad rows are skipped, each row is checked first, because a page cannot take back half a row.
            if (!skipsBadRows || problem(columns).isEmpty()) {
                write(columns, page::getBlockBuilder);
                page.declarePosition();
            }
        }
        return page.isEmpty() ? null : page.build();
    }

    /** The next record that {@link #nextPage} would skip. */
    public Optional<BadRow> nextBadRow(List<Type> types) {
        Columns columns = columns(types);
        Optional<TextException> problem = Optional.empty();
        try {
            while (problem.isEmpty() && rows.next()) {
                problem = problem(columns);
            }
        } catch (TextException e) {
            problem = Optional.of(e);
        }
        return problem.map(e -> new BadRow(rows.line(), e.getMessage(), rows.record()));
    }

    /** Reads all rows, and returns what they say about each column's type. */
    public SequencedMap<String, ColumnGuess> guessTypes() {
        List<ColumnGuess.Builder> guesses = new ArrayList<>();
        while (nextRow()) {
            for (int column = 0; column < rows.names().size(); column++) {
                if (column == guesses.size()) {
                    guesses.add(new ColumnGuess.Builder(rows.file(), conventions));
                }
                guesses.get(column).add(rows, column);
            }
        }
        SequencedMap<String, ColumnGuess> byName = new LinkedHashMap<>();
        for (int column = 0; column < guesses.size(); column++) {
            byName.put(rows.names().get(column), guesses.get(column).build());
        }
        return byName;
    }

    /** Reads all rows, and returns how they spell the values that are to get these types. */
    public List<Spellings> spellings(List<Type> types) {
        var survey = new SpellingSurvey(rows, types, conventions, () -> !skipsBadRows || isGoodRow(types));
        while (nextRow()) {
            survey.addCurrentRow();
        }
        return survey.found();
    }

    private boolean isGoodRow(List<Type> types) {
        if (checkedLine != rows.line()) {
            checkedLine = rows.line();
            checkedRowIsGood = problem(columns(types)).isEmpty();
        }
        return checkedRowIsGood;
    }

    private Columns columns(List<Type> types) {
        if (!prepared.types().equals(types)) {
            prepared = new Columns(
                    types,
                    types.stream()
                            .map(type ->
                                    new Column(type, FieldParser.of(type, conventions), FieldParser.holdsText(type)))
                            .toList(),
                    types.stream().anyMatch(FieldParser::isNested));
        }
        return prepared;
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

    private Optional<TextException> problem(Columns columns) {
        try {
            write(columns, column -> columns.all().get(column).type().createBlockBuilder(null, 1));
            return Optional.empty();
        } catch (TextException e) {
            return Optional.of(e);
        }
    }

    private void write(Columns columns, IntFunction<BlockBuilder> output) {
        if (columns.areNested()) {
            NestedParsers.inOneRecord(() -> writeFields(columns.all(), output));
        } else {
            writeFields(columns.all(), output);
        }
    }

    private void writeFields(List<Column> columns, IntFunction<BlockBuilder> output) {
        for (int column = 0; column < columns.size(); column++) {
            Slice text = rows.field(column);
            Column target = columns.get(column);
            Type type = target.type();
            if (text == null || meansNull(text, target.holdsText(), rows.form(column))) {
                if (!required.isEmpty() && required.contains(rows.names().get(column))) {
                    throw rows.fault(column, "there is no value, but the table's column is NOT NULL");
                }
                output.apply(column).appendNull();
                continue;
            }
            try {
                target.parser().parse(text, rows.form(column), output.apply(column));
            } catch (Misreading e) {
                throw rows.fault(column, e.getMessage());
            } catch (RuntimeException _) {
                throw rows.fault(column, describe(text, type, conventions.order()) + advice(text, type));
            }
        }
    }

    /** Quotes make text of what would mean NULL, and spaces are text, but only in a column that can hold text. */
    private boolean meansNull(Slice text, boolean holdsText, TextRows.Form form) {
        if (form == TextRows.Form.FOLDER) {
            return false;
        }
        return conventions.isNull(text)
                ? form == TextRows.Form.BARE || !holdsText
                : !holdsText
                        && (text.length() == 0
                                || text.getByte(0) == ' '
                                        && ValueSyntax.trim(text).length() == 0);
    }

    private String advice(Slice text, Type type) {
        if (type instanceof VarbinaryType
                && conventions.binary() == BinaryText.UNKNOWN
                && !Conventions.mayMeanNull(text)) {
            return "; if it is Base64, add --binary base64";
        }
        return Conventions.mayMeanNull(text)
                ? "; if it means NULL, add "
                        + Sighting.of(rows.file(), rows.line(), text).asNull()
                : FieldParser.isNumber(type) ? adviceOnMark(text.toStringUtf8()).orElse("") : "";
    }

    /** Names the option that reads a number with a comma or with groups, if the text is one. */
    public static Optional<String> adviceOnMark(String value) {
        String text = value.strip();
        boolean comma =
                DecimalMark.COMMA.spells(text) && !DecimalMark.COMMA.plain(text).equals(text);
        boolean point =
                DecimalMark.POINT.spells(text) && !DecimalMark.POINT.plain(text).equals(text);
        return comma || point
                ? Optional.of("; if it is a number, add --decimal-mark "
                        + (comma && point ? "comma or point" : comma ? "comma" : "point"))
                : Optional.empty();
    }

    /** Says why a value that looks like a time with an offset is not taken for one, if it is such a value. */
    public static Optional<String> doubtOfSpan(String value) {
        String text = value.strip();
        return Optional.of(MAY_BE_SPAN).filter(_ -> TimeSpellings.mayBeSpan(text) && TimeSpellings.mayBeTime(text));
    }

    /** Says why a text is no value of a type. */
    public static String describe(Slice text, Type type, DateOrder order) {
        if (!ValueSyntax.isText(text)) {
            return NOT_TEXT;
        }
        String value = text.toStringUtf8();
        if (type instanceof TimestampWithTimeZoneType && TimeSpellings.mayBeSpan(value.strip())) {
            return "'" + Sighting.shortened(text) + "' " + MAY_BE_SPAN;
        }
        boolean ambiguous = order == DateOrder.UNKNOWN && TimeSpellings.needsOrder(value.strip());
        return "'" + Sighting.shortened(text) + "' is not a valid " + type.getDisplayName()
                + (ambiguous ? "; say which part is the day with --date-order dmy or mdy" : "");
    }
}
