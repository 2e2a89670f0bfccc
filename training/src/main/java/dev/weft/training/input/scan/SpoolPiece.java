package dev.weft.training.input.scan;

import dev.weft.store.FileRef;

/**
 * One node's part of a spool: its records, segment after segment. A record is the hash of the row's content in 8
 * bytes, a varint, perhaps a number of copies as another varint, and a payload. The first varint is twice the payload's
 * length, plus one if the number of copies follows.
 *
 * <p>A record without copies stands for one row as it was scanned. Any other stands for all the copies of a repeated row
 * in its segment, and every node that saw that row writes the same record.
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

    /** @param copies 0 for a row as it was scanned */
    public static void writeRecord(long content, int copies, ByteSink payload, ByteSink out) {
        out.putLong(content);
        out.putVarint(Math.addExact(Math.multiplyExact(2, payload.size()), copies > 0 ? 1 : 0));
        if (copies > 0) {
            out.putVarint(copies);
        }
        out.put(payload, 0, payload.size());
    }

    public long bytes(int slot) {
        return offsets[slot + 1] - offsets[slot];
    }
}
