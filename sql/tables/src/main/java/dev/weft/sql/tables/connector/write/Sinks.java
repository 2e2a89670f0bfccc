package dev.weft.sql.tables.connector.write;

import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.ConnectorMergeSink;
import io.trino.spi.connector.ConnectorMergeTableHandle;
import io.trino.spi.connector.ConnectorOutputTableHandle;
import io.trino.spi.connector.ConnectorPageSink;
import io.trino.spi.connector.ConnectorPageSinkId;
import io.trino.spi.connector.ConnectorPageSinkProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Makes the writers of this node. */
public record Sinks(Store store, ManifestTree manifests, Executor executor, long heapBytesEach)
        implements ConnectorPageSinkProvider {
    @Override
    public ConnectorPageSink createPageSink(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorOutputTableHandle handle,
            Optional<ConnectorTableCredentials> credentials,
            ConnectorPageSinkId id) {
        return sink((WriteHandle) handle);
    }

    @Override
    public ConnectorPageSink createPageSink(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorInsertTableHandle handle,
            Optional<ConnectorTableCredentials> credentials,
            ConnectorPageSinkId id) {
        return sink((WriteHandle) handle);
    }

    @Override
    public ConnectorMergeSink createMergeSink(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorMergeTableHandle handle,
            Optional<ConnectorTableCredentials> credentials,
            ConnectorPageSinkId id) {
        return new ChangeSink((WriteHandle) handle, store, manifests, executor, sink((WriteHandle) handle));
    }

    /**
     * Copies the rows of some files, in their order, into as few files as the layout allows.
     *
     * @param rowBytes the average size in memory of a row of the file that has the widest
     */
    public FileChanges rewrite(WriteHandle write, List<FileRef> files, long rowBytes, FileOrigin origin) {
        List<FileColumn> columns =
                write.columns().stream().map(WeftColumn::inFile).toList();
        TableSink sink = sink(write);
        try {
            for (FileRef file : files) {
                try (var reader = new DataFileReader(
                        store::read,
                        file,
                        0,
                        file.size(),
                        columns,
                        rowBytes,
                        TupleDomain.all(),
                        MemoryContext.NO_LIMIT)) {
                    for (SourcePage page = reader.getNextSourcePage();
                            page != null;
                            page = reader.getNextSourcePage()) {
                        sink.copy(page.getPage(), origin);
                    }
                }
            }
            return sink.finishFiles(files);
        } finally {
            sink.abort();
        }
    }

    private TableSink sink(WriteHandle write) {
        return new TableSink(write, store, manifests, executor, heapBytesEach);
    }
}
