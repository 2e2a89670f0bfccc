package dev.weft.sql.io.load.csv;

import com.google.common.base.Ascii;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.type.Type;
import java.util.Arrays;
import java.util.List;

/** Reads the records of one piece as rows. Every fault is a {@link CsvException}. */
public final class CsvReader {
    static final String NOT_TEXT = "the text is not valid UTF-8";

    private static final int QUOTED_CHARACTERS_MAX = 60;

    private final CsvRecords records;
    private final List<String> names;

    public CsvReader(CsvRecords records, List<String> names) {
        this.records = records;
        this.names = names;
    }

    /** The next page of rows, or null when no rows are left. */
    public Page nextPage(List<Type> types) {
        List<FieldParser> parsers = types.stream().map(FieldParser::of).toList();
        var page = new PageBuilder(types);
        while (!page.isFull() && nextRow()) {
            for (int column = 0; column < names.size(); column++) {
                Slice text = records.field(column);
                try {
                    if (text == null) {
                        page.getBlockBuilder(column).appendNull();
                    } else {
                        parsers.get(column).parse(text, page.getBlockBuilder(column));
                    }
                } catch (RuntimeException _) {
                    if (!ValueSyntax.isText(text)) {
                        throw fault(column, NOT_TEXT);
                    }
                    String shown = Ascii.truncate(text.toStringUtf8(), QUOTED_CHARACTERS_MAX, "...");
                    throw fault(
                            column,
                            "'" + shown + "' is not a valid "
                                    + types.get(column).getDisplayName());
                }
            }
            page.declarePosition();
        }
        return page.isEmpty() ? null : page.build();
    }

    /** Reads all rows, and returns each column's set of {@link TypeGuess}es. */
    public long[] guessTypes() {
        var guesses = new long[names.size()];
        Arrays.fill(guesses, TypeGuess.ALL);
        while (nextRow()) {
            for (int column = 0; column < guesses.length; column++) {
                Slice text = records.field(column);
                if (text != null) {
                    guesses[column] = TypeGuess.narrow(guesses[column], text);
                }
            }
        }
        return guesses;
    }

    /** Moves to the next row. It skips blank lines, except in a file of one column, where they are NULLs. */
    private boolean nextRow() {
        while (records.next()) {
            if (records.fields() == names.size()) {
                if (repeatsHeader()) {
                    throw fault(0, "the header is repeated; give the files one by one instead of joining them");
                }
                return true;
            }
            if (!records.isBlank()) {
                throw fault(
                        Math.min(records.fields(), names.size()),
                        "the header has " + names.size() + " fields, but this record has " + records.fields());
            }
        }
        return false;
    }

    /**
     * Whether this record is the header again. Files that were joined end to end repeat it, perhaps after a byte order
     * mark.
     */
    private boolean repeatsHeader() {
        for (int column = names.size() - 1; column >= 0; column--) {
            Slice text = records.field(column);
            String name = names.get(column);
            if (text == null
                    || text.length() < name.length()
                    || !text.toStringUtf8().replace("\uFEFF", "").strip().equalsIgnoreCase(name)) {
                return false;
            }
        }
        return names.size() > 1;
    }

    private CsvException fault(int column, String problem) {
        return records.fault((column + 1) + (column < names.size() ? " (" + names.get(column) + ")" : ""), problem);
    }
}
