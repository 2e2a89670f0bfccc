package dev.weft.sql.tables.parquet.write;

import com.google.common.collect.Maps;
import com.google.common.io.CountingOutputStream;
import dev.weft.sql.tables.parquet.BloomFilters;
import dev.weft.sql.tables.parquet.CutTimes;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.StoredType;
import io.airlift.units.DataSize;
import io.trino.parquet.writer.ParquetSchemaConverter;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.parquet.writer.ParquetWriterOptions;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.VarcharType;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.schema.MessageType;

/** Encodes with Trino's Parquet writer, which takes columns of any type. */
final class GeneralEncoder implements Encoder {
    private static final int SHORT_PAGE_VALUES = 2048;

    /** Bloom filters stay in memory until the file ends, at up to twice their size. Each counts as this many chunks, so a file has at most 128. */
    private static final int CHUNKS_PER_FILTER = FILE_CHUNKS / 128;

    private final List<StoredType> types;
    private final MessageType schema;
    private final int leaves;
    private final int filters;
    private final CountingOutputStream out;
    private final ChunkChoices choices;
    private final ParquetWriter writer;
    private long rows;
    private long flushes;

    GeneralEncoder(List<FileColumn> columns, long groupBytes, OutputStream out) {
        this(
                columns,
                ParquetWriterOptions.builder().setMaxBlockSize(DataSize.ofBytes(groupBytes)),
                ChunkChoices.FOR_SCANS,
                out);
    }

    /** Makes an encoder of short pages, since a lookup must unpack a whole page of each column. */
    static GeneralEncoder forLookups(List<FileColumn> columns, OutputStream out) {
        return new GeneralEncoder(
                columns,
                ParquetWriterOptions.builder()
                        .setMaxBlockSize(DataSize.ofBytes(GROUP_BYTES))
                        .setMaxPageValueCount(SHORT_PAGE_VALUES)
                        .setBatchSize(SHORT_PAGE_VALUES / 2),
                ChunkChoices.FOR_LOOKUPS,
                out);
    }

    private GeneralEncoder(
            List<FileColumn> columns, ParquetWriterOptions.Builder options, ChunkChoices choices, OutputStream out) {
        this.choices = choices;
        types = columns.stream().map(column -> new StoredType(column.type())).toList();
        var converter = new ParquetSchemaConverter(
                types.stream().map(StoredType::stored).toList(),
                columns.stream().map(FileColumn::field).toList(),
                false,
                false);
        schema = converter.getMessageType();
        leaves = schema.getColumns().size();
        Set<String> filtered = columns.stream()
                .filter(FileColumn::bloomFilter)
                .map(FileColumn::field)
                .collect(Collectors.toSet());
        filters = filtered.size();
        options.setBloomFilterColumns(filtered).setMaxBloomFilterSize(DataSize.ofBytes(BloomFilters.BYTES_MAX));
        this.out = new CountingOutputStream(out);
        writer = ScopedValue.where(ChunkChoices.CURRENT, choices)
                .call(() -> new ParquetWriter(
                        this.out,
                        schema,
                        // Trino gives no filter to a text whose length is limited.
                        Maps.transformValues(
                                converter.getPrimitiveTypes(),
                                type -> type instanceof VarcharType ? VarcharType.VARCHAR : type),
                        options.setMaxRowGroupRowCount(GROUP_ROWS).build(),
                        CompressionCodec.SNAPPY,
                        CutTimes.STRICT_WRITER,
                        Optional.empty(),
                        Optional.empty()));
    }

    @Override
    public void write(Page page) throws IOException {
        Block[] blocks = new Block[types.size()];
        Arrays.setAll(blocks, channel -> types.get(channel).encode(page.getBlock(channel)));
        long before = out.getCount();
        choosing(() -> writer.write(new Page(page.getPositionCount(), blocks)));
        rows += page.getPositionCount();
        flushes += out.getCount() > before ? 1 : 0;
    }

    /**
     * Estimates the chunks, since Trino's writer does not say when it ends a row group. It puts out bytes only then,
     * but holds back a few thousand.
     */
    @Override
    public long chunks() {
        return (leaves + (long) CHUNKS_PER_FILTER * filters) * endedGroups();
    }

    private long endedGroups() {
        return Math.max(flushes, rows / GROUP_ROWS);
    }

    @Override
    public void endGroup() throws IOException {
        if (GroupEnding.rowsInOpenGroup(writer) > 0) {
            choosing(() -> GroupEnding.end(writer));
            flushes++;
        }
    }

    @Override
    public long writtenBytes() {
        return writer.getEstimatedWrittenBytes();
    }

    @Override
    public long heapBytes() {
        return writer.getRetainedBytes() + (endedGroups() + 1) * filters * 2 * BloomFilters.BYTES_MAX;
    }

    @Override
    public void finish() throws IOException {
        choosing(writer::close);
    }

    private interface Step {
        void run() throws IOException;
    }

    private void choosing(Step step) throws IOException {
        ScopedValue.where(ChunkChoices.CURRENT, choices).call(() -> {
            step.run();
            return this;
        });
    }

    MessageType schema() {
        return schema;
    }

    /** The file's footer, which exists once the encoder has finished. */
    FileMetaData footer() {
        return writer.getFileMetaData();
    }
}
