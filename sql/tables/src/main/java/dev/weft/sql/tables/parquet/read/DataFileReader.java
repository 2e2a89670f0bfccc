package dev.weft.sql.tables.parquet.read;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.collect.ListMultimap;
import dev.weft.sql.spi.table.RowSizes;
import dev.weft.sql.tables.parquet.BloomFilters;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.sql.tables.parquet.Vectors;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.units.DataSize;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.ChunkReader;
import io.trino.parquet.Column;
import io.trino.parquet.DiskRange;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.predicate.PredicateUtils;
import io.trino.parquet.reader.MetadataReader;
import io.trino.parquet.reader.ParquetReader;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.block.Block;
import io.trino.spi.block.RowBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TypeUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.io.PrimitiveColumnIO;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.joda.time.DateTimeZone;
import org.roaringbitmap.RoaringBitmap;

/** Reads the row groups that start in a range of one Parquet file. A column is fetched and decoded only if it is asked for. */
public final class DataFileReader implements ConnectorPageSource {
    /** The column to ask for to get each row's file and its position there. No stored field has such a name. */
    public static final FileColumn ROW_ID = new FileColumn(
            "$row_id", RowType.from(List.of(RowType.field("file", VARCHAR), RowType.field("position", BIGINT))));

    private static final int RANGES_PER_COLUMN_MAX = 1000;
    private static final ParquetReaderOptions OPTIONS = ParquetReaderOptions.builder()
            .withMaxReadBlockSize(DataSize.of(4, DataSize.Unit.MEGABYTE))
            .withSmallFileThreshold(DataSize.of(256, DataSize.Unit.KILOBYTE))
            // Trino's limits guard against strangers' files. Ours hold confirmed rows, which must never be refused.
            .withMaxFooterReadSize(DataSize.ofBytes(Integer.MAX_VALUE))
            .withMaxPageReadSize(DataSize.ofBytes(Integer.MAX_VALUE))
            .build();

    /**
     * Pages of vectors are kept this small, so that they stay in the processor's cache while they are used. So are pages of wide
     * rows, of which only the average size is known, so that a run of rows that are far wider still fits.
     */
    private static final long PAGE_BYTES = 256 << 10;

    /** A row group that is no larger than this once decoded cannot make a page that is too large. */
    private static final long HARMLESS_GROUP_BYTES = 32 << 20;

    /** What a decoded value takes at most, besides a text's characters: itself or its offset, and the levels of its nesting. */
    private static final int VALUE_BYTES = 16;

    private final AggregatedMemoryContext memory = AggregatedMemoryContext.newSimpleAggregatedMemoryContext();
    private final List<Function<SourcePage, Block>> outputs = new ArrayList<>();
    private final List<VectorColumn> vectors = new ArrayList<>();
    private final MemoryContext accounting;
    private final RoaringBitmap deleted;
    private final StoreSource source;
    private final ParquetMetadata footer;
    private final List<RowGroupInfo> groups;
    private final ParquetReader reader;
    private long vectorRowBytes;
    private long completedRows;
    private boolean finished;

    /** Where files are read from: the store, or something in front of it. */
    public interface Bytes {
        void read(FileRef file, long position, ByteBuffer into);

        /** A file's footer as it is stored. The supplier reads it, unless it is at hand. */
        default Slice footer(FileRef file, Supplier<Slice> read) {
            return read.get();
        }
    }

    /**
     * @param deleted the positions of the rows to leave out
     * @param rowBytes the average size in memory of these columns of a row, vectors aside, or 0 if it is not known
     * @param predicate is keyed by field; row groups that cannot satisfy it are skipped
     */
    public DataFileReader(
            Bytes bytes,
            FileRef file,
            RoaringBitmap deleted,
            long start,
            long length,
            List<FileColumn> columns,
            long rowBytes,
            TupleDomain<String> predicate,
            MemoryContext accounting) {
        this.accounting = accounting;
        this.deleted = deleted;
        source = new StoreSource(bytes, file);
        try {
            footer = source.footer();
            MessageType schema = footer.getFileMetaData().getSchema();
            MessageType requested = new MessageType(
                    schema.getName(),
                    columns.stream()
                            .flatMap(DataFileReader::fieldsOf)
                            .distinct()
                            .filter(schema::containsField)
                            .map(schema::getType)
                            .toList());
            groups = rowGroups(requested, start, length, asStored(predicate, columns));
            List<Column> stored =
                    planOutputs(bytes, file, columns, ParquetTypeUtils.getColumnIO(schema, requested), groups);
            reader = new ParquetReader(
                    Optional.ofNullable(footer.getFileMetaData().getCreatedBy()),
                    stored,
                    columns.contains(ROW_ID) || !vectors.isEmpty(),
                    groups,
                    source,
                    DateTimeZone.UTC,
                    memory,
                    options(widestRowBytes(groups, stored, rowBytes)),
                    failure ->
                            failure instanceof RuntimeException unchecked ? unchecked : new RuntimeException(failure),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static ParquetMetadata footerOf(Bytes bytes, FileRef file) {
        try {
            return new StoreSource(bytes, file).footer();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<String> fieldsOf(FileColumn column) {
        FileColumn stored = storedAs(column);
        return stored.equals(column)
                ? Stream.of(column.field())
                : Stream.of(stored.field(), stored.hashes().field());
    }

    /** The stored column behind a requested one: for stubs that is their vector, and for any other column itself. */
    private static FileColumn storedAs(FileColumn column) {
        return VectorStubs.vectorFieldOf(column.field())
                .map(field -> new FileColumn(field, Vectors.TYPE))
                .orElse(column);
    }

    /** Decides where each output comes from, and returns the columns that must be read for them. */
    private List<Column> planOutputs(
            Bytes bytes, FileRef file, List<FileColumn> columns, MessageColumnIO available, List<RowGroupInfo> groups) {
        List<Column> stored = new ArrayList<>();
        for (FileColumn column : columns) {
            FileColumn origin = storedAs(column);
            if (column.equals(ROW_ID)) {
                Block name = TypeUtils.writeNativeValue(VARCHAR, Slices.utf8Slice(file.toString()));
                outputs.add(page -> RowBlock.fromFieldBlocks(
                        page.getPositionCount(),
                        new Block[] {RunLengthEncodedBlock.create(name, page.getPositionCount()), rowNumbers(page)}));
            } else if (available.getChild(origin.field()) == null) {
                // The column was added after the file was written.
                outputs.add(page -> RunLengthEncodedBlock.create(column.type(), null, page.getPositionCount()));
            } else if (origin.isVector()) {
                var vector =
                        new VectorColumn(source, file, new PageWindow(bytes), elementsOf(origin, available), groups);
                vectors.add(vector);
                outputs.add(column.isVector() ? values(vector) : stubs(vector, origin, available, stored));
            } else {
                outputs.add(readByTrino(column, available, stored));
            }
        }
        return stored;
    }

    private Function<SourcePage, Block> values(VectorColumn vector) {
        vectorRowBytes += vector.rowBytesMax();
        return page -> vector.read(rowNumbers(page));
    }

    private Function<SourcePage, Block> stubs(
            VectorColumn vector, FileColumn origin, MessageColumnIO available, List<Column> stored) {
        Function<SourcePage, Block> hashes = readByTrino(origin.hashes(), available, stored);
        return page -> vector.stubs(rowNumbers(page), hashes.apply(page));
    }

    private Function<SourcePage, Block> readByTrino(FileColumn column, MessageColumnIO available, List<Column> stored) {
        StoredType type = column.storedIn(footer);
        int channel = stored.size();
        stored.add(new Column(
                column.field(),
                ParquetTypeUtils.constructField(type.stored(), available.getChild(column.field()))
                        .orElseThrow()));
        return page -> type.decode(page.getBlock(channel));
    }

    private static Block rowNumbers(SourcePage page) {
        return page.getBlock(page.getChannelCount() - 1);
    }

    private static ColumnDescriptor elementsOf(FileColumn column, MessageColumnIO available) {
        return available.getLeaves().stream()
                .map(PrimitiveColumnIO::getColumnDescriptor)
                .filter(leaf -> leaf.getPath()[0].equals(column.field()))
                .findFirst()
                .orElseThrow();
    }

    /**
     * The average size of a decoded row in the row group where that is greatest, or 0 if all groups are harmless. The footer
     * knows how many values there are, but only the manifest knows the size of texts that are stored once and repeated.
     */
    private static long widestRowBytes(List<RowGroupInfo> groups, List<Column> stored, long averageRowBytes) {
        Set<String> fields = stored.stream().map(Column::name).collect(Collectors.toSet());
        long widest = 0;
        for (RowGroupInfo group : groups) {
            long rows = Math.max(1, group.prunedBlockMetadata().getRowCount());
            long byFooter = group.prunedBlockMetadata().getColumns().stream()
                    .filter(chunk -> fields.contains(chunk.getPath().toArray()[0]))
                    .mapToLong(chunk -> chunk.getValueCount() * VALUE_BYTES + chunk.getTotalUncompressedSize())
                    .sum();
            long bytes = Math.max(byFooter, rows * averageRowBytes);
            widest = bytes > HARMLESS_GROUP_BYTES ? Math.max(widest, bytes / rows) : widest;
        }
        return widest;
    }

    /**
     * The options for Trino's reader. It sizes pages by what it has decoded so far. That leaves out the vectors, and any column
     * that a filter has not yet let through, so we limit the rows.
     */
    private ParquetReaderOptions options(long storedRowBytes) {
        int rows = Math.clamp(
                PAGE_BYTES / Math.max(1, vectorRowBytes + storedRowBytes), 1, OPTIONS.getMaxReadBlockRowCount());
        return ParquetReaderOptions.builder(OPTIONS)
                .withMaxReadBlockRowCount(rows)
                .build();
    }

    private static TupleDomain<String> asStored(TupleDomain<String> predicate, List<FileColumn> columns) {
        return predicate.transformDomains((field, wanted) -> columns.stream()
                .filter(column -> column.field().equals(field))
                .findFirst()
                .map(column -> column.cutTimes().possiblyIn(wanted))
                .orElse(wanted));
    }

    private List<RowGroupInfo> rowGroups(MessageType requested, long start, long length, TupleDomain<String> predicate)
            throws IOException {
        Map<List<String>, ColumnDescriptor> descriptors =
                ParquetTypeUtils.getDescriptors(footer.getFileMetaData().getSchema(), requested);
        TupleDomain<ColumnDescriptor> usable = predicate
                .filter((field, _) -> descriptors.containsKey(List.of(field)))
                .transformDomains((_, wanted) -> new StoredType(wanted.getType()).forRowGroups(wanted))
                .transformKeys(field -> descriptors.get(List.of(field)));
        return PredicateUtils.getFilteredRowGroups(
                start,
                length,
                source,
                footer,
                List.of(usable),
                List.of(PredicateUtils.buildPredicate(requested, usable, descriptors, DateTimeZone.UTC)),
                descriptors,
                DateTimeZone.UTC,
                RANGES_PER_COLUMN_MAX,
                ParquetReaderOptions.builder(OPTIONS)
                        .withBloomFilter(usable.getDomains().orElse(Map.of()).entrySet().stream()
                                .allMatch(wanted -> BloomFilters.hashesAlike(
                                        wanted.getKey(), wanted.getValue().getType())))
                        .build());
    }

    /** A bound on the size of these columns of a row, before any is read: no row is larger than its unpacked row group, or than may be stored. */
    public long rowBytesMax() {
        long largestGroup = groups.stream()
                .mapToLong(group -> group.prunedBlockMetadata().getColumns().stream()
                        .mapToLong(ColumnChunkMetadata::getTotalUncompressedSize)
                        .sum())
                .max()
                .orElse(0);
        return Math.min(largestGroup, RowSizes.ROW_BYTES_MAX);
    }

    public boolean hasGroups() {
        return !groups.isEmpty();
    }

    /** Where its row groups start: first that with a field's least or greatest stored value, and last those without bounds. */
    public List<Long> groupStartsBy(String field, boolean descending) {
        Comparator<Statistics<?>> order = (left, right) -> descending
                ? compare(left.type(), right.genericGetMax(), left.genericGetMax())
                : compare(left.type(), left.genericGetMin(), right.genericGetMin());
        NavigableMap<Long, Long> starts = groupStartsByFirstRow();
        return groups.stream()
                .sorted(Comparator.comparing(group -> boundsOf(group, field), Comparator.nullsLast(order)))
                .map(group -> starts.get(group.fileRowOffset()))
                .toList();
    }

    /** Where the row group of the latest page starts. */
    public long startOfCurrentGroup() {
        return groupStartsByFirstRow().floorEntry(reader.lastBatchStartRow()).getValue();
    }

    private NavigableMap<Long, Long> groupStartsByFirstRow() {
        NavigableMap<Long, Long> starts = new TreeMap<>();
        try {
            footer.getBlocks()
                    .forEach(group -> starts.put(
                            group.fileRowCountOffset(),
                            group.columns().getFirst().getStartingPos()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return starts;
    }

    private static Statistics<?> boundsOf(RowGroupInfo group, String field) {
        return group.prunedBlockMetadata().getColumns().stream()
                .filter(chunk -> chunk.getPath().toDotString().equals(field))
                .<Statistics<?>>map(ColumnChunkMetadata::getStatistics)
                .filter(bounds -> bounds != null && bounds.hasNonNullValue())
                .findFirst()
                .orElse(null);
    }

    private static int compare(PrimitiveType type, Object left, Object right) {
        return type.comparator().compare(left, right);
    }

    @Override
    public SourcePage getNextSourcePage() {
        try {
            while (!finished && reader.nextPage() instanceof SourcePage stored) {
                accounting.setBytes(memory.getBytes() + source.window.heapBytes() + ofWindows(PageWindow::heapBytes));
                SourcePage page = LivePage.of(stored, reader.lastBatchStartRow(), deleted);
                if (page.getPositionCount() > 0) {
                    completedRows += page.getPositionCount();
                    return new MappedPage(page, outputs);
                }
            }
            close();
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public long getCompletedBytes() {
        return source.getReadBytes() + ofWindows(PageWindow::bytesRead);
    }

    private long ofWindows(ToLongFunction<PageWindow> figure) {
        return vectors.stream().map(VectorColumn::window).mapToLong(figure).sum();
    }

    @Override
    public OptionalLong getCompletedPositions() {
        return OptionalLong.of(completedRows);
    }

    @Override
    public long getReadTimeNanos() {
        return source.getReadTimeNanos();
    }

    @Override
    public void close() {
        if (!finished) {
            finished = true;
            accounting.setBytes(0);
            try {
                reader.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static final class StoreSource extends AbstractParquetDataSource {
        /** A longer read wastes too little of its two outer units to be worth a copy. */
        private static final int WINDOW_BYTES_MAX = 8 * Store.READ_UNIT_BYTES;

        private final Bytes bytes;
        private final FileRef file;
        private final FileWindow window;

        StoreSource(Bytes bytes, FileRef file) {
            super(new ParquetDataSourceId(file.toString()), file.size(), OPTIONS);
            this.bytes = bytes;
            this.file = file;
            window = new FileWindow(bytes);
        }

        ParquetMetadata footer() throws IOException {
            Slice stored = bytes.footer(file, () -> {
                try {
                    return MetadataReader.readFooterBytes(this, OPTIONS);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            return MetadataReader.parseFooter(getId(), file.size(), stored, Optional.empty(), Optional.empty());
        }

        @Override
        public <K> ListMultimap<K, ChunkReader> planChunksRead(
                ListMultimap<K, DiskRange> ranges, AggregatedMemoryContext memory) {
            return ChunkReads.plan(this, ranges, memory);
        }

        @Override
        protected void readInternal(long position, byte[] buffer, int offset, int length) {
            // The store refuses a read beyond the file's end.
            if (length > WINDOW_BYTES_MAX || position + length > file.size()) {
                bytes.read(
                        file, position, ByteBuffer.wrap(buffer, offset, length).slice());
            } else {
                window.view(file, position, length, 0).getBytes(0, buffer, offset, length);
            }
        }
    }
}
