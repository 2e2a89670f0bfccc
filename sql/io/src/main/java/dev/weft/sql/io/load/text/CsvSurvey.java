package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** What a load learns from the records of its CSV files while it cuts them, and so without a pass of its own. */
public final class CsvSurvey {
    private static final int LABEL_BYTES_MAX = 20;
    private static final int LABEL_COLUMNS = 3;
    private static final Pattern TOTAL =
            Pattern.compile("(?i)\\s*(?:(?:grand |sub-?)?totals?|sum|summe|gesamt|totale|totaal):?\\s*");

    /** @param why completes a sentence that begins with the value */
    public record Doubt(Sighting value, String why) {}

    private final int width;
    private final NumberDoubts numbers;
    private final BitSet filled = new BitSet();
    private long emptyRows;
    private String firstEmptyRow = "";
    private Optional<Sighting> total = Optional.empty();

    public CsvSurvey(int width, CsvDialect dialect, Conventions conventions) {
        this.width = width;
        numbers = new NumberDoubts(width, dialect.delimiter(), conventions);
    }

    public void add(CsvRecords record) {
        if (record.fields() != width || !record.isWellFormed()) {
            return;
        }
        numbers.add(record);
        for (int column = filled.nextClearBit(0); column < width; column = filled.nextClearBit(column + 1)) {
            filled.set(column, record.field(column) != null);
        }
        if (width > 1 && record.hasOnlyEmptyFields() && emptyRows++ == 0) {
            firstEmptyRow = record.place();
        }
        for (int column = 0; column < Math.min(LABEL_COLUMNS, width - 1) && total.isEmpty(); column++) {
            Slice label = record.field(column);
            if (label != null) {
                total = isTotal(label) ? Optional.of(record.sighting(label)) : total;
                break;
            }
        }
    }

    private static boolean isTotal(Slice label) {
        return label.length() > 0
                && label.length() <= LABEL_BYTES_MAX
                && "GSTgst ".indexOf(label.getByte(0)) >= 0
                && TOTAL.matcher(label.toStringUtf8()).matches();
    }

    public boolean isEmpty(int column) {
        return !filled.get(column);
    }

    /**
     * Why the column should not be read as numbers, though it could be.
     *
     * @param isDeclared whether a table says that it holds numbers
     */
    public Optional<Doubt> doubt(int column, boolean isDeclared) {
        return numbers.about(column, isDeclared);
    }

    /** Points out the rows that a spreadsheet may have left, and that may as well be data. */
    public List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (emptyRows > 0) {
            notes.add(String.format(
                    Locale.ROOT,
                    "%,d rows of bare delimiters were loaded as rows of NULL, the first from %s.",
                    emptyRows,
                    firstEmptyRow));
        }
        total.ifPresent(
                label -> notes.add("The row " + label + " was loaded as data. If it sums up other rows, delete it."));
        return notes;
    }
}
