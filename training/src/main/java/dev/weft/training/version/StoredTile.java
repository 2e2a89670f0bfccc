package dev.weft.training.version;

import dev.weft.language.Slot;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * A stored rectangle of whole blocks. The file holds its blocks one after another, band by band, each as rows of
 * little-endian floats; so one block, or several neighbours, take one read.
 *
 * @param offset of its first block in the file
 */
public record StoredTile(Slot slot, Rect rect, BlockShape block, FileRef file, long offset) {
    private static final long READ_BYTES = 1 << 20;

    /** The same tile, in a copy of its file. */
    public StoredTile in(FileRef copy) {
        return new StoredTile(slot, rect, block, copy, offset);
    }

    /**
     * Copies what this tile has of {@code wanted} to its place in {@code into}, which is as large as {@code wanted}. It
     * reads only the blocks concerned.
     */
    public void read(Store store, Rect wanted, Matrix into) {
        if (!rect.overlaps(wanted)) {
            return;
        }
        List<Span> columns = block.columns(rect, wanted);
        byte[] buffer = new byte[0];
        for (Span band : block.bands(rect, wanted)) {
            int perRead = (int) Math.max(1, READ_BYTES / ((long) band.length() * block.cols() * Float.BYTES));
            for (int first = 0; first < columns.size(); first += perRead) {
                List<Span> neighbours = columns.subList(first, Math.min(columns.size(), first + perRead));
                Rect run = new Rect(band, neighbours.getFirst().hull(neighbours.getLast()));
                Objects.checkFromIndexSize(positionOf(run), run.bytes(), file.size());
                int bytes = Math.toIntExact(run.bytes());
                buffer = buffer.length < bytes ? new byte[bytes] : buffer;
                store.read(file, positionOf(run), ByteBuffer.wrap(buffer, 0, bytes));
                for (Span cols : neighbours) {
                    Rect stored = new Rect(band, cols);
                    MemorySegment data = MemorySegment.ofArray(buffer).asSlice(positionOf(stored) - positionOf(run));
                    Rect common = stored.intersect(wanted);
                    new Matrix(data, band.length(), cols.length(), cols.length())
                            .window(common.within(stored))
                            .copyTo(into.window(common.within(wanted)));
                }
            }
        }
    }

    /** Where in the file a block, or a run of blocks in one band, begins. */
    private long positionOf(Rect blocks) {
        Rect inside = blocks.within(rect);
        long before = (long) inside.rows().from() * rect.cols().length()
                + (long) inside.rows().length() * inside.cols().from();
        return offset + before * Float.BYTES;
    }
}
