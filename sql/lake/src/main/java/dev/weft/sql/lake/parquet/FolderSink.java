package dev.weft.sql.lake.parquet;

import dev.weft.sql.io.unload.NanosecondRange;
import dev.weft.sql.io.unload.ParquetOutput;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.table.RowSizes;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.filesystem.Location;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.spi.Page;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.ConnectorOutputTableHandle;
import io.trino.spi.connector.ConnectorPageSink;
import io.trino.spi.connector.ConnectorPageSinkId;
import io.trino.spi.connector.ConnectorPageSinkProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.type.Type;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Writes one task's rows to files in a table's folder, and returns their names. */
final class FolderSink implements ConnectorPageSink {
    private static final long FILE_BYTES = 512 << 20;

    /** @param write tells this statement's files from those of any other */
    public record Target(String location, String write, List<String> names, List<Type> types)
            implements ConnectorOutputTableHandle {}

    record Provider(LakeFolder folder) implements ConnectorPageSinkProvider {
        @Override
        public ConnectorPageSink createPageSink(
                ConnectorTransactionHandle transaction,
                ConnectorSession session,
                ConnectorOutputTableHandle table,
                Optional<ConnectorTableCredentials> credentials,
                ConnectorPageSinkId id) {
            return new FolderSink(folder, (Target) table);
        }

        @Override
        public ConnectorPageSink createPageSink(
                ConnectorTransactionHandle transaction,
                ConnectorSession session,
                ConnectorInsertTableHandle table,
                Optional<ConnectorTableCredentials> credentials,
                ConnectorPageSinkId id) {
            throw FolderWrites.cannotChange();
        }
    }

    private final LakeFolder folder;
    private final Target target;
    private final AggregatedMemoryContext buffers = AggregatedMemoryContext.newSimpleAggregatedMemoryContext();
    private final List<String> files = new ArrayList<>();
    private OutputStream output;
    private ParquetWriter writer;
    private long closedBytes;

    FolderSink(LakeFolder folder, Target target) {
        this.folder = folder;
        this.target = target;
    }

    @Override
    public CompletableFuture<?> appendPage(Page page) {
        RowSizes.requireStorable(page);
        NanosecondRange.check(target.names(), target.types(), page);
        return folder.reach(() -> {
            if (writer == null) {
                openFile();
            }
            writer.write(page);
            if (writer.getEstimatedWrittenBytes() >= FILE_BYTES) {
                closeFile();
            }
            return NOT_BLOCKED;
        });
    }

    @Override
    public CompletableFuture<Collection<Slice>> finish() {
        return folder.reach(() -> {
            closeFile();
            return CompletableFuture.completedFuture(
                    files.stream().map(Slices::utf8Slice).toList());
        });
    }

    /** Writes one file with no rows. */
    Collection<Slice> finishEmpty() {
        return folder.reach(() -> {
            openFile();
            return finish().join();
        });
    }

    /** A stream can only be closed, not dropped, so the unfinished file appears for a moment. */
    @Override
    public void abort() {
        folder.reach(() -> {
            try (OutputStream _ = output) {
                writer = null;
            } finally {
                folder.files().deleteFiles(files.stream().map(this::locate).toList());
            }
            return null;
        });
    }

    @Override
    public long getCompletedBytes() {
        return closedBytes + (writer == null ? 0 : writer.getEstimatedWrittenBytes());
    }

    @Override
    public long getMemoryUsage() {
        return buffers.getBytes() + (writer == null ? 0 : writer.getRetainedBytes());
    }

    private void openFile() throws IOException {
        Location table = Location.of(target.location());
        new UnfinishedWrites(folder, table).mark(target.write());
        files.add(TableFiles.newName(table, target.write()));
        output = folder.files().newOutputFile(locate(files.getLast())).create(buffers);
        writer = ParquetOutput.open(output, target.names(), target.types());
    }

    private void closeFile() throws IOException {
        if (writer != null) {
            closedBytes = getCompletedBytes();
            writer.close();
            writer = null;
            output = null;
        }
    }

    private Location locate(String file) {
        return Location.of(target.location()).appendPath(file);
    }
}
