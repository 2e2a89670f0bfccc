package dev.weft.sql.tables.connector.write;

import dev.weft.sql.spi.table.RowSizes;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.manifest.FileChanges.FileRows;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.sql.tables.parquet.read.DecodingMemory;
import dev.weft.store.Store;
import io.trino.spi.Page;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads the files of one step of a merge, within the memory that it books for their widest row. */
final class MergeReader implements AutoCloseable {
    /** A writer holds a row in its dictionary, plain, in a page and packed. */
    private static final int WRITER_COPIES = 4;

    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Store store;
    private final List<FileColumn> columns;
    private final long rowBytes;
    private final Optional<DecodingMemory.Booking> booking;

    /** @param rowBytes the average size in memory of a row of the file that has the widest */
    MergeReader(Store store, WriteHandle write, long rowBytes) {
        this.store = store;
        this.columns = Stream.concat(write.columns().stream().map(WeftColumn::inFile), Stream.of(DataFileReader.ROW_ID))
                .toList();
        this.rowBytes = rowBytes;
        // A small insert that joins its own files has few bytes, and must not wait for a long merge.
        this.booking = write.operation() == TableOperation.OPTIMIZE
                ? Optional.of(DecodingMemory.OF_NODE.book(PATIENCE))
                : Optional.empty();
    }

    /** Passes on a file's live rows, whose last channel is their id, each page once there is room to write it. */
    void copy(FileRows file, Consumer<Page> writer) {
        read(file, page -> {
            DecodingMemory.requireRoom(WRITER_COPIES * Math.min(page.getSizeInBytes(), RowSizes.ROW_BYTES_MAX));
            writer.accept(page);
        });
    }

    void read(FileRows file, Consumer<Page> out) {
        readAllButLast(file, out).ifPresent(out);
    }

    /** A reader keeps its copies of a wide row until it has moved on, or is gone. */
    private Optional<Page> readAllButLast(FileRows file, Consumer<Page> out) {
        try (var reader = new DataFileReader(
                store::read,
                file.file(),
                file.rows().read(store),
                0,
                file.file().size(),
                columns,
                rowBytes,
                TupleDomain.all(),
                MemoryContext.NO_LIMIT)) {
            long widest = Math.max(rowBytes, reader.rowBytesMax());
            booking.ifPresent(memory -> memory.raiseTo((DecodingMemory.READER_COPIES + WRITER_COPIES) * widest));
            DecodingMemory.requireRoom(DecodingMemory.READER_COPIES * widest);
            for (SourcePage next = reader.getNextSourcePage(); next != null; ) {
                Page page = next.getPage();
                next = reader.getNextSourcePage();
                if (next == null) {
                    return Optional.of(page);
                }
                out.accept(page);
            }
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        booking.ifPresent(DecodingMemory.Booking::close);
    }
}
