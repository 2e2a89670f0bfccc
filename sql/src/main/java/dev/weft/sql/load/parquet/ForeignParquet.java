package dev.weft.sql.load.parquet;

import static io.trino.memory.context.AggregatedMemoryContext.newSimpleAggregatedMemoryContext;

import io.airlift.units.DataSize;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.Column;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.metadata.PrunedBlockMetadata;
import io.trino.parquet.reader.MetadataReader;
import io.trino.parquet.reader.ParquetReader;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.connector.ColumnMetadata;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.schema.MessageType;
import org.joda.time.DateTimeZone;

/** A Parquet file whose schema is whatever its footer says. */
public final class ForeignParquet {
    /** Everything that opening a file reads lies within so many bytes of its end. */
    public static final long FOOTER_BYTES_MAX = 15 << 20;

    static final int BATCH_ROWS_MAX = 8192;

    private static final ParquetReaderOptions OPTIONS = ParquetReaderOptions.builder()
            .withMaxReadBlockRowCount(BATCH_ROWS_MAX)
            .withSmallFileThreshold(DataSize.ofBytes(0))
            .withMaxFooterReadSize(DataSize.ofBytes(FOOTER_BYTES_MAX))
            .withMaxReadBlockSize(DataSize.valueOf("2MB"))
            .withMaxBufferSize(DataSize.valueOf("2MB"))
            .build();

    @FunctionalInterface
    public interface Bytes {
        /** Fills what remains of the buffer. */
        void read(long position, ByteBuffer into) throws IOException;
    }

    /** Where a row group's bytes lie; {@code end} is exclusive. */
    public record Extent(long start, long end) {}

    private final Inspection inspection;
    private final ParquetDataSource source;
    private final ParquetMetadata footer;
    private final MessageType schema;
    private final MessageColumnIO root;

    public ForeignParquet(String name, long size, Bytes bytes) throws IOException {
        source = new AbstractParquetDataSource(new ParquetDataSourceId(name), size, OPTIONS) {
            @Override
            protected void readInternal(long position, byte[] buffer, int offset, int length) throws IOException {
                bytes.read(position, ByteBuffer.wrap(buffer, offset, length));
            }
        };
        inspection = new Inspection(source.getId(), size, bytes);
        inspection.checkFooter();
        footer = MetadataReader.readFooter(source, OPTIONS, Optional.empty(), Optional.empty());
        schema = footer.getFileMetaData().getSchema();
        root = ParquetTypeUtils.getColumnIO(schema, schema);
    }

    public List<ColumnMetadata> columns() {
        List<ColumnMetadata> columns = new ArrayList<>();
        for (int index = 0; index < root.getChildrenCount(); index++) {
            columns.add(new ColumnMetadata(root.getChild(index).getName(), ParquetTypes.of(root.getChild(index))));
        }
        return columns;
    }

    public List<Extent> rowGroups() throws IOException {
        return footer.getBlocks().stream().map(ForeignParquet::extent).toList();
    }

    /** Reads all of {@link #columns}. */
    public ParquetReader read(int rowGroup) throws IOException {
        BlockMetadata group = footer.getBlocks().get(rowGroup);
        inspection.checkPages(group, schema);
        List<Column> fields = new ArrayList<>();
        for (ColumnMetadata column : columns()) {
            var field = ParquetTypeUtils.constructField(column.getType(), root.getChild(fields.size()));
            fields.add(new Column(column.getName(), field.orElseThrow()));
        }
        var chunks = PrunedBlockMetadata.createPrunedColumnsMetadata(
                group, source.getId(), ParquetTypeUtils.getDescriptors(schema, schema));
        return new ParquetReader(
                Optional.ofNullable(footer.getFileMetaData().getCreatedBy()),
                fields,
                false,
                List.of(new RowGroupInfo(chunks, group.fileRowCountOffset(), Optional.empty())),
                source,
                DateTimeZone.UTC,
                newSimpleAggregatedMemoryContext(),
                OPTIONS,
                failure ->
                        failure instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(failure),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    private static Extent extent(BlockMetadata group) {
        return new Extent(
                group.columns().stream()
                        .mapToLong(chunk -> chunk.getStartingPos())
                        .min()
                        .orElse(0),
                group.columns().stream()
                        .mapToLong(chunk -> chunk.getStartingPos() + chunk.getTotalSize())
                        .max()
                        .orElse(0));
    }
}
