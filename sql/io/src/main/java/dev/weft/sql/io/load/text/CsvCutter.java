package dev.weft.sql.io.load.text;

import static dev.weft.sql.io.load.text.CsvRecords.BYTE_ORDER_MARK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.airlift.slice.Slice;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;

/** Cuts a stream into its header and pieces of whole records, holding one piece at a time. */
public final class CsvCutter implements RecordCutter {
    private static final int PREAMBLE_BYTES_MAX = 1 << 12;

    private final String file;
    private final InputStream input;
    private final CsvDialect dialect;
    private final byte[] buffer;
    private final List<String> header = new ArrayList<>();
    private Consumer<CsvRecords> observer = _ -> {};
    private final BitSet quotedNames = new BitSet();

    /** Empty for a file without a header. */
    private final Optional<HeaderNames> names;

    private int filled;
    private long line = 1;

    /** @param pieceBytes the size of a piece, and so of the largest record */
    public CsvCutter(String file, InputStream input, CsvDialect dialect, int pieceBytes) throws IOException {
        this(file, input, dialect, pieceBytes, List.of());
    }

    /** @param columns the names for a file that has no header, or none if it has one */
    public CsvCutter(String file, InputStream input, CsvDialect dialect, int pieceBytes, List<String> columns)
            throws IOException {
        this.file = file;
        this.input = input;
        this.dialect = dialect;
        buffer = new byte[pieceBytes];
        filled = input.readNBytes(buffer, 0, BYTE_ORDER_MARK.length);
        if (Arrays.equals(buffer, 0, filled, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
            filled = 0;
        }
        header.addAll(columns);
        skipPreamble(columns.isEmpty());
        if (columns.isEmpty()) {
            readHeader();
        }
        names = columns.isEmpty() ? Optional.of(new HeaderNames(header)) : Optional.empty();
    }

    /** Passes over Excel's line that names the delimiter, and over blank lines before a header. */
    private void skipPreamble(boolean hasHeader) throws IOException {
        filled += input.readNBytes(buffer, filled, buffer.length - filled);
        Matcher preamble = (hasHeader ? CsvSniffer.BEFORE_HEADER : CsvSniffer.BEFORE_ROWS)
                .matcher(new String(buffer, 0, Math.min(filled, PREAMBLE_BYTES_MAX), ISO_8859_1));
        if (preamble.lookingAt()) {
            line += preamble.group().lines().count();
            filled -= preamble.end();
            System.arraycopy(buffer, preamble.end(), buffer, 0, filled);
        }
    }

    private void readHeader() throws IOException {
        CsvRecords records = fillAndFindFirst();
        if (records == null) {
            throw new TextException(file, 1, "1", "the file is empty, but its first line must name the columns");
        }
        records.checkIsWellFormed();
        for (int field = 0; field < records.fields(); field++) {
            Slice name = records.field(field);
            if (name != null && !ValueSyntax.isText(name)) {
                throw records.fault(String.valueOf(field + 1), TextReader.NOT_TEXT);
            }
            quotedNames.set(field, records.isQuoted(field));
            header.add(name == null ? "" : name.toStringUtf8());
        }
        consume(records);
    }

    public List<String> header() {
        return List.copyOf(header);
    }

    public boolean hasQuotedName(int column) {
        return quotedNames.get(column);
    }

    /** Shows each record that is cut from now on to an observer. */
    public void showTo(Consumer<CsvRecords> observer) {
        this.observer = observer;
    }

    @Override
    public Optional<Cut> next() throws IOException {
        CsvRecords records = fillAndFindFirst();
        if (records == null) {
            return Optional.empty();
        }
        do {
            records.checkEndIsCertain(header.size());
            checkKeepsOrder(records);
            observer.accept(records);
        } while (records.next());
        var cut = new Cut(line, Arrays.copyOf(buffer, records.position()));
        consume(records);
        return Optional.of(cut);
    }

    /** Such a record cannot be set aside like other bad ones, since the rows below it would go to the wrong columns. */
    private void checkKeepsOrder(CsvRecords record) {
        if (names.isPresent()
                && record.fields() == header.size()
                && record.isWellFormed()
                && names.get().repeatIn(record::field) == HeaderNames.Repeat.OTHER_ORDER) {
            throw record.fault(
                    "1",
                    "the header is repeated in another order; give the files one by one instead of joining them,"
                            + " or if this is a row, leave out the first line and give --columns");
        }
    }

    /** Fills the buffer and reads its first record. Returns null at the end of the file. */
    private CsvRecords fillAndFindFirst() throws IOException {
        filled += input.readNBytes(buffer, filled, buffer.length - filled);
        if (filled == 0) {
            return null;
        }
        var records = new CsvRecords(file, line, buffer, filled, filled < buffer.length, dialect);
        if (!records.next()) {
            records.checkIsWellFormed();
            throw records.fault(
                    String.valueOf(records.fields() + 1),
                    "the record is longer than " + (buffer.length >> 20) + " MB; is a quote left open?");
        }
        return records;
    }

    private void consume(CsvRecords records) {
        filled -= records.position();
        System.arraycopy(buffer, records.position(), buffer, 0, filled);
        line = records.nextLine();
    }
}
