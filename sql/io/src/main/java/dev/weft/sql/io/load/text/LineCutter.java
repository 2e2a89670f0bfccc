package dev.weft.sql.io.load.text;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Optional;

/** Cuts text in which every line is a record. */
public final class LineCutter implements RecordCutter {
    private final String file;
    private final InputStream input;
    private final byte[] buffer;
    private int filled;
    private long line = 1;

    /** @param pieceBytes also the size of the longest line */
    public LineCutter(String file, InputStream input, int pieceBytes) {
        this.file = file;
        this.input = input;
        buffer = new byte[pieceBytes];
    }

    @Override
    public Optional<Cut> next() throws IOException {
        filled += input.readNBytes(buffer, filled, buffer.length - filled);
        long firstLine = line;
        int end = endOfWholeLines();
        if (filled < buffer.length) {
            end = filled;
        } else if (end == 0) {
            throw new TextException(
                    file + ", line " + line, "the line is longer than " + (buffer.length >> 20) + " MB");
        }
        for (int at = 0; at < end; at++) {
            line += buffer[at] == '\n' ? 1 : 0;
        }
        var cut = new Cut(firstLine, Arrays.copyOf(buffer, end));
        filled -= end;
        System.arraycopy(buffer, end, buffer, 0, filled);
        return end == 0 ? Optional.empty() : Optional.of(cut);
    }

    /** If it can, it cuts before a line that begins an object, so that a reader sees what follows each of its lines. */
    private int endOfWholeLines() {
        int last = 0;
        for (int at = filled - 1; at >= 0; at--) {
            if (buffer[at] == '\n') {
                if (at + 1 < filled && buffer[at + 1] == '{') {
                    return at + 1;
                }
                last = Math.max(last, at + 1);
            }
        }
        return last;
    }
}
