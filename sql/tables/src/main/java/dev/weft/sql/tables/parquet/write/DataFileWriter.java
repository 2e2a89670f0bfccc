package dev.weft.sql.tables.parquet.write;

import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import io.trino.spi.Page;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** Writes one Parquet file. */
public final class DataFileWriter implements AutoCloseable {
    public static final int GROUP_ROWS = Encoder.GROUP_ROWS;

    private final Destination destination;
    private final Encoder encoder;
    private long sizeIfComplete = Long.MAX_VALUE;
    private FileWriter file;

    /** Chooses where a file goes, at the last moment. */
    public interface Destination {
        /** @param bytes the file's size if it is known by now, or else {@code Long.MAX_VALUE} */
        FileWriter open(long bytes);
    }

    /** @param forLookups whether single rows will be looked up in it */
    public DataFileWriter(List<FileColumn> columns, boolean forLookups, Destination destination) {
        this.destination = destination;
        try {
            encoder = columns.stream().anyMatch(FileColumn::isVector)
                    ? new VectorEncoder(
                            columns.stream()
                                    .map(column -> column.withBloomFilter(false))
                                    .toList(),
                            new Output())
                    : forLookups
                            ? GeneralEncoder.forLookups(columns, new Output())
                            : new GeneralEncoder(columns, Encoder.GROUP_BYTES, new Output());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void write(Page page) {
        try {
            encoder.write(page);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes the next row begin a row group. */
    public void endGroup() {
        try {
            encoder.endGroup();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether further rows should go to another file. */
    public boolean isFull() {
        return encoder.isFull();
    }

    /** Whether it would reach a file's size if it grew by this share. */
    public boolean fillsUpBy(double growth) {
        return encoder.writtenBytes() * (1 + growth) >= Encoder.FILE_BYTES;
    }

    public long heapBytes() {
        return encoder.heapBytes();
    }

    /** Ends the file, and returns once every copy is synced. */
    public FileRef finish() {
        sizeIfComplete = encoder.writtenBytes();
        try {
            encoder.finish();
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
