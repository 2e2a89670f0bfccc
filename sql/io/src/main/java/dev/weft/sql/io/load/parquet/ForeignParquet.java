package dev.weft.sql.io.load.parquet;

import static io.trino.memory.context.AggregatedMemoryContext.newSimpleAggregatedMemoryContext;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.airlift.units.DataSize;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.Column;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.metadata.PrunedBlockMetadata;
import io.trino.parquet.reader.ParquetReader;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.type.Type;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.schema.MessageType;
import org.joda.time.DateTimeZone;

/** A Parquet file whose schema is whatever its footer says. */
public final class ForeignParquet {

    private static final int BATCH_ROWS_MAX = 8192;
    private static final int BUFFER_BYTES_MIN = 32 << 10;
    private static final int BUFFER_BYTES_MAX = 2 << 20;
    private static final int ALL_BUFFERS_BYTES = 16 << 20;

    @FunctionalInterface
    public interface Bytes {
        /** Fills what remains of the buffer. */
        void read(long position, ByteBuffer into) throws IOException;
    }

    /** A reader whose filter may spare it some row groups. */
    @FunctionalInterface
    public interface Skipping {
        boolean skipsRowGroupAt(long start) throws IOException;
    }

    /** Some work with a file that is open. Its result must not keep the file, whose memory is counted only meanwhile. */
    @FunctionalInterface
    public interface Work<T> {
        T run(ForeignParquet file) throws IOException;
    }

    /** Where some of a file's bytes lie; {@code end} is exclusive. */
    public record Extent(long start, long end) {
        long length() {
            return end - start;
        }
    }

    /** All that is needed to read one row group without a look at the others. */
    public record Group(Extent pages, FooterIndex footer) {
        public boolean needs(long start, long end) {
            return Stream.concat(Stream.of(pages), footer.parts().map(FooterIndex.Part::extent))
                    .anyMatch(own -> own.start() < end && start < own.end());
        }
    }

    /**
     * How a connector may read a file that has passed its {@link #check}.
     *
     * @param batchRows how many rows fit in a batch, whichever come together
     * @param believesStatistics whether a filter may skip row groups by what the footer says of them
     */
    public record Terms(int batchRows, boolean believesStatistics) {
        public static final Terms ANY = new Terms(Integer.MAX_VALUE, true);

        public Terms and(Terms other) {
            return new Terms(Math.min(batchRows, other.batchRows), believesStatistics && other.believesStatistics);
        }
    }

    /** @param bytes the most that its reader holds at once */
    public record Inspected(long bytes, Callable<ParquetReader> open) {}

    private final SizeInspection inspection;
    private final FooterIndex index;
    private final ParquetMetadata footer;
    private final MessageType schema;
    private final MessageColumnIO root;
    private final Supplier<ParquetTypes> types;

    private ForeignParquet(SizeInspection inspection, FooterReader reader, FooterIndex index) throws IOException {
        this.inspection = inspection;
        this.index = index;
        footer = new ParquetMetadata(reader.parse(index), inspection.name(), Optional.empty());
        schema = footer.getFileMetaData().getSchema();
        root = ParquetTypeUtils.getColumnIO(schema, schema);
        types = Suppliers.memoize(() -> new ParquetTypes(footer));
    }

    /** Opens a file for some work, once there is room for its footer. */
    public static <T> T with(String name, long size, Bytes bytes, Work<T> work) throws IOException {
        return with(new SizeInspection(new ParquetDataSourceId(name), size, bytes), FooterIndex::bytesInTurn, work);
    }

    /** Also keeps room for a connector's reader, which parses the whole footer at once when the work opens it. */
    public static <T> T besideConnector(String name, long size, Bytes bytes, Work<T> work) throws IOException {
        return with(
                new SizeInspection(new ParquetDataSourceId(name), size, bytes),
                index -> Math.max(index.bytesInTurn(), index.bytesAtOnce()),
                work);
    }

    /** Opens a file as if it had only one of its row groups. */
    public static <T> T withGroup(String name, long size, Bytes bytes, Group group, Work<T> work) throws IOException {
        var file = new SizeInspection(new ParquetDataSourceId(name), size, bytes);
        FooterIndex index = group.footer();
        return run(file, new FooterReader(file, index.groups().getFirst().extent()), index, index.bytesInTurn(), work);
    }

    private static <T> T with(SizeInspection file, ToLongFunction<FooterIndex> memory, Work<T> work)
            throws IOException {
        var reader = new FooterReader(file, file.footer());
        FooterIndex index = reader.index();
        return run(file, reader, index, memory.applyAsLong(index), whole -> {
            JoinedFiles.refuse(
                    file,
                    whole.footer.getParquetMetadata().getRow_groups(),
                    index.before().extent().start());
            return work.run(whole);
        });
    }

    private static <T> T run(SizeInspection file, FooterReader reader, FooterIndex index, long bytes, Work<T> work)
            throws IOException {
        ParquetLimits.requireFit(bytes, ParquetLimits.FILE_BYTES, TooLargeException.FOOTER);
        try {
            return ParquetLimits.FOOTERS.holding(bytes, () -> work.run(new ForeignParquet(file, reader, index)));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    public long rows() {
        return ParquetTypes.groupsWithRows(footer)
                .mapToLong(RowGroup::getNum_rows)
                .sum();
    }

    public boolean hasRows() {
        return ParquetTypes.groupsWithRows(footer).findAny().isPresent();
    }

    /** The names of all columns, in lower case, whatever their types. */
    public List<String> names() {
        return Stream.concat(schema.getFields().stream().map(field -> field.getName()), unstoredIndex().stream())
                .toList();
    }

    private Optional<String> unstoredIndex() {
        return PandasNote.unstoredIndex(footer.getFileMetaData().getKeyValueMetaData(), this::rows)
                .filter(name -> !schema.containsField(name));
    }

    public SequencedMap<String, FileType> columns() {
        return columns(_ -> true);
    }

    /** The wanted columns by their names, in lower case. The others may be of types that cannot be read. */
    public SequencedMap<String, FileType> columns(Predicate<String> wanted) {
        unstoredIndex().filter(wanted).ifPresent(name -> {
            throw new Refusal("pandas has stored its index " + name
                    + " only as a note; write the file with index=True, or with index=False to do without it");
        });
        SequencedMap<String, FileType> columns = new LinkedHashMap<>();
        for (int index = 0; index < root.getChildrenCount(); index++) {
            ColumnIO column = root.getChild(index);
            if (wanted.test(column.getName())
                    && columns.put(column.getName(), types.get().ofColumn(column)) != null) {
                throw new Refusal("it has two columns named " + column.getName());
            }
        }
        return columns;
    }

    /**
     * Checks some columns, in the row groups that begin within a range of bytes, before another reader takes them up. It compares
     * their pages' checksums, if they have any, and refuses pages and rows that do not fit, unless that reader skips them.
     *
     * @param filtered those by whose statistics that reader might skip row groups
     */
    public Terms check(ReadFields<?> fields, ReadFields<?> filtered, long start, long end, Skipping reader)
            throws IOException {
        Function<BlockMetadata, List<ColumnChunkMetadata>> read = chunksOf(fields);
        List<BlockMetadata> groups = groups(start, end - start);
        String writer = Strings.nullToEmpty(footer.getFileMetaData().getCreatedBy());
        boolean believesStatistics = groups.stream()
                .map(chunksOf(filtered))
                .flatMap(List::stream)
                .allMatch(chunk -> FooterClaims.hasCredibleStatistics(writer, chunk, columnOf(chunk)));
        int batchRows = BATCH_ROWS_MAX;
        for (BlockMetadata group : groups) {
            try {
                batchRows = Math.min(batchRows, check(read.apply(group)));
            } catch (TooLargeException e) {
                if (!believesStatistics
                        || !reader.skipsRowGroupAt(group.columns().getFirst().getStartingPos())) {
                    throw e;
                }
            }
        }
        return new Terms(batchRows, believesStatistics);
    }

    private Function<BlockMetadata, List<ColumnChunkMetadata>> chunksOf(ReadFields<?> fields) {
        Predicate<List<String>> isWanted = fields.chunksIn(schema);
        return group -> group.columns().stream()
                .filter(chunk -> isWanted.test(List.of(chunk.getPath().toArray())))
                .toList();
    }

    /** Only the chunks that may take more than their share are read in full, which those of most files cannot. */
    private int check(List<ColumnChunkMetadata> chunks) throws IOException {
        long share = Math.min(ParquetLimits.PAGE_BYTES, ParquetLimits.FILE_BYTES / Math.max(1, chunks.size()));
        long pageBytes = 0;
        long rowBytes = 1;
        for (ColumnChunkMetadata chunk : chunks) {
            ChunkInspection pages = pagesOf(chunk, ParquetLimits.FILE_BYTES);
            if (pages.isSurelyWithin(share, BATCH_ROWS_MAX)) {
                pages.compareChecksums();
            } else {
                ChunkInspection.Demand demand = pages.demand();
                pageBytes += demand.pageBytes();
                ParquetLimits.requireFit(pageBytes, ParquetLimits.FILE_BYTES, "its pages are");
                ParquetLimits.requireFit(demand.rowBytes(), ParquetLimits.FILE_BYTES - rowBytes, "its rows may be");
                rowBytes += demand.rowBytes();
            }
        }
        return Math.clamp(ParquetLimits.PAGE_BYTES / rowBytes, 1, BATCH_ROWS_MAX);
    }

    private ChunkInspection pagesOf(ColumnChunkMetadata chunk, long pageBytesMax) {
        return new ChunkInspection(inspection, chunk, columnOf(chunk), pageBytesMax);
    }

    private ColumnDescriptor columnOf(ColumnChunkMetadata chunk) {
        return schema.getColumnDescription(chunk.getPath().toArray());
    }

    /** The row groups that have rows. */
    public List<Group> rowGroups() {
        List<Group> groups = new ArrayList<>();
        List<RowGroup> entries = footer.getParquetMetadata().getRow_groups();
        for (int number = 0; number < entries.size(); number++) {
            RowGroup entry = entries.get(number);
            if (entry.getNum_rows() != 0) {
                groups.add(new Group(extent(entry), index.only(number)));
            }
        }
        return groups;
    }

    /** A row group without rows may have no pages either, and then its offsets point nowhere. */
    private List<BlockMetadata> groups(long start, long length) throws IOException {
        if (!hasRows()) {
            return List.of();
        }
        List<BlockMetadata> groups = footer.getBlocks(start, length).stream()
                .filter(group -> group.rowCount() != 0)
                .toList();
        for (BlockMetadata group : groups) {
            for (ColumnChunkMetadata chunk : group.columns()) {
                FooterClaims.requireValuesFor(group.rowCount(), chunk, columnOf(chunk));
            }
        }
        return groups;
    }

    /** Prepares to read all columns as they are stored. */
    public Inspected inspect() throws IOException {
        return inspect(Maps.transformEntries(
                columns(),
                (name, own) -> own.readAs(name, own.type()).orElseThrow().stored()));
    }

    /**
     * Prepares to read columns of a file that was opened {@link #withGroup}, in their given order, and in batches that fit whichever rows come together.
     *
     * @param stored each as a {@link FileType.Reading} asks for it
     */
    public Inspected inspect(Map<String, Type> stored) throws IOException {
        BlockMetadata group = Iterables.getOnlyElement(groups(0, Long.MAX_VALUE));
        SizeInspection.require(!group.columns().isEmpty(), "it has no columns");
        int bufferBytes = Math.clamp(ALL_BUFFERS_BYTES / group.columns().size(), BUFFER_BYTES_MIN, BUFFER_BYTES_MAX);
        long openBytes = 0;
        long rowBytes = 0;
        for (ColumnChunkMetadata chunk : group.columns()) {
            ChunkInspection.Demand demand =
                    pagesOf(chunk, ParquetLimits.PAGE_BYTES).demand();
            openBytes += demand.pageBytes() + Math.min(bufferBytes, chunk.getTotalSize());
            ParquetLimits.requireFit(openBytes, ParquetLimits.FILE_BYTES, "its pages are");
            ParquetLimits.requireFit(demand.rowBytes(), ParquetLimits.PAGE_BYTES - rowBytes, "its rows may be");
            rowBytes += demand.rowBytes();
        }
        int batchRows = Math.clamp(ParquetLimits.PAGE_BYTES / rowBytes, 1, BATCH_ROWS_MAX);
        return new Inspected(openBytes + batchRows * rowBytes, opener(group, stored, options(batchRows, bufferBytes)));
    }

    /**
     * Returns a way to open the reader later. It does not keep the footer, which may be large, while it waits for its
     * turn.
     */
    private Callable<ParquetReader> opener(BlockMetadata group, Map<String, Type> stored, ParquetReaderOptions options)
            throws IOException {
        List<Column> fields = new ArrayList<>();
        stored.forEach((name, type) -> fields.add(new Column(
                name, ParquetTypeUtils.constructField(type, root.getChild(name)).orElseThrow())));
        ParquetDataSource source = source(inspection, options);
        var chunks = PrunedBlockMetadata.createPrunedColumnsMetadata(
                group, source.getId(), ParquetTypeUtils.getDescriptors(schema, schema));
        Optional<String> writer = Optional.ofNullable(footer.getFileMetaData().getCreatedBy());
        return () -> new ParquetReader(
                writer,
                fields,
                false,
                List.of(new RowGroupInfo(chunks, group.fileRowCountOffset(), Optional.empty())),
                source,
                DateTimeZone.UTC,
                newSimpleAggregatedMemoryContext(),
                options,
                failure ->
                        failure instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(failure),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    private static ParquetReaderOptions options(int batchRows, int bufferBytes) {
        return ParquetReaderOptions.builder()
                .withMaxReadBlockRowCount(batchRows)
                .withSmallFileThreshold(DataSize.ofBytes(0))
                .withMaxReadBlockSize(DataSize.valueOf("2MB"))
                .withMaxBufferSize(DataSize.ofBytes(bufferBytes))
                .build();
    }

    private static ParquetDataSource source(SizeInspection file, ParquetReaderOptions options) {
        return new AbstractParquetDataSource(file.name(), file.size(), options) {
            @Override
            protected void readInternal(long position, byte[] buffer, int offset, int length) throws IOException {
                file.bytes().read(position, ByteBuffer.wrap(buffer, offset, length));
            }
        };
    }

    static Extent extent(RowGroup group) {
        var bounds = new LongSummaryStatistics();
        for (ColumnChunk column : group.getColumns()) {
            ColumnMetaData chunk = column.getMeta_data();
            long dictionary = chunk.getDictionary_page_offset();
            long start =
                    dictionary > 0 ? Math.min(dictionary, chunk.getData_page_offset()) : chunk.getData_page_offset();
            bounds.accept(start);
            bounds.accept(start + chunk.getTotal_compressed_size());
        }
        return new Extent(bounds.getMin(), bounds.getMax());
    }
}
