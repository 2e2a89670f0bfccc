package dev.weft.training.version;

import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.tensor.Span;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * Rows of a keyed table, stored in ascending order of their keys. The file has them in pages, all full but the last: the
 * page's keys, and then each key's floats with all slots side by side. After the pages comes the first key of each. All is
 * little-endian.
 *
 *
 * @param rows how many were written
 * @param written the {@linkplain KeyBuckets buckets} of the shard that wrote it
 * @param buckets those for which it still counts, since a later run of the job may have divided the keys otherwise
 * @param generation of two runs that both have a key, the one of the higher generation has the later row
 */
public record StoredRun(FileRef file, long rows, int width, Span written, Span buckets, long generation) {
    public static final int PAGE_ROWS = 256;

    static final ValueLayout.OfLong KEY = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    StoredRun within(Span others) {
        return new StoredRun(file, rows, width, written, buckets.intersect(others), generation);
    }

    /** About how many of its rows still count. */
    long countedRows() {
        return (long) ((double) rows * buckets.length() / written.length());
    }

    public int pages() {
        return Math.toIntExact(Math.ceilDiv(rows, PAGE_ROWS));
    }

    /** The first key of each page. */
    public long[] readFirstKeys(Store store) {
        return readKeys(store, positionOf(pages()), pages());
    }

    /** The page that has a key if any does, or -1. */
    public static int pageOf(long key, long[] firstKeys) {
        int found = Arrays.binarySearch(firstKeys, key);
        return found >= 0 ? found : -found - 2;
    }

    public long[] readKeys(Store store, int page) {
        return readKeys(store, positionOf(page), rowsOf(page));
    }

    /** Reads some columns of a page's row. */
    public float[] readRow(Store store, int page, int row, Span columns) {
        ByteBuffer bytes = ByteBuffer.allocate(columns.length() * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        store.read(
                file,
                positionOf(page)
                        + (long) rowsOf(page) * Long.BYTES
                        + ((long) row * width + columns.from()) * Float.BYTES,
                bytes);
        float[] values = new float[columns.length()];
        bytes.rewind().asFloatBuffer().get(values);
        return values;
    }

    long rowBytes() {
        return Long.BYTES + (long) width * Float.BYTES;
    }

    int rowsOf(int page) {
        return (int) Math.min(PAGE_ROWS, rows - (long) page * PAGE_ROWS);
    }

    /** Where a page begins in the file. For the page after the last, that is where the last ends. */
    long positionOf(int page) {
        return Math.min(rows, (long) page * PAGE_ROWS) * rowBytes();
    }

    private long[] readKeys(Store store, long position, int count) {
        Objects.checkFromIndexSize(position, (long) count * Long.BYTES, file.size());
        byte[] bytes = new byte[count * Long.BYTES];
        store.read(file, position, ByteBuffer.wrap(bytes));
        return MemorySegment.ofArray(bytes).toArray(KEY);
    }

    /** The same run, in a copy of its file. */
    StoredRun in(FileRef copy) {
        return new StoredRun(copy, rows, width, written, buckets, generation);
    }
}
