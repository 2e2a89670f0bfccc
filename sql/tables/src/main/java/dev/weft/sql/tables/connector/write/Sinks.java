package dev.weft.sql.tables.connector.write;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileChanges.FileRows;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.RowMoves;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.store.Store;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.RowBlock;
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
import io.trino.spi.type.BigintType;
import io.trino.spi.type.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Makes the writers of this node. */
public record Sinks(Store store, ManifestTree manifests, Executor executor, WriterMemory memory)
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
        WriteHandle write = (WriteHandle) handle;
        TableSink sink = sink(write);
        return new ChangeSink(
                write,
                new TreeWriter(manifests, write.lease(), write.table().id()),
                executor,
                sink,
                sorted(write, List.of(), sink::appendPage));
    }

    /**
     * Copies the live rows of some files, in their order or the table's, into as few files as the layout allows. Those are read
     * back, so that no fault of the writer or the reader can put unreadable or other rows in the place of sound ones.
     *
     * @param rowBytes the average size in memory of a row of the file that has the widest
     */
    public FileChanges rewrite(WriteHandle write, List<FileRows> files, long rowBytes, FileOrigin origin) {
        List<Type> types = write.columns().stream().map(WeftColumn::type).toList();
        var copied = new RowDigest(types);
        var readBack = new RowDigest(types);
        TableSink sink = sink(write);
        SortedRuns rows = sorted(write, List.of(BigintType.BIGINT), page -> sink.copy(page, origin));
        try (var reader = new MergeReader(store, write, rowBytes)) {
            for (int index = 0; index < files.size(); index++) {
                int input = index;
                reader.copy(files.get(input), page -> {
                    copied.add(page);
                    rows.add(withSources(page, input));
                });
            }
            rows.flush();
            FileChanges written =
                    sink.finishFiles(files.stream().map(FileRows::file).toList());
            manifests.files(written.added().stream().map(ManifestEntry::tree).toList()).stream(_ -> true)
                    .forEach(output -> reader.read(new FileRows(output.ref(), DeletedRows.NONE), readBack::add));
            checkState(
                    readBack.value() == copied.value(),
                    "A merged file is not read as it was written, so the old files stay");
            return written;
        } finally {
            sink.abort();
        }
    }

    /** Turns the last channel from each row's id into its {@link RowMoves#source}. */
    private static Page withSources(Page page, int input) {
        Block[] blocks = new Block[page.getChannelCount()];
        Arrays.setAll(blocks, page::getBlock);
        Block positions =
                RowBlock.getRowFieldsFromBlock(blocks[blocks.length - 1]).get(1);
        long[] sources = new long[page.getPositionCount()];
        Arrays.setAll(sources, row -> RowMoves.source(input, BigintType.BIGINT.getLong(positions, row)));
        blocks[blocks.length - 1] = new LongArrayBlock(sources.length, Optional.empty(), sources);
        return new Page(sources.length, blocks);
    }

    private SortedRuns sorted(WriteHandle write, List<Type> trailing, Consumer<Page> out) {
        return new SortedRuns(
                Stream.concat(write.columns().stream().map(WeftColumn::type), trailing.stream())
                        .toList(),
                write.definition().sortingFields().stream()
                        .mapToInt(write.definition()::indexOf)
                        .toArray(),
                memory,
                write.operation() == TableOperation.CHANGE,
                out);
    }

    private TableSink sink(WriteHandle write) {
        return new TableSink(write, store, manifests, executor, memory);
    }
}
