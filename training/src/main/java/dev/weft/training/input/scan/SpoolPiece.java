package dev.weft.training.input.scan;

import dev.weft.store.FileRef;

/**
 * One node's part of a spool: its records, segment after segment. A record is a little-endian header and a payload. The
 * header has the hash of the row's content, a number of copies, and the payload's length.
 *
 * <p>A record of zero copies stands for one row as it was scanned. Any other stands for all the copies of a repeated row
 * in its segment, and every node that saw that row writes the same record.
 *
 * @param offsets where each segment starts, and then where the last ends
 */
public record SpoolPiece(FileRef file, long[] offsets) {
    public static final int CONTENT_OFFSET = 0;
    public static final int COPIES_OFFSET = 8;
    public static final int LENGTH_OFFSET = 12;
    public static final int HEADER_BYTES = 16;

    public SpoolPiece {
        for (int slot = 0; slot < offsets.length; slot++) {
            if (offsets[slot] < (slot == 0 ? 0 : offsets[slot - 1]) || offsets[slot] > file.size()) {
                throw new IllegalArgumentException("A spooled segment lies outside its file");
            }
        }
    }

    public long bytes(int slot) {
        return offsets[slot + 1] - offsets[slot];
    }
}
