package dev.weft.executor.keyed;

import dev.weft.executor.memory.RandomAccessBytes;
import dev.weft.executor.memory.RowMemory;
import dev.weft.tensor.Matrix;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * A hash table from keys to rows of floats, off the heap. Rows are numbered in the order of their arrival, and never move.
 * It is not thread-safe.
 */
final class RowStore {
    static final int ABSENT = -1;

    private static final int CHUNK_BYTES_MAX = 1 << 19;
    private static final int INDEX_ENTRIES_MIN = 1 << 10;

    /** Before a row's floats come its key, and the iteration that last changed it. */
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private final RowMemory memory;
    private final long rowBytes;
    private final int chunkBits;
    private final List<RowMemory.Region> chunks = new ArrayList<>();

    /** Open addressing. An entry is 0, or the low half of a key above its row's number plus one. */
    private RowMemory.Region index;

    private long mask;
    private int size;

    RowStore(RowMemory memory, int width) {
        this.memory = memory;
        this.rowBytes = HEADER_BYTES + (long) width * Float.BYTES;
        this.chunkBits = Long.numberOfTrailingZeros(Long.highestOneBit(Math.max(1, CHUNK_BYTES_MAX / rowBytes)));
        this.index = newIndex(INDEX_ENTRIES_MIN);
        this.mask = INDEX_ENTRIES_MIN - 1;
    }

    int size() {
        return size;
    }

    /** The key's row, or {@link #ABSENT}. */
    int find(long key) {
        RandomAccessBytes entries = index.memory();
        for (long place = key & LOW_HALF & mask; ; place = (place + 1) & mask) {
            long entry = entries.getLong(place * Long.BYTES);
            int row = (int) entry - 1;
            if (entry == 0
                    || entry >>> Integer.SIZE == (key & LOW_HALF) && chunk(row).getLong(offset(row)) == key) {
                return row;
            }
        }
    }

    /** Makes a row, whose values the caller must set, for a key that is absent. */
    int add(long key, long stamp) {
        if (size >> chunkBits == chunks.size()) {
            chunks.add(memory.allocate(rowBytes << chunkBits));
        }
        if (size > mask / 2) {
            growIndex();
        }
        int row = size;
        size = Math.addExact(size, 1);
        chunk(row).setLong(offset(row), key);
        setStamp(row, stamp);
        place(key << Integer.SIZE | size);
        return row;
    }

    long stamp(int row) {
        return chunk(row).getLong(offset(row) + Long.BYTES);
    }

    void setStamp(int row, long iteration) {
        chunk(row).setLong(offset(row) + Long.BYTES, iteration);
    }

    /** Fills a row of a matrix from as many of a row's floats, from some column on. */
    void read(int row, int firstColumn, Matrix into, int intoRow) {
        MemorySegment target = rowOf(into, intoRow);
        target.copyFrom(chunk(row).read(offset(row, firstColumn), target.byteSize()));
    }

    void write(int row, int firstColumn, Matrix from, int fromRow) {
        chunk(row).write(offset(row, firstColumn), rowOf(from, fromRow));
    }

    private static MemorySegment rowOf(Matrix matrix, int row) {
        return matrix.data().asSlice(matrix.byteOffset(row, 0), (long) matrix.cols() * Float.BYTES);
    }

    void release() {
        chunks.forEach(chunk -> chunk.release().run());
        index.release().run();
    }

    private void growIndex() {
        RowMemory.Region old = index;
        long entries = mask + 1;
        index = newIndex(2 * entries);
        mask = 2 * entries - 1;
        for (long place = 0; place < entries; place++) {
            long entry = old.memory().getLong(place * Long.BYTES);
            if (entry != 0) {
                place(entry);
            }
        }
        old.release().run();
    }

    private void place(long entry) {
        long place = entry >>> Integer.SIZE & mask;
        while (index.memory().getLong(place * Long.BYTES) != 0) {
            place = (place + 1) & mask;
        }
        index.memory().setLong(place * Long.BYTES, entry);
    }

    private RowMemory.Region newIndex(long entries) {
        RowMemory.Region region = memory.allocate(entries * Long.BYTES);
        region.memory().clear();
        return region;
    }

    private RandomAccessBytes chunk(int row) {
        return chunks.get(row >> chunkBits).memory();
    }

    private long offset(int row) {
        return (row & ((1 << chunkBits) - 1)) * rowBytes;
    }

    private long offset(int row, int column) {
        return offset(row) + HEADER_BYTES + (long) column * Float.BYTES;
    }
}
