package dev.weft.sql.tables.connector.write;

import static com.google.common.base.Preconditions.checkState;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.store.FileRef;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.RowBlock;
import io.trino.spi.connector.ConnectorMergeSink;
import io.trino.spi.connector.MergePage;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.roaringbitmap.RoaringBitmap;

/** Carries out DELETE, UPDATE and MERGE: it writes the new rows, and notes the positions of the old ones. */
final class ChangeSink implements ConnectorMergeSink {
    private final WriteHandle write;
    private final TreeWriter tree;
    private final Executor executor;
    private final TableSink sink;
    private final SortedRuns newRows;
    private final Map<Slice, RoaringBitmap> deleted = new HashMap<>();

    ChangeSink(WriteHandle write, TreeWriter tree, Executor executor, TableSink sink, SortedRuns newRows) {
        this.newRows = newRows;
        this.write = write;
        this.tree = tree;
        this.executor = executor;
        this.sink = sink;
    }

    @Override
    public void storeMergedRows(Page page) {
        MergePage changes =
                MergePage.createDeleteAndInsertPages(page, write.columns().size());
        changes.getInsertionsPage().ifPresent(newRows::add);
        changes.getDeletionsPage().ifPresent(deletions -> {
            List<Block> rowIds = RowBlock.getRowFieldsFromBlock(
                    deletions.getBlock(write.columns().size()));
            for (int row = 0; row < deletions.getPositionCount(); row++) {
                Slice file = VARCHAR.getSlice(rowIds.get(0), row);
                if (!deleted.containsKey(file)) {
                    deleted.put(file.copy(), new RoaringBitmap());
                }
                boolean first = deleted.get(file).checkedAdd(Math.toIntExact(BIGINT.getLong(rowIds.get(1), row)));
                // The plan of a MERGE refuses this. Otherwise both of the row's new versions would be stored.
                checkState(first, "A statement has changed a row twice");
            }
        });
    }

    @Override
    public CompletableFuture<Collection<Slice>> finish() {
        return CompletableFuture.supplyAsync(
                () -> {
                    newRows.flush();
                    Map<FileRef, DeletedRows> rows = new HashMap<>();
                    deleted.forEach((file, positions) ->
                            rows.put(FileRef.parse(file.toStringUtf8()), DeletedRows.of(positions)));
                    FileChanges old = FileChanges.deleting(tree.packed(rows).entrySet().stream()
                            .map(file -> new FileChanges.FileRows(file.getKey(), file.getValue()))
                            .toList());
                    return Fragments.encode(FileChanges.union(List.of(sink.finishFiles(List.of()), old)));
                },
                executor);
    }

    @Override
    public void abort() {
        sink.abort();
        executor.execute(newRows::discard);
    }
}
