package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.Arrays;

/**
 * Finds the records in a buffer. The client cuts files with it and the workers read the pieces with it, so the two
 * cannot disagree about a line break inside quotes.
 */
public final class CsvRecords {
    private static final int FIELDS_MAX = 100_000;

    private final String file;
    private final byte[] bytes;
    private final int length;
    private final boolean endsFile;
    private final byte delimiter;
    private final Slice nullText;

    private int position;
    private long nextLine;
    private long line;
    private int fields;
    private int[] starts = new int[16];
    private int[] ends = new int[16];
    private int lineBreaks;
    private int recordStart;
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
        this.nullText = Slices.utf8Slice(dialect.nullText());
    }

    public boolean next() {
        if (position == length) {
            return false;
        }
        line = nextLine;
        fields = 0;
        lineBreaks = 0;
        recordStart = position;
        flaw = null;
        endsInDoubt = false;
        for (int start = position; ; ) {
            int end = start < length && bytes[start] == '"' ? endOfQuoted(start) : endOfPlain(start);
            if (end == length && !endsFile) {
                return false;
            }
            boolean last = end == length || bytes[end] == '\n';
            addField(start, last && end > start && bytes[end - 1] == '\r' ? end - 1 : end);
            if (last) {
                position = Math.min(length, end + 1);
                nextLine += lineBreaks + 1;
                return true;
            }
            start = end + 1;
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

    /**
     * Refuses the current record if it has a misplaced quote or line end. Such a record is still found as a whole, so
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
    void checkEndIsCertain() {
        if (endsInDoubt) {
            throw new TextException(
                    file + ", line " + line,
                    "a quote seems to be left open, since the record runs on to line " + (line + lineBreaks)
                            + ", where text follows the closing quote; mend it, as such a record cannot be set aside");
        }
    }

    long line() {
        return line;
    }

    /** The whole record, without the line feed that ends it. */
    Slice text() {
        return Slices.wrappedBuffer(bytes, recordStart, position - recordStart - (bytes[position - 1] == '\n' ? 1 : 0));
    }

    boolean isBlank() {
        return fields == 1 && starts[0] == ends[0];
    }

    /** A field of the current record without its quotes, or null for NULL. */
    public Slice field(int index) {
        int start = starts[index];
        int size = ends[index] - start;
        if (size == 0) {
            return null;
        }
        if (bytes[start] != '"') {
            Slice text = Slices.wrappedBuffer(bytes, start, size);
            return text.equals(nullText) ? null : text;
        }
        Slice inside = Slices.wrappedBuffer(bytes, start + 1, size - 2);
        return inside.indexOfByte('"') < 0 ? inside : undouble(inside);
    }

    TextException fault(String column, String problem) {
        return new TextException(file, line, column, problem);
    }

    private void noteFlaw(String problem) {
        if (flaw == null) {
            flaw = fault(String.valueOf(fields + 1), problem);
        }
    }

    private int endOfPlain(int start) {
        int at = start;
        while (at < length && bytes[at] != delimiter && bytes[at] != '\n') {
            if (bytes[at] == '\r' && at + 1 < length && bytes[at + 1] != '\n') {
                noteFlaw("a carriage return outside quotes has no line feed after it");
            }
            at++;
        }
        return at;
    }

    private int endOfQuoted(int start) {
        for (int at = start + 1; at < length; at++) {
            if (bytes[at] == '\n') {
                lineBreaks++;
            } else if (bytes[at] == '"') {
                if (at + 1 == length || bytes[at + 1] != '"') {
                    return checkNothingFollows(at + 1);
                }
                at++;
            }
        }
        if (endsFile) {
            // Such a record swallows the rest of the file. The client refuses it, so it is never set aside.
            position = length;
            throw fault(String.valueOf(fields + 1), "the quote is never closed");
        }
        return length;
    }

    private int checkNothingFollows(int afterQuote) {
        int end = endOfPlain(afterQuote);
        boolean lineEnd = end == afterQuote + 1 && bytes[afterQuote] == '\r' && (end == length || bytes[end] == '\n');
        if (end != afterQuote && !lineEnd) {
            noteFlaw("text follows the closing quote");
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

    private static Slice undouble(Slice quoted) {
        var plain = new byte[quoted.length()];
        int size = 0;
        for (int at = 0; at < quoted.length(); at++) {
            plain[size++] = quoted.getByte(at);
            if (quoted.getByte(at) == '"') {
                at++;
            }
        }
        return Slices.wrappedBuffer(plain, 0, size);
    }
}
