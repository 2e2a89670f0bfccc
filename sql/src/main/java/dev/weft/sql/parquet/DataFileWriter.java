package dev.weft.sql.parquet;

import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import io.airlift.units.DataSize;
import io.trino.parquet.writer.ParquetSchemaConverter;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.parquet.writer.ParquetWriterOptions;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.CompressionCodec;

/** Writes one Parquet file. */
public final class DataFileWriter implements AutoCloseable {
    /** A lookup decodes a whole row group, and a small node must hold several at once. */
    private static final ParquetWriterOptions OPTIONS = ParquetWriterOptions.builder()
            .setMaxBlockSize(DataSize.of(16, DataSize.Unit.MEGABYTE))
            .setMaxRowGroupRowCount(131_072)
            .build();

    private final List<StoredType> types;
    private final Destination destination;
    private final ParquetWriter writer;
    private long sizeIfComplete = Long.MAX_VALUE;
    private FileWriter file;

    /** Chooses where a file goes, at the last moment. */
    public interface Destination {
        /** @param bytes the file's size if it is known by now, or else {@code Long.MAX_VALUE} */
        FileWriter open(long bytes);
    }

    public DataFileWriter(List<FileColumn> columns, Destination destination) {
        this.types =
                columns.stream().map(column -> new StoredType(column.type())).toList();
        this.destination = destination;
        ParquetSchemaConverter schema = new ParquetSchemaConverter(
                types.stream().map(StoredType::stored).toList(),
                columns.stream().map(FileColumn::field).toList(),
                false,
                false);
        this.writer = new ParquetWriter(
                new Output(),
                schema.getMessageType(),
                schema.getPrimitiveTypes(),
                OPTIONS,
                CompressionCodec.SNAPPY,
                "weft",
                Optional.empty(),
                Optional.empty());
    }

    public void write(Page page) {
        Block[] blocks = new Block[types.size()];
        Arrays.setAll(blocks, channel -> types.get(channel).encode(page.getBlock(channel)));
        try {
            writer.write(new Page(page.getPositionCount(), blocks));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long writtenBytes() {
        return writer.getEstimatedWrittenBytes();
    }

    public long heapBytes() {
        return writer.getRetainedBytes();
    }

    /** Returns once every copy is synced. */
    public FileRef finish() {
        sizeIfComplete = writtenBytes();
        try {
            writer.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file.finish().ref();
    }

    /** Throws the file away, unless it was finished. */
    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }

    private final class Output extends OutputStream {
        @Override
        public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            if (file == null) {
                file = destination.open(sizeIfComplete);
            }
            file.write(bytes, offset, length);
        }
    }
}
