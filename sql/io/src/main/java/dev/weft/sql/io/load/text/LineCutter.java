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
        int end = 0;
        for (int at = 0; at < filled; at++) {
            if (buffer[at] == '\n') {
                end = at + 1;
                line++;
            }
        }
        if (filled < buffer.length) {
            end = filled;
        } else if (end == 0) {
            throw new TextException(
                    file + ", line " + line, "the line is longer than " + (buffer.length >> 20) + " MB");
        }
        var cut = new Cut(firstLine, Arrays.copyOf(buffer, end));
        filled -= end;
        System.arraycopy(buffer, end, buffer, 0, filled);
        return end == 0 ? Optional.empty() : Optional.of(cut);
    }
}
