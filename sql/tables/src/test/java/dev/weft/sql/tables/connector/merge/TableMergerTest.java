package dev.weft.sql.tables.connector.merge;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.DistinctCounts;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileChanges.FileRows;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.connector.write.Fragments;
import dev.weft.sql.tables.connector.write.Sinks;
import dev.weft.sql.tables.connector.write.WriterMemory;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.ConnectorPageSink;
import io.trino.spi.connector.SchemaTableName;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Folds real files, with the catalog and the store in one process. */
final class TableMergerTest {
    private static final SchemaTableName NAME = new SchemaTableName("main", "t");
    private static final List<WeftColumn> COLUMNS = List.of(new WeftColumn("id", "id", BIGINT));

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Store store;
    private final Sinks sinks;
    private final TableCommitter committer;
    private final TableMerger merger;

    TableMergerTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        sinks = new Sinks(store, new ManifestTree(store, 1 << 26), Runnable::run, WriterMemory.ofNode(1 << 30, 1));
        committer = new TableCommitter(node.catalog(), store, sinks.manifests());
        merger = new TableMerger(node, sinks, committer, _ -> COLUMNS);
        var id = new TableColumn("id", "id", "bigint", true, Optional.empty());
        var definition = new TableDefinition(List.of(id), List.of(), List.of(), 1, Optional.empty());
        var empty = new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition, List.of());
        committer.createEmpty(NAME, new Table("id", 1, 0, 1, empty), false, _ -> {});
    }

    @AfterEach
    void stop() {
        merger.close();
        store.close();
        node.close();
    }

    @Test
    void optimizeFoldsADeletedRowThatAMergeHadCopiedBefore() {
        ManifestEntry file = insertThreeRows();
        Table copied = table();
        Table seen;
        try (OpenLease open = store.openLease("a slow merge")) {
            FileChanges step = sinks.rewrite(
                    write(open, TableOperation.OPTIMIZE),
                    List.of(new FileRows(file.ref(), DeletedRows.NONE)),
                    8,
                    file.origin());
            deleteFirstRows(List.of(file));
            seen = table();
            assertThat(committer.merge(NAME, copied, open.lease(), List.of(step), _ -> true))
                    .hasSize(1);
        }

        merger.optimize(NAME, seen);

        assertThat(files()).extracting(ManifestEntry::storedRows).containsExactly(2L);
    }

    @Test
    void moreLostFilesThanARoundTakesDoNotHoldUpASoundOne() {
        ManifestEntry sound = insertThreeRows();
        List<ManifestEntry> lost = IntStream.range(0, 300)
                .mapToObj(
                        serial -> new FileRef(new FileId(1, serial), sound.ref().group(), 100, 0, false))
                .map(file -> ManifestEntry.ofFile(file, 3, 0, Map.of()))
                .toList();
        commit(TableOperation.INSERT, new FileChanges(lost, DistinctCounts.NONE, List.of()));
        ManifestEntry last = insertThreeRows();
        List<ManifestEntry> worn = Stream.concat(lost.stream(), Stream.of(last)).toList();
        deleteFirstRows(worn);
        Set<FileRef> due = worn.stream().map(ManifestEntry::ref).collect(Collectors.toSet());

        assertThat(merger.fold(NAME, table(), due).read()).isEmpty();
        assertThat(merger.fold(NAME, table(), due).read()).containsExactly(last.ref());
    }

    private ManifestEntry insertThreeRows() {
        try (OpenLease open = store.openLease("an insert")) {
            ConnectorInsertTableHandle write = write(open, TableOperation.INSERT);
            ConnectorPageSink sink = sinks.createPageSink(null, null, write, Optional.empty(), null);
            sink.appendPage(new Page(new LongArrayBlock(3, Optional.empty(), new long[] {1, 2, 3})))
                    .join();
            FileChanges written = Fragments.decode(sink.finish().join());
            committer.change(NAME, table(), TableOperation.INSERT, open.lease(), written, List.of());
            return written.added().getFirst();
        }
    }

    private void deleteFirstRows(List<ManifestEntry> files) {
        commit(
                TableOperation.CHANGE,
                FileChanges.deleting(files.stream()
                        .map(file -> new FileRows(file.ref(), DeletedRows.of(RoaringBitmap.bitmapOf(0))))
                        .toList()));
    }

    private void commit(TableOperation operation, FileChanges changes) {
        try (OpenLease open = store.openLease("a change")) {
            committer.change(NAME, table(), operation, open.lease(), changes, List.of(_ -> true));
        }
    }

    private WriteHandle write(OpenLease open, TableOperation operation) {
        return new WriteHandle(NAME, table(), COLUMNS, open.lease(), operation, Optional.empty());
    }

    private List<ManifestEntry> files() {
        return sinks.manifests().files(table().current().roots()).stream(_ -> true)
                .toList();
    }

    private Table table() {
        return Tables.table(node.catalog().snapshot(), NAME).orElseThrow();
    }
}
