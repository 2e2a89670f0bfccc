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

    private final int width;
    private final HeaderNames names;
    private final boolean knowsQuotes;
    private final BitSet filled = new BitSet();
    private long joinedRows;
    private String firstJoinedRow = "";
    private long emptyRows;
    private String firstEmptyRow = "";
    private Optional<Sighting> total = Optional.empty();
    private Optional<Sighting> closingTotal = Optional.empty();
    private boolean isTotalQuoted;
    private Optional<String> onlyName = Optional.empty();

    public CsvSurvey(List<String> header, CsvDialect dialect) {
        width = header.size();
        names = new HeaderNames(header);
        knowsQuotes = dialect.quotes() != CsvDialect.Quotes.UNKNOWN;
    }

    public void add(CsvRecords record) {
        if (record.fields() != width || !record.isWellFormed()) {
            return;
        }
        if (record.spansLines() && !knowsQuotes && joinedRows++ == 0) {
            firstJoinedRow = record.place();
        }
        for (int column = filled.nextClearBit(0); column < width; column = filled.nextClearBit(column + 1)) {
            filled.set(column, record.field(column) != null);
        }
        if (width == 1 && onlyName.isEmpty() && names.repeatIn(record::field) == HeaderNames.Repeat.ONLY_NAME) {
            onlyName = Optional.of(record.place());
        }
        if (width > 1 && record.hasOnlyEmptyFields() && emptyRows++ == 0) {
            firstEmptyRow = record.place();
        }
        for (int column = 0; column < Math.min(LABEL_COLUMNS, width - 1); column++) {
            Slice label = record.field(column);
            if (label != null) {
                closingTotal = isTotal(label) ? Optional.of(record.sighting(label)) : Optional.empty();
                isTotalQuoted = record.isQuoted(column);
                total = total.or(() -> closingTotal);
                return;
            }
        }
        closingTotal = record.hasOnlyEmptyFields() ? closingTotal : Optional.empty();
    }

    /**
     * The label of a file's last row, if that is where a spreadsheet puts its sums. Call it at the end of each file. Where an unload
     * cannot sign the header, it marks such a label as data by quotes.
     */
    public Optional<Sighting> endFile(HeaderQuotes header) {
        Optional<Sighting> last = closingTotal.filter(_ -> !(isTotalQuoted && header.isUnsignedUnload()));
        closingTotal = Optional.empty();
        return last;
    }

    public static boolean isTotal(Slice label) {
        return label.length() > 0
                && label.length() <= LABEL_BYTES_MAX
                && "GSTgst ".indexOf(label.getByte(0)) >= 0
                && TOTAL.matcher(label.toStringUtf8()).matches();
    }

    public boolean isEmpty(int column) {
        return !filled.get(column);
    }

    /** Points out the rows that a spreadsheet may have left or stray quotes have joined, and that may as well be data. */
    public List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (joinedRows > 0) {
            notes.add(String.format(
                    Locale.ROOT,
                    "In %,d rows, quotes join several lines, first at %s. If each line is a row, remove what was loaded and load again with --quotes none.",
                    joinedRows,
                    firstJoinedRow));
        }
        if (emptyRows > 0) {
            notes.add(String.format(
                    Locale.ROOT,
                    "%,d rows of bare delimiters were loaded as rows of NULL, the first from %s.",
                    emptyRows,
                    firstEmptyRow));
        }
        onlyName.ifPresent(place -> notes.add("The row at " + place
                + " equals the header, and was loaded as data. If files were joined, delete such rows."));
        total.ifPresent(
                label -> notes.add("The row " + label + " was loaded as data. If it sums up other rows, delete it."));
        return notes;
    }
}
