package dev.weft.sql.tables.parquet.read;

import dev.weft.store.FileRef;
import io.airlift.slice.BasicSliceInput;
import io.airlift.slice.Slice;
import io.trino.parquet.ParquetCompressionUtils;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.spi.block.Block;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * Decodes single pages of vectors, wherever they lie. It keeps the stretch of a file that it read last. It is not
 * thread-safe.
 */
final class PageWindow {
    private final FileWindow window;

    /** Where a page is, with its header. */
    record Place(FileRef file, long position, int length, boolean compressed) {}

    PageWindow(DataFileReader.Bytes bytes) {
        window = new FileWindow(bytes);
    }

    /** @param aheadBytes how much more to take along, if the file has to be read */
    Block decode(Place page, long aheadBytes) {
        BasicSliceInput input = window.view(page.file(), page.position(), page.length(), aheadBytes)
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

    long bytesRead() {
        return window.bytesRead();
    }

    long heapBytes() {
        return window.heapBytes();
    }
}
