package dev.weft.sql.load.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.ParquetCompressionUtils;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Checks the sizes that a file claims, before Trino's reader allocates them. Otherwise a file of a few hundred bytes
 * could ask for gigabytes, and a node that runs out of memory exits.
 */
record Inspection(ParquetDataSourceId name, long size, ForeignParquet.Bytes bytes) {
    private static final int PAGE_BYTES_MAX = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 32 << 20, 256 << 20);
    /** The reader holds a page and a dictionary of every column at once. */
    private static final long OPEN_PAGES_BYTES_MAX = Runtime.getRuntime().maxMemory() / 4;

    private static final int TRAILER_BYTES = 8;
    private static final int USUAL_HEADER_BYTES = 4 << 10;
    private static final int HEADER_BYTES_MAX = 16 << 20;
    private static final int DELTA_BLOCK_MAX = 1 << 16;

    void checkFooter() throws IOException {
        require(size >= TRAILER_BYTES, "it is too short");
        ByteBuffer trailer = read(size - TRAILER_BYTES, TRAILER_BYTES);
        int length = trailer.getInt();
        require(trailer.equals(StandardCharsets.US_ASCII.encode("PAR1")), "it does not end like one");
        require(
                length >= 0 && length <= Math.min(size - TRAILER_BYTES, ForeignParquet.FOOTER_BYTES_MAX),
                "its footer is too long");
        try {
            Thrift.skipStruct(read(size - TRAILER_BYTES - length, length));
        } catch (BufferUnderflowException _) {
            throw damaged("its footer is cut short");
        }
    }

    void checkPages(BlockMetadata group, MessageType schema) throws IOException {
        require(!group.columns().isEmpty(), "it has no columns");
        long open = 0;
        for (ColumnChunkMetadata chunk : group.columns()) {
            try {
                open += checkChunk(
                        chunk, schema.getColumnDescription(chunk.getPath().toArray()));
            } catch (BufferUnderflowException _) {
                throw damaged("a page of column " + chunk.getPath().toDotString() + " is cut short");
            }
            requireFit(open, OPEN_PAGES_BYTES_MAX);
        }
    }

    /** Returns about how much memory reading it takes at once. */
    private long checkChunk(ColumnChunkMetadata chunk, ColumnDescriptor column) throws IOException {
        long at = chunk.getStartingPos();
        require(
                at >= 0 && at <= size && chunk.getTotalSize() >= 0 && chunk.getTotalSize() <= size - at,
                "a column lies outside it");
        long end = at + chunk.getTotalSize();
        long dictionaries = 0;
        long largest = 0;
        while (at < end) {
            ByteBuffer written = headerAt(at, end);
            PageHeader header = Util.readPageHeader(new ByteArrayInputStream(written.array(), 0, written.position()));
            at += written.position();
            int stored = header.getCompressed_page_size();
            require(
                    stored >= 0 && stored <= end - at && header.getUncompressed_page_size() >= 0,
                    "a page lies outside its column");
            requireFit(Math.max(stored, header.getUncompressed_page_size()), PAGE_BYTES_MAX);
            long memory = checkPage(new Page(header, at, chunk, column));
            requireFit(memory, PAGE_BYTES_MAX);
            if (header.isSetDictionary_page_header()) {
                dictionaries += memory;
            } else {
                largest = Math.max(largest, memory);
            }
            at += stored;
        }
        return dictionaries + largest;
    }

    private record Page(PageHeader header, long start, ColumnChunkMetadata chunk, ColumnDescriptor column) {}

    private long checkPage(Page page) throws IOException {
        PageHeader header = page.header();
        int count;
        Encoding encoding;
        switch (header.getType()) {
            case DICTIONARY_PAGE -> {
                count = header.getDictionary_page_header().getNum_values();
                require(count <= header.getUncompressed_page_size(), "a dictionary is cut short");
                encoding = Encoding.PLAIN;
            }
            case DATA_PAGE -> {
                count = header.getData_page_header().getNum_values();
                encoding = header.getData_page_header().getEncoding();
            }
            case DATA_PAGE_V2 -> {
                count = header.getData_page_header_v2().getNum_values();
                encoding = header.getData_page_header_v2().getEncoding();
            }
            default -> {
                return 0;
            }
        }
        require(count >= 0, "a page has fewer than no values");
        int width = Math.max(Integer.BYTES, page.column().getPrimitiveType().getTypeLength());
        requireFit(width, PAGE_BYTES_MAX / ForeignParquet.BATCH_ROWS_MAX);
        // Flat columns are read a batch at a time, but one list can take up a whole page.
        long levels = page.column().getMaxRepetitionLevel() > 0 ? (long) count * width : 0;
        boolean text = page.column().getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
        long expanded = switch (encoding) {
            case PLAIN -> text ? checkPlainText(values(page)) : 0;
            case DELTA_BINARY_PACKED -> checkDeltaHeader(values(page), count);
            case DELTA_LENGTH_BYTE_ARRAY -> checkSuffixes(values(page), count);
            case DELTA_BYTE_ARRAY -> {
                ByteBuffer values = values(page);
                yield sumOfLengths(values, count) + checkSuffixes(values, count);
            }
            default -> 0;
        };
        return Math.max(header.getUncompressed_page_size(), Math.max(levels, expanded));
    }

    private static long checkPlainText(ByteBuffer values) {
        while (values.remaining() >= Integer.BYTES) {
            Thrift.skipBytes(values, values.getInt());
        }
        return 0;
    }

    private static long checkSuffixes(ByteBuffer values, int count) throws IOException {
        return Thrift.within(values, sumOfLengths(values, count));
    }

    /** Passes a run of lengths in the delta encoding. */
    private static long sumOfLengths(ByteBuffer values, int countMax) throws IOException {
        if (!values.hasRemaining()) {
            return 0;
        }
        long count = checkDeltaHeader(values.duplicate(), countMax);
        requireFit(count * Long.BYTES, PAGE_BYTES_MAX);
        var reader = new DeltaBinaryPackingValuesReader();
        ByteBufferInputStream stream = ByteBufferInputStream.wrap(values.slice());
        reader.initFromPage((int) count, stream);
        Thrift.skipBytes(values, stream.position());
        long sum = 0;
        for (long left = count; left > 0; left--) {
            sum += Integer.toUnsignedLong(reader.readInteger());
        }
        return sum;
    }

    /** Returns the number of values. */
    private static long checkDeltaHeader(ByteBuffer values, int countMax) throws IOException {
        if (!values.hasRemaining()) {
            return 0;
        }
        long block = Thrift.varint(values);
        long miniblocks = Thrift.varint(values);
        long count = Thrift.varint(values);
        require(
                0 < miniblocks && miniblocks <= block && block <= DELTA_BLOCK_MAX && 0 <= count && count <= countMax,
                "a page's deltas are damaged");
        return count;
    }

    /** What follows the page's levels. */
    private ByteBuffer values(Page page) throws IOException {
        PageHeader header = page.header();
        ByteBuffer stored = read(page.start(), header.getCompressed_page_size());
        return switch (header.getType()) {
            case DATA_PAGE_V2 -> {
                var second = header.getData_page_header_v2();
                Thrift.skipBytes(stored, second.getRepetition_levels_byte_length());
                Thrift.skipBytes(stored, second.getDefinition_levels_byte_length());
                yield second.isIs_compressed() ? expand(page, stored) : stored;
            }
            case DATA_PAGE -> {
                ByteBuffer body = expand(page, stored);
                for (int level : List.of(
                        page.column().getMaxRepetitionLevel(), page.column().getMaxDefinitionLevel())) {
                    Thrift.skipBytes(body, level > 0 ? body.getInt() : 0);
                }
                yield body;
            }
            default -> expand(page, stored);
        };
    }

    private ByteBuffer expand(Page page, ByteBuffer stored) throws IOException {
        Slice compressed = Slices.wrappedBuffer(stored.array(), stored.position(), stored.remaining());
        int length = page.header().getUncompressed_page_size() - stored.position();
        return ParquetCompressionUtils.decompress(
                        name, page.chunk().getCodec().getParquetCompressionCodec(), compressed, length)
                .toByteBuffer()
                .order(LITTLE_ENDIAN);
    }

    /** The buffer's position is the header's end. */
    private ByteBuffer headerAt(long at, long end) throws IOException {
        for (int length = USUAL_HEADER_BYTES; ; length *= 16) {
            ByteBuffer header = read(at, (int) Math.min(length, end - at));
            try {
                Thrift.skipStruct(header);
                return header;
            } catch (BufferUnderflowException e) {
                if (length >= Math.min(HEADER_BYTES_MAX, end - at)) {
                    throw e;
                }
            }
        }
    }

    private ByteBuffer read(long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        bytes.read(position, buffer);
        return buffer.clear().order(LITTLE_ENDIAN);
    }

    private static void requireFit(long needed, long limit) throws IOException {
        if (needed > limit) {
            throw new IOException("its pages are too large for this node's memory; write it with smaller ones");
        }
    }

    private static void require(boolean sound, String otherwise) throws IOException {
        if (!sound) {
            throw damaged(otherwise);
        }
    }

    private static IOException damaged(String how) {
        return new IOException("not a sound Parquet file: " + how);
    }
}
