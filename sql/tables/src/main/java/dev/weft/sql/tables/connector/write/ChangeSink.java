package dev.weft.sql.tables.connector.write;

import static com.google.common.base.Preconditions.checkState;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.RowBlock;
import io.trino.spi.connector.ConnectorMergeSink;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.MergePage;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Carries out DELETE, UPDATE and MERGE: each file that loses rows is replaced by a copy of its other rows, which takes its place in time. */
final class ChangeSink implements ConnectorMergeSink {
    private final WriteHandle write;
    private final Store store;
    private final ManifestTree manifests;
    private final Executor executor;
    private final TableSink sink;
    private final Map<Slice, RoaringBitmap> deleted = new HashMap<>();

    ChangeSink(WriteHandle write, Store store, ManifestTree manifests, Executor executor, TableSink sink) {
        this.write = write;
        this.store = store;
        this.manifests = manifests;
        this.executor = executor;
        this.sink = sink;
    }

    @Override
    public void storeMergedRows(Page page) {
        MergePage changes =
                MergePage.createDeleteAndInsertPages(page, write.columns().size());
        changes.getInsertionsPage().ifPresent(sink::appendPage);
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
                    List<FileRef> removed = new ArrayList<>();
                    ManifestTree.Cursor files =
                            manifests.files(write.table().current().roots());
                    Predicate<ManifestEntry> changed = write.scannedFiles()
                            .and(entry -> entry.ref().manifest() || deleted.containsKey(nameOf(entry)));
                    while (!deleted.isEmpty()) {
                        ManifestEntry file = files.next(changed).orElseThrow();
                        copySurvivors(file, deleted.remove(nameOf(file)));
                        removed.add(file.ref());
                    }
                    return Fragments.encode(sink.finishFiles(removed));
                },
                executor);
    }

    @Override
    public void abort() {
        sink.abort();
    }

    private static Slice nameOf(ManifestEntry file) {
        return Slices.utf8Slice(file.ref().toString());
    }

    private void copySurvivors(ManifestEntry entry, RoaringBitmap deletedRows) {
        if (deletedRows.getLongCardinality() == entry.tree().rows()) {
            return;
        }
        FileRef file = entry.ref();
        List<FileColumn> columns =
                write.columns().stream().map(WeftColumn::inFile).toList();
        try (var reader = new DataFileReader(
                store::read, file, 0, file.size(), columns, 0, TupleDomain.all(), MemoryContext.NO_LIMIT)) {
            int rowsBefore = 0;
            for (SourcePage page = reader.getNextSourcePage(); page != null; page = reader.getNextSourcePage()) {
                int first = rowsBefore;
                int[] survivors = IntStream.range(0, page.getPositionCount())
                        .filter(row -> !deletedRows.contains(first + row))
                        .toArray();
                rowsBefore += page.getPositionCount();
                if (survivors.length > 0) {
                    sink.copy(page.getPage().getPositions(survivors, 0, survivors.length), entry.origin());
                }
            }
        }
        sink.endFiles();
    }
}
