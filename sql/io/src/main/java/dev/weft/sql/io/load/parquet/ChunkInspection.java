package dev.weft.sql.io.load.parquet;

import static dev.weft.sql.io.load.parquet.SizeInspection.damaged;
import static dev.weft.sql.io.load.parquet.SizeInspection.require;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.ParquetCompressionUtils;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.LongSummaryStatistics;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Walks over the pages of one column of one row group, to find what reading them can take at worst. */
final class ChunkInspection {
    private static final int USUAL_HEADER_BYTES = 4 << 10;
    private static final int HEADER_BYTES_MAX = 16 << 20;
    private static final int DELTA_BLOCK_MAX = 1 << 16;
    private static final int CHECKSUM_STEP_BYTES = 1 << 20;

    private static final long LEVEL_BYTES = 2 * Integer.BYTES;

    /** The memory that each value takes besides itself: an offset, a flag for NULL, and in a list two levels. */
    private static final int BYTES_BESIDE_VALUE = 16;

    /** @param pageBytes the memory for a page and the dictionary */
    record Demand(long pageBytes, long rowBytes) {}

    private record Page(PageHeader header, long start, int count, Encoding encoding) {}

    private final SizeInspection file;
    private final ColumnChunkMetadata chunk;
    private final ColumnDescriptor column;
    private final long pageBytesMax;
    private final LongestRow longestRow;
    private final boolean text;
    private long widestValue;
    private long widestEntry;
    private long allTextBytes;

    /** It is null unless the column has lists of texts, and a dictionary. The reader refuses a second one. */
    private DictionaryUses uses;

    ChunkInspection(SizeInspection file, ColumnChunkMetadata chunk, ColumnDescriptor column, long pageBytesMax) {
        this.pageBytesMax = pageBytesMax;
        this.file = file;
        this.chunk = chunk;
        this.column = column;
        longestRow = new LongestRow(column.getMaxRepetitionLevel());
        text = column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
    }

    /** Reads all pages, and compares their checksums too. */
    Demand demand() throws IOException {
        return unlessCutShort(this::walk);
    }

    /**
     * Whether the chunk's pages and any batch of so many rows surely fit in so many bytes. The footer tells that, except that a
     * dictionary's longest text may stand in every place.
     */
    boolean isSurelyWithin(long bytes, int batchRows) throws IOException {
        long values = column.getMaxRepetitionLevel() > 0 ? chunk.getValueCount() : batchRows;
        long levels = isNested() ? chunk.getValueCount() * LEVEL_BYTES : 0;
        long leftForEntry = (bytes - chunk.getTotalUncompressedSize() - levels) / Math.max(1, values)
                - width()
                - BYTES_BESIDE_VALUE;
        return leftForEntry >= 0 && (!text || unlessCutShort(() -> hasEntriesWithin(leftForEntry)));
    }

    private boolean hasEntriesWithin(long bytes) throws IOException {
        if (chunk.getTotalUncompressedSize() <= bytes) {
            return true;
        }
        long start = chunk.getStartingPos();
        ByteBuffer written = headerAt(start, start + chunk.getTotalSize());
        PageHeader first = parse(written);
        if (!first.isSetDictionary_page_header() || first.getUncompressed_page_size() <= bytes) {
            return true;
        }
        inspect(first, start + written.position(), start + chunk.getTotalSize());
        return widestEntry <= bytes;
    }

    private <T> T unlessCutShort(ParquetLimits.Work<T> work) throws IOException {
        try {
            return work.run();
        } catch (BufferUnderflowException _) {
            throw damaged("a page of column " + chunk.getPath().toDotString() + " is cut short");
        }
    }

    /** Reads a chunk's pages only for their checksums. A writer gives one to all pages or to none, so the first page decides. */
    void compareChecksums() throws IOException {
        long end = chunk.getStartingPos() + chunk.getTotalSize();
        for (long at = chunk.getStartingPos(); at < end; ) {
            ByteBuffer written = headerAt(at, end);
            PageHeader header = parse(written);
            if (!header.isSetCrc()) {
                return;
            }
            at += written.position();
            int stored = header.getCompressed_page_size();
            require(stored >= 0 && stored <= end - at, "a page lies outside its column");
            compareChecksum(header, at);
            at += stored;
        }
    }

    private void compareChecksum(PageHeader header, long start) throws IOException {
        if (header.isSetCrc()) {
            var checksum = new CRC32();
            int stored = header.getCompressed_page_size();
            for (long done = 0; done < stored; done += CHECKSUM_STEP_BYTES) {
                checksum.update(file.read(start + done, (int) Math.min(stored - done, CHECKSUM_STEP_BYTES)));
            }
            require(
                    (int) checksum.getValue() == header.getCrc(),
                    "a page of column " + chunk.getPath().toDotString() + " does not match its checksum");
        }
    }

    private Demand walk() throws IOException {
        long at = chunk.getStartingPos();
        require(
                at >= 0 && at <= file.size() && chunk.getTotalSize() >= 0 && chunk.getTotalSize() <= file.size() - at,
                "a column lies outside it");
        long end = at + chunk.getTotalSize();
        long dictionaries = 0;
        long largest = 0;
        while (at < end) {
            ByteBuffer written = headerAt(at, end);
            PageHeader header = parse(written);
            at += written.position();
            long memory = inspect(header, at, end);
            if (header.isSetDictionary_page_header()) {
                dictionaries += memory;
            } else {
                largest = Math.max(largest, memory);
            }
            at += header.getCompressed_page_size();
        }
        return new Demand(dictionaries + largest, rowBytes());
    }

    /** Returns the memory that reading a page takes. */
    private long inspect(PageHeader header, long start, long end) throws IOException {
        int stored = header.getCompressed_page_size();
        int expanded = header.getUncompressed_page_size();
        require(stored >= 0 && stored <= end - start && expanded >= 0, "a page lies outside its column");
        requireFit(Math.max(stored, expanded));
        compareChecksum(header, start);
        long memory = ParquetLimits.BRIEF.holding(stored + 2L * expanded, () -> checkPage(header, start));
        requireFit(memory);
        return memory;
    }

    private static PageHeader parse(ByteBuffer header) throws IOException {
        return Util.readPageHeader(new ByteArrayInputStream(header.array(), 0, header.position()));
    }

    /** Flat columns are read a batch at a time, but nested ones have a whole page's levels unpacked. */
    private boolean isNested() {
        return column.getPath().length > 1 || column.getMaxRepetitionLevel() > 0;
    }

    /** The most memory that one row can take. Text that is not from the dictionary is used once. */
    private long rowBytes() {
        double values = longestRow.values();
        double entries = uses == null ? values * widestEntry : uses.bytesOf(longestRow.values());
        return (long)
                (values * (width() + BYTES_BESIDE_VALUE) + entries + Math.min(values * widestValue, allTextBytes));
    }

    private int width() {
        return Math.max(Long.BYTES, column.getPrimitiveType().getTypeLength());
    }

    private long checkPage(PageHeader header, long start) throws IOException {
        return switch (header.getType()) {
            case DICTIONARY_PAGE -> checkDictionary(header, start);
            case DATA_PAGE -> {
                var first = header.getData_page_header();
                yield checkData(new Page(header, start, first.getNum_values(), first.getEncoding()));
            }
            case DATA_PAGE_V2 -> {
                var second = header.getData_page_header_v2();
                yield checkData(new Page(header, start, second.getNum_values(), second.getEncoding()));
            }
            default -> 0;
        };
    }

    private long checkDictionary(PageHeader header, long start) throws IOException {
        int count = header.getDictionary_page_header().getNum_values();
        require(count >= 0 && count <= header.getUncompressed_page_size(), "a dictionary is cut short");
        if (text) {
            ByteBuffer entries = expand(header, file.read(start, header.getCompressed_page_size()));
            widestEntry = Math.max(
                    widestEntry,
                    plainLengths(entries.duplicate().order(LITTLE_ENDIAN)).getMax());
            if (column.getMaxRepetitionLevel() > 0 && uses == null) {
                uses = new DictionaryUses(entries);
            }
        }
        return Math.max(header.getUncompressed_page_size(), (long) count * width());
    }

    private long checkData(Page page) throws IOException {
        require(page.count() >= 0, "a page has fewer than no values");
        long levels = isNested() ? LEVEL_BYTES * page.count() : 0;
        long size = Math.max(levels, page.header().getUncompressed_page_size());
        requireFit(size);
        boolean deltas = page.encoding().name().startsWith("DELTA");
        boolean plainText = text && page.encoding() == Encoding.PLAIN;
        if (!deltas && !plainText && column.getMaxRepetitionLevel() == 0) {
            return size;
        }
        ByteBuffer values = passLevels(page);
        long expanded = switch (page.encoding()) {
            case PLAIN -> text ? noteText(plainLengths(values), new LongSummaryStatistics()) : 0;
            case DELTA_BINARY_PACKED -> checkDeltaHeader(values, page.count());
            case DELTA_LENGTH_BYTE_ARRAY -> noteText(suffixLengths(values, page.count()), new LongSummaryStatistics());
            case DELTA_BYTE_ARRAY -> noteText(deltaLengths(values, page.count()), suffixLengths(values, page.count()));
            default -> 0;
        };
        if (uses != null && page.encoding().name().endsWith("DICTIONARY")) {
            uses.add(values, page.count());
        }
        return Math.max(size, expanded);
    }

    /**
     * Notes the sizes of text values, each of which is stored as a shared start and its own end. Returns the bytes of
     * all.
     */
    private long noteText(LongSummaryStatistics starts, LongSummaryStatistics ends) {
        long bytes = starts.getSum() + ends.getSum();
        widestValue = Math.max(widestValue, Math.max(0, starts.getMax()) + Math.max(0, ends.getMax()));
        allTextBytes += bytes;
        return bytes;
    }

    private static LongSummaryStatistics plainLengths(ByteBuffer values) {
        var lengths = new LongSummaryStatistics();
        while (values.remaining() >= Integer.BYTES) {
            int length = values.getInt();
            ThriftSkipper.skipBytes(values, length);
            lengths.accept(length);
        }
        return lengths;
    }

    private LongSummaryStatistics suffixLengths(ByteBuffer values, int count) throws IOException {
        LongSummaryStatistics lengths = deltaLengths(values, count);
        ThriftSkipper.within(values, lengths.getSum());
        return lengths;
    }

    /** Reads past a run of lengths in the delta encoding, and returns their statistics. */
    private LongSummaryStatistics deltaLengths(ByteBuffer values, int countMax) throws IOException {
        var lengths = new LongSummaryStatistics();
        if (!values.hasRemaining()) {
            return lengths;
        }
        long count = checkDeltaHeader(values.duplicate(), countMax);
        requireFit(count * Long.BYTES);
        var reader = new DeltaBinaryPackingValuesReader();
        ByteBufferInputStream stream = ByteBufferInputStream.wrap(values.slice());
        reader.initFromPage((int) count, stream);
        ThriftSkipper.skipBytes(values, stream.position());
        for (long left = count; left > 0; left--) {
            lengths.accept(Integer.toUnsignedLong(reader.readInteger()));
        }
        return lengths;
    }

    /** Checks the header of a run in the delta encoding, and returns its number of values. */
    private static long checkDeltaHeader(ByteBuffer values, int countMax) throws IOException {
        if (!values.hasRemaining()) {
            return 0;
        }
        long block = ThriftSkipper.varint(values);
        long miniblocks = ThriftSkipper.varint(values);
        long count = ThriftSkipper.varint(values);
        require(
                0 < miniblocks && miniblocks <= block && block <= DELTA_BLOCK_MAX && 0 <= count && count <= countMax,
                "a page's deltas are damaged");
        return count;
    }

    /** Returns what follows the page's levels. */
    private ByteBuffer passLevels(Page page) throws IOException {
        PageHeader header = page.header();
        ByteBuffer stored = file.read(page.start(), header.getCompressed_page_size());
        if (header.getType() == PageType.DATA_PAGE_V2) {
            var second = header.getData_page_header_v2();
            passRepetitions(stored, second.getRepetition_levels_byte_length(), page.count());
            ThriftSkipper.skipBytes(stored, second.getDefinition_levels_byte_length());
            return second.isIs_compressed() ? expand(header, stored) : stored;
        }
        ByteBuffer body = expand(header, stored);
        if (column.getMaxRepetitionLevel() > 0) {
            require(
                    header.getData_page_header().getRepetition_level_encoding() == Encoding.RLE,
                    "its lists have an obsolete encoding");
            passRepetitions(body, body.getInt(), page.count());
        }
        ThriftSkipper.skipBytes(body, column.getMaxDefinitionLevel() > 0 ? body.getInt() : 0);
        return body;
    }

    private void passRepetitions(ByteBuffer page, int length, int count) {
        if (column.getMaxRepetitionLevel() > 0) {
            longestRow.add(page.slice(page.position(), ThriftSkipper.within(page, length)), count);
        }
        ThriftSkipper.skipBytes(page, length);
    }

    private ByteBuffer expand(PageHeader header, ByteBuffer stored) throws IOException {
        Slice compressed = Slices.wrappedBuffer(stored.array(), stored.position(), stored.remaining());
        int length = header.getUncompressed_page_size() - stored.position();
        return ParquetCompressionUtils.decompress(
                        file.name(), chunk.getCodec().getParquetCompressionCodec(), compressed, length)
                .toByteBuffer()
                .order(LITTLE_ENDIAN);
    }

    /** Reads a page's header. The returned buffer's position is the header's end. */
    private ByteBuffer headerAt(long at, long end) throws IOException {
        for (int length = USUAL_HEADER_BYTES; ; length *= 16) {
            ByteBuffer header = file.read(at, (int) Math.min(length, end - at));
            try {
                ThriftSkipper.skipStruct(header);
                return header;
            } catch (BufferUnderflowException e) {
                if (length >= Math.min(HEADER_BYTES_MAX, end - at)) {
                    throw e;
                }
            }
        }
    }

    private void requireFit(long bytes) throws IOException {
        ParquetLimits.requireFit(bytes, pageBytesMax, "its pages are");
    }
}
