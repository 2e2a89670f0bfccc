package dev.weft.sql.tables.parquet.write;

import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Bytes;
import dev.weft.sql.tables.parquet.Floats;
import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.trino.spi.block.Block;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * Writes one row group's part of an {@code ARRAY(REAL)} column, in small pages with an index, so that a row can be read
 * alone.
 */
final class VectorChunkWriter {
    /**
     * How many elements a page holds: a quarter of the least that the store reads. Smaller pages would slow full scans,
     * and save little.
     */
    private static final int PAGE_LEVELS = (16 << 10) / Float.BYTES;
    /**
     * A chunk is compressed only if that shrinks it to this share. Measured values hardly shrink, and are read much
     * faster as they are, whereas pixels and counts shrink severalfold.
     */
    private static final double WORTH_COMPRESSING = 0.8;

    private final List<String> path;
    private final VectorPageWriter page = new VectorPageWriter();
    private final List<byte[]> pages = new ArrayList<>();
    private final List<Long> firstRows = new ArrayList<>();
    private final Compressor compressor = ZstdCompressor.create();
    private CompressionCodec codec;
    private long rows;
    private long pagedRows;
    private long levels;
    private long storedBytes;
    private long plainBytes;

    VectorChunkWriter(ColumnDescriptor elements) {
        path = List.of(elements.getPath());
    }

    void add(Block vectors) throws IOException {
        Floats floats = new Floats(vectors);
        for (int row = 0; row < vectors.getPositionCount(); row++) {
            page.add(floats, row);
            rows++;
            if (page.levels() >= PAGE_LEVELS) {
                endPage();
            }
        }
    }

    long bytes() {
        return storedBytes + (long) page.levels() * Float.BYTES;
    }

    /** Writes the pages and then their index, and describes them for the footer. */
    ColumnChunk writeTo(CountingOutputStream out) throws IOException {
        if (rows > pagedRows) {
            endPage();
        }
        long start = out.getCount();
        List<PageLocation> locations = new ArrayList<>();
        for (int index = 0; index < pages.size(); index++) {
            locations.add(new PageLocation(out.getCount(), pages.get(index).length, firstRows.get(index)));
            out.write(pages.get(index));
        }
        var index = new ByteArrayOutputStream();
        Util.writeOffsetIndex(new OffsetIndex(locations), index);
        index.writeTo(out);
        var metadata = new ColumnMetaData(
                Type.FLOAT, List.of(Encoding.RLE, Encoding.PLAIN), path, codec, levels, plainBytes, storedBytes, start);
        return new ColumnChunk(0)
                .setMeta_data(metadata)
                .setOffset_index_offset(start + storedBytes)
                .setOffset_index_length(index.size());
    }

    private void endPage() throws IOException {
        var description = new DataPageHeader(page.levels(), Encoding.PLAIN, Encoding.RLE, Encoding.RLE);
        byte[] plain = page.take();
        byte[] body = codec == CompressionCodec.UNCOMPRESSED ? plain : compressed(plain);
        if (codec == null) {
            // A chunk has one codec, so its first page decides.
            boolean shrinks = body.length <= WORTH_COMPRESSING * plain.length;
            codec = shrinks ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED;
            body = shrinks ? body : plain;
        }
        var header = new ByteArrayOutputStream();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, plain.length, body.length).setData_page_header(description), header);
        pages.add(Bytes.concat(header.toByteArray(), body));
        firstRows.add(pagedRows);
        pagedRows = rows;
        levels += description.getNum_values();
        storedBytes += header.size() + body.length;
        plainBytes += header.size() + plain.length;
    }

    private byte[] compressed(byte[] plain) {
        byte[] buffer = new byte[compressor.maxCompressedLength(plain.length)];
        return Arrays.copyOf(buffer, compressor.compress(plain, 0, plain.length, buffer, 0, buffer.length));
    }
}
