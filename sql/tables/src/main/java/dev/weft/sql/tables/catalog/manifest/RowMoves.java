package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesUtils;
import org.roaringbitmap.RoaringBitmap;

/**
 * Where each row of a merged file came from, so that a deletion which raced with the merge can follow its rows.
 *
 * @param runs of rows that were neighbours before too: for each, how far it starts from the end of the last, and its length
 */
public record RowMoves(FileRef output, Blob runs) {
    /** One number for a position in one of a step's inputs. */
    public static long source(int input, long position) {
        return (long) input << Integer.SIZE | position;
    }

    /**
     * The positions that some rows have in the outputs of a step. A row that the step did not copy is left out.
     *
     * @param rows for each of its inputs, in their order
     */
    public static Map<FileRef, DeletedRows> follow(Store store, List<RowMoves> step, List<RoaringBitmap> rows) {
        Map<FileRef, DeletedRows> moved = new HashMap<>();
        for (RowMoves moves : step) {
            RoaringBitmap positions = moves.follow(store, rows);
            if (!positions.isEmpty()) {
                moved.put(moves.output, DeletedRows.of(positions));
            }
        }
        return moved;
    }

    private RoaringBitmap follow(Store store, List<RoaringBitmap> rows) {
        var moved = new RoaringBitmap();
        var in = new ByteArrayInputStream(runs.read(store));
        try {
            for (long source = 0, position = 0; in.available() > 0; ) {
                source += BytesUtils.readZigZagVarLong(in);
                int length = BytesUtils.readUnsignedVarInt(in);
                int shift = (int) position - (int) source;
                rows.get((int) (source >> Integer.SIZE))
                        .forEachInRange((int) source, length, row -> moved.add(row + shift));
                source += length;
                position += length;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return moved;
    }

    /** Notes the {@link #source} of each row that is written to a file, in their order. */
    public static final class Recorder {
        private final ByteArrayOutputStream runs = new ByteArrayOutputStream();
        private long lastEnd;
        private long start;
        private int length;

        public void add(long source) {
            if (source != start + length) {
                endRun();
                start = source;
            }
            length++;
        }

        public long heapBytes() {
            return 2L * runs.size();
        }

        public RowMoves finish(FileRef output) {
            endRun();
            return new RowMoves(output, Blob.of(runs.toByteArray()));
        }

        private void endRun() {
            if (length > 0) {
                try {
                    BytesUtils.writeZigZagVarLong(start - lastEnd, runs);
                    BytesUtils.writeUnsignedVarInt(length, runs);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                lastEnd = start + length;
                length = 0;
            }
        }
    }
}
