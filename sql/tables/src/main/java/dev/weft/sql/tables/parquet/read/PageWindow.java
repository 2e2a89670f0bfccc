package dev.weft.sql.tables.parquet.read;

import dev.weft.store.FileRef;
import dev.weft.store.Store;
import io.airlift.slice.BasicSliceInput;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.ParquetCompressionUtils;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.spi.block.Block;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * Decodes single pages of vectors, wherever they lie. It keeps the stretch of a file that it read last. It is not
 * thread-safe.
 */
final class PageWindow {
    private final DataFileReader.Bytes bytes;
    private byte[] buffer = new byte[0];
    private FileRef file;
    private long start;
    private long end;
    private long bytesRead;

    /** Where a page is, with its header. */
    record Place(FileRef file, long position, int length, boolean compressed) {}

    PageWindow(DataFileReader.Bytes bytes) {
        this.bytes = bytes;
    }

    /** @param aheadBytes how much more to take along, if the file has to be read */
    Block decode(Place page, long aheadBytes) {
        long pageEnd = page.position() + page.length();
        if (!page.file().equals(file) || page.position() < start || pageEnd > end) {
            slide(page.file(), page.position(), pageEnd + aheadBytes);
        }
        BasicSliceInput input = Slices.wrappedBuffer(buffer, (int) (page.position() - start), page.length())
                .getInput();
        try {
            PageHeader header = Util.readPageHeader(input);
            Slice content = ParquetCompressionUtils.decompress(
                    new ParquetDataSourceId("vectors"),
                    page.compressed() ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED,
                    input.readSlice(header.getCompressed_page_size()),
                    header.getUncompressed_page_size());
            return VectorPages.decode(content, header.getData_page_header().getNum_values());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Moves the window to a range of a file, rounded out to the store's units. The store reads whole units anyway, and
     * the next page that is wanted may lie in the same one.
     */
    private void slide(FileRef next, long from, long to) {
        long nextStart = from - from % Store.READ_UNIT_BYTES;
        long nextEnd = Math.min(next.size(), Math.ceilDiv(to, Store.READ_UNIT_BYTES) * Store.READ_UNIT_BYTES);
        int length = Math.toIntExact(nextEnd - nextStart);
        byte[] old = buffer;
        buffer = old.length < length ? new byte[length] : old;
        int kept = next.equals(file) && start <= nextStart && nextStart < end ? (int) (end - nextStart) : 0;
        if (kept > 0) {
            System.arraycopy(old, (int) (nextStart - start), buffer, 0, kept);
        }
        file = null;
        bytes.read(
                next,
                nextStart + kept,
                ByteBuffer.wrap(buffer, kept, length - kept).slice());
        bytesRead += length - kept;
        file = next;
        start = nextStart;
        end = nextEnd;
    }

    long bytesRead() {
        return bytesRead;
    }

    long heapBytes() {
        return buffer.length;
    }
}
