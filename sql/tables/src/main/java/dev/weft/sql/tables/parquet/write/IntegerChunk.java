package dev.weft.sql.tables.parquet.write;

import io.trino.parquet.writer.valuewriter.ParquetValuesWriterAdapter;
import io.trino.parquet.writer.valuewriter.ValuesWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.jspecify.annotations.Nullable;

/** Writes one chunk of whole numbers, dates or times: as deltas if its first page is clearly smaller so, and otherwise as Trino would. */
final class IntegerChunk extends ValuesWriter {
    /** Deltas are slower to read than plain values, and cannot rule out a row group as a dictionary can. */
    private static final double SHARE_OF_USUAL_MAX = 0.8;

    /** So many deltas share a minimum. */
    private static final int BLOCK_VALUES = 128;

    private static final int BLOCK_HEADER_BYTES = 6;
    private static final int RUN_BYTES = 4;
    private static final int FIRST_SLAB_BYTES = 64;
    private static final int PAGE_BYTES = 1 << 20;

    private final int width;
    private ValuesWriter writer;
    /** The values that wait for the choice. */
    private @Nullable LongArrayList firstPage = new LongArrayList();

    IntegerChunk(int width, ValuesWriter usual) {
        this.width = width;
        this.writer = usual;
    }

    @Override
    public void writeInteger(int value) {
        writeLong(value);
    }

    @Override
    public void writeLong(long value) {
        if (firstPage != null) {
            firstPage.add(value);
        } else if (width == Long.BYTES) {
            writer.writeLong(value);
        } else {
            writer.writeInteger((int) value);
        }
    }

    @Override
    public BytesInput getBytes() {
        LongArrayList values = firstPage;
        if (values != null) {
            firstPage = null;
            if (deltasPay(values.elements(), values.size())) {
                writer.close();
                writer = deltaWriter();
            }
            values.forEach(this::writeLong);
        }
        return writer.getBytes();
    }

    private ValuesWriter deltaWriter() {
        var heap = new HeapByteBufferAllocator();
        return new ParquetValuesWriterAdapter(
                width == Long.BYTES
                        ? new DeltaBinaryPackingValuesWriterForLong(FIRST_SLAB_BYTES, PAGE_BYTES, heap)
                        : new DeltaBinaryPackingValuesWriterForInteger(FIRST_SLAB_BYTES, PAGE_BYTES, heap));
    }

    private boolean deltasPay(long[] values, int count) {
        double toBeat = deltaBytes(values, count) / SHARE_OF_USUAL_MAX;
        return count >= BLOCK_VALUES && (long) count * width > toBeat && dictionaryExceeds(values, count, toBeat);
    }

    private static long deltaBytes(long[] values, int count) {
        long bytes = 0;
        for (int start = 1; start < count; start += BLOCK_VALUES) {
            int end = Math.min(count, start + BLOCK_VALUES);
            long least = Long.MAX_VALUE;
            long most = Long.MIN_VALUE;
            for (int index = start; index < end; index++) {
                long delta = values[index] - values[index - 1];
                least = Math.min(least, delta);
                most = Math.max(most, delta);
            }
            bytes += BLOCK_HEADER_BYTES + (long) (end - start) * bits(most - least) / Byte.SIZE;
        }
        return bytes;
    }

    /** Stops counting as soon as the answer is known, which for ids is at once. */
    private boolean dictionaryExceeds(long[] values, int count, double bytes) {
        var distinct = new LongOpenHashSet();
        long runs = 0;
        for (int index = 0; index < count; index++) {
            if (index == 0 || values[index] != values[index - 1]) {
                runs++;
                distinct.add(values[index]);
                long references = Math.min(runs * RUN_BYTES, (long) count * bits(distinct.size() - 1L) / Byte.SIZE);
                if (references + (long) distinct.size() * width > bytes) {
                    return true;
                }
            }
        }
        return false;
    }

    private static int bits(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }

    /** A waiting value counts as a reference into a dictionary does. */
    @Override
    public long getBufferedSize() {
        return firstPage == null ? writer.getBufferedSize() : (long) Integer.BYTES * firstPage.size();
    }

    @Override
    public long getAllocatedSize() {
        return writer.getAllocatedSize() + (firstPage == null ? 0 : (long) Long.BYTES * firstPage.elements().length);
    }

    @Override
    public Encoding getEncoding() {
        return writer.getEncoding();
    }

    @Override
    public void reset() {
        writer.reset();
    }

    @Override
    public DictionaryPage toDictPageAndClose() {
        return writer.toDictPageAndClose();
    }

    @Override
    public void resetDictionary() {
        writer.resetDictionary();
    }

    @Override
    public void close() {
        writer.close();
    }

    @Override
    public String memUsageString(String prefix) {
        return writer.memUsageString(prefix);
    }
}
