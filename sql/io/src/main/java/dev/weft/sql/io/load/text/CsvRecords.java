package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.Arrays;

/**
 * Finds the records in a buffer. The client cuts files with it and the workers read the pieces with it, so the two
 * cannot disagree about a line break inside quotes.
 */
public final class CsvRecords {
    static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private static final int FIELDS_MAX = 100_000;
    private static final String OTHER_QUOTES =
            "; if the file quotes in another way, add --quotes none or --quotes backslash";

    private final String file;
    private final byte[] bytes;
    private final int length;
    private final boolean endsFile;
    private final byte delimiter;
    private final CsvDialect dialect;
    private final byte escape;

    private int position;
    private long nextLine;
    private long line;
    private int fields;
    private int[] starts = new int[16];
    private int[] ends = new int[16];
    private int lineBreaks;
    private int recordStart;
    private int recordEnd;
    private TextException flaw;
    private boolean endsInDoubt;

    /** @param endsFile if not, a record that reaches the end of the buffer without a line break is left unread */
    public CsvRecords(String file, long firstLine, byte[] bytes, int length, boolean endsFile, CsvDialect dialect) {
        this.file = file;
        this.nextLine = firstLine;
        this.bytes = bytes;
        this.length = length;
        this.endsFile = endsFile;
        this.delimiter = (byte) dialect.delimiter();
        this.dialect = dialect;
        escape = (byte) (dialect.quotes() == CsvDialect.Quotes.BACKSLASH ? '\\' : '"');
    }

    public boolean next() {
        if (position == length) {
            return false;
        }
        line = nextLine;
        fields = 0;
        lineBreaks = 0;
        recordStart = afterMarks(position);
        flaw = null;
        endsInDoubt = false;
        for (int start = recordStart; ; ) {
            int end = isQuote(start) ? endOfQuoted(start) : endOfPlain(start);
            // A line feed may yet follow a carriage return.
            if (!endsFile && (end == length || end >= length - 2 && bytes[end] == '\r' && bytes[length - 1] == '\r')) {
                return false;
            }
            addField(start, end);
            if (end == length || bytes[end] != delimiter) {
                recordEnd = end;
                position = Math.min(length, end + lengthOfLineEnd(end));
                nextLine += lineBreaks + 1;
                return true;
            }
            start = end + 1;
            while (dialect.padded() && start < length && bytes[start] == ' ') {
                start++;
            }
        }
    }

    /** The offset of the first byte after the records read so far. */
    public int position() {
        return position;
    }

    /** The number of the line that starts at {@link #position}. */
    public long nextLine() {
        return nextLine;
    }

    public int fields() {
        return fields;
    }

    boolean isWellFormed() {
        return flaw == null;
    }

    /**
     * Refuses the current record if it has a misplaced quote. Such a record is still found as a whole, so
     * that it can be set aside.
     */
    void checkIsWellFormed() {
        if (flaw != null) {
            throw flaw;
        }
    }

    /**
     * Refuses the whole file if a quote of the current record was closed, lines later, by one that more likely opens a field. The lines
     * between may be good rows, and those that follow may be the inside of that field.
     */
    void checkEndIsCertain(int width) {
        if (endsInDoubt) {
            throw new TextException(
                    place(),
                    "a quote seems to be left open, since the record runs on to line " + (line + lineBreaks)
                            + ", where text follows the closing quote; mend it, as such a record cannot be set aside"
                            + OTHER_QUOTES);
        }
        if (fields == width && joinsRows()) {
            throw new TextException(
                    place(),
                    "a quote in '%s' joins the lines up to %d into one row, though each looks like a row of its own; add --quotes none if they are, or --quotes doubled if not"
                            .formatted(
                                    Sighting.shortened(text())
                                            .lines()
                                            .findFirst()
                                            .orElse(""),
                                    line + lineBreaks));
        }
    }

    /** Whether the current record would be refused, because its lines seem to be rows that stray quotes have joined. */
    public boolean joinsRows() {
        return lineBreaks > 0
                && dialect.quotes() == CsvDialect.Quotes.UNKNOWN
                && StrayQuotes.joinRows(text().toStringUtf8(), fields, dialect.delimiter());
    }

    long line() {
        return line;
    }

    boolean spansLines() {
        return lineBreaks > 0;
    }

    String file() {
        return file;
    }

    String place() {
        return file + ", line " + line;
    }

    Sighting sighting(Slice value) {
        return Sighting.of(file, line, value);
    }

    /** The whole record, without its line end. */
    Slice text() {
        return Slices.wrappedBuffer(bytes, recordStart, recordEnd - recordStart);
    }

    /** Whether the record is an empty line, or one of spaces. */
    boolean isBlank() {
        return fields == 1 && ValueSyntax.trim(text()).length() == 0;
    }

    boolean hasOnlyEmptyFields() {
        return recordEnd - recordStart == fields - 1;
    }

    boolean isQuoted(int index) {
        return ends[index] > starts[index] && isQuote(starts[index]);
    }

    /** A field of the current record without its quotes, or null if it has neither text nor quotes. */
    public Slice field(int index) {
        int start = starts[index];
        int size = ends[index] - start;
        if (size == 0) {
            return null;
        }
        if (!isQuote(start)) {
            return Slices.wrappedBuffer(bytes, start, size);
        }
        Slice inside = Slices.wrappedBuffer(bytes, start + 1, size - 2);
        return inside.indexOfByte(escape) < 0 ? inside : unescaped(start + 1, start + size - 1);
    }

    TextException fault(String column, String problem) {
        return new TextException(file, line, column, problem);
    }

    private void noteFlaw(String problem) {
        if (flaw == null) {
            flaw = fault(String.valueOf(fields + 1), problem);
        }
    }

    /** Files that were joined end to end each bring their byte order mark, which is no part of a value. */
    private int afterMarks(int start) {
        int size = BYTE_ORDER_MARK.length;
        int at = start;
        while (at + size <= length && Arrays.equals(bytes, at, at + size, BYTE_ORDER_MARK, 0, size)) {
            at += size;
        }
        return at;
    }

    private boolean isQuote(int at) {
        return at < length && bytes[at] == '"' && dialect.quotes() != CsvDialect.Quotes.NONE;
    }

    /** Python on Windows may end its lines with two carriage returns and a line feed. */
    private int lengthOfLineEnd(int at) {
        return isReturnAndFeed(at) ? 2 : isReturnAndFeed(at + 1) && bytes[at] == '\r' ? 3 : 1;
    }

    private boolean isReturnAndFeed(int at) {
        return at + 1 < length && bytes[at] == '\r' && bytes[at + 1] == '\n';
    }

    /** Whether the byte, inside quotes, only makes text of the next one. */
    private boolean isEscape(int at) {
        return bytes[at] == escape && at + 1 < length && (bytes[at + 1] == '"' || bytes[at + 1] == escape);
    }

    private int endOfPlain(int start) {
        int at = start;
        while (at < length && bytes[at] != delimiter && bytes[at] != '\n' && bytes[at] != '\r') {
            at++;
        }
        return at;
    }

    private int endOfQuoted(int start) {
        for (int at = start + 1; at < length; at++) {
            if (bytes[at] == '\n' || bytes[at] == '\r' && !isReturnAndFeed(at)) {
                lineBreaks++;
            } else if (isEscape(at)) {
                at++;
            } else if (bytes[at] == '"') {
                return checkNothingFollows(at + 1);
            }
        }
        if (endsFile) {
            // Such a record swallows the rest of the file. The client refuses it, so it is never set aside.
            position = length;
            throw fault(String.valueOf(fields + 1), "the quote is never closed" + OTHER_QUOTES);
        }
        return length;
    }

    private int checkNothingFollows(int afterQuote) {
        int end = endOfPlain(afterQuote);
        if (end != afterQuote) {
            noteFlaw("text follows the closing quote" + OTHER_QUOTES);
            endsInDoubt |= lineBreaks > 0;
        }
        return end;
    }

    private void addField(int start, int end) {
        if (fields == FIELDS_MAX) {
            noteFlaw("too many fields");
            return;
        }
        if (fields == starts.length) {
            starts = Arrays.copyOf(starts, fields * 2);
            ends = Arrays.copyOf(ends, fields * 2);
        }
        starts[fields] = start;
        ends[fields++] = end;
    }

    private Slice unescaped(int start, int end) {
        var plain = new byte[end - start];
        int size = 0;
        for (int at = start; at < end; at++) {
            at += isEscape(at) ? 1 : 0;
            plain[size++] = bytes[at];
        }
        return Slices.wrappedBuffer(plain, 0, size);
    }
}
