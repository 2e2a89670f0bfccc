package dev.weft.sql.tables.parquet.read;

import dev.weft.store.FileRef;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.Slices;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.ChunkReader;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.ChunkedInputStream;
import io.trino.parquet.reader.ColumnReader;
import io.trino.parquet.reader.ColumnReaderFactory;
import io.trino.parquet.reader.PageReader;
import io.trino.spi.block.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.joda.time.DateTimeZone;

/** Where the pages of one flat column of a row group lie, so that Trino's decoders can be given just one of them. */
final class PageDirectory {
    private static final ColumnReaderFactory READERS =
            new ColumnReaderFactory(DateTimeZone.UTC, ParquetReaderOptions.defaultOptions());
    private static final Set<Encoding> BY_DICTIONARY = Set.of(Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY);

    private record Place(long position, int length, int firstRow, int rows, boolean needsDictionary) {}

    private record Fetched(long getDiskOffset, Slice read) implements ChunkReader {
        @Override
        public void free() {}
    }

    private final DataFileReader.Bytes bytes;
    private final FileRef file;
    private final ColumnChunkMetadata chunk;
    private final PrimitiveField field;
    private final List<Place> pages = new ArrayList<>();

    /** Reads the whole chunk. */
    PageDirectory(DataFileReader.Bytes bytes, FileRef file, ColumnChunkMetadata chunk, PrimitiveField field)
            throws IOException {
        this.bytes = bytes;
        this.file = file;
        this.chunk = chunk;
        this.field = field;
        SliceInput input = whole().read.getInput();
        for (int row = 0; input.isReadable(); ) {
            long start = input.position();
            PageHeader header = Util.readPageHeader(input);
            input.skipBytes(header.getCompressed_page_size());
            if (!header.isSetDictionary_page_header()) {
                var data = Objects.requireNonNull(header.getData_page_header());
                pages.add(new Place(
                        chunk.getStartingPos() + start,
                        (int) (input.position() - start),
                        row,
                        data.getNum_values(),
                        BY_DICTIONARY.contains(data.getEncoding())));
                row += data.getNum_values();
            }
        }
    }

    int heapBytes() {
        return 2048 + 48 * pages.size();
    }

    /** Gives all its values, a few at a time. */
    void readAll(Consumer<Block> out) {
        ColumnReader reader = readerOf(List.of(whole()));
        for (long left = chunk.getValueCount(); left > 0; left -= 256) {
            reader.prepareNextRead((int) Math.min(left, 256));
            out.accept(reader.readPrimitive().getBlock());
        }
    }

    /** The value of each of some rows, which are in ascending order. */
    List<Block> read(int[] rows) {
        List<Block> values = new ArrayList<>();
        for (Place page : pages) {
            IntPredicate hasRow = index -> index < rows.length && rows[index] < page.firstRow + page.rows;
            if (hasRow.test(values.size())) {
                Fetched data = fetch(page.position, page.length);
                ColumnReader reader = readerOf(page.needsDictionary ? List.of(dictionary(), data) : List.of(data));
                for (int next = page.firstRow; hasRow.test(values.size()); ) {
                    int row = rows[values.size()];
                    // A read that is prepared and not made is skipped.
                    reader.prepareNextRead(row - next);
                    reader.prepareNextRead(1);
                    values.add(reader.readPrimitive().getBlock().getSingleValueBlock(0));
                    next = row + 1;
                }
            }
        }
        return values;
    }

    private ColumnReader readerOf(List<Fetched> pieces) {
        ColumnReader reader = READERS.create(field, AggregatedMemoryContext.newSimpleAggregatedMemoryContext());
        reader.setPageReader(
                PageReader.createPageReader(
                        new ParquetDataSourceId(file.toString()),
                        new ChunkedInputStream(pieces),
                        chunk,
                        field.getDescriptor(),
                        null,
                        Optional.empty(),
                        Optional.empty(),
                        Integer.MAX_VALUE),
                Optional.empty());
        return reader;
    }

    private Fetched whole() {
        return fetch(chunk.getStartingPos(), chunk.getTotalSize());
    }

    private Fetched dictionary() {
        return fetch(chunk.getStartingPos(), pages.getFirst().position - chunk.getStartingPos());
    }

    private Fetched fetch(long position, long length) {
        byte[] piece = new byte[Math.toIntExact(length)];
        bytes.read(file, position, ByteBuffer.wrap(piece));
        return new Fetched(position, Slices.wrappedBuffer(piece));
    }
}
