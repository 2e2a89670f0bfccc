package dev.weft.training.input.scan;

import dev.weft.store.FileRef;

/**
 * One node's part of a spool: its records, segment after segment. A record is the hash of the row's content in 8
 * bytes, a varint, perhaps a number of copies as another varint, and a payload. The first varint is twice the payload's
 * length, plus one if the number of copies follows.
 *
 * <p>A record without a number of copies stands for one row. Several records may have the same row, and their copies add up.
 *
 * @param offsets where each segment starts, and then where the last ends
 */
public record SpoolPiece(FileRef file, long[] offsets) {
    public static final int USUAL_HEADER_BYTES = 10;

    public SpoolPiece {
        for (int slot = 0; slot < offsets.length; slot++) {
            if (offsets[slot] < (slot == 0 ? 0 : offsets[slot - 1]) || offsets[slot] > file.size()) {
                throw new IllegalArgumentException("A spooled segment lies outside its file");
            }
        }
    }

    /** Writes all of a record but its payload. */
    public static void writeHeader(long content, int copies, int payloadBytes, ByteSink out) {
        out.putLong(content);
        out.putVarint(Math.addExact(Math.multiplyExact(2, payloadBytes), copies > 1 ? 1 : 0));
        if (copies > 1) {
            out.putVarint(copies);
        }
    }

    public long bytes(int slot) {
        return offsets[slot + 1] - offsets[slot];
    }
}
