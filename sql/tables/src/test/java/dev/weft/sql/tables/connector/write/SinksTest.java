package dev.weft.sql.tables.connector.write;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Heap;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileChanges.FileRows;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.parquet.read.DecodingMemory;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.connector.SchemaTableName;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Merges files in a real store. */
final class SinksTest {
    private static final FileOrigin ORIGIN = new FileOrigin(FileOrigin.Kind.DEALT, 1, 1, 0, 2);
    private static final int ROWS = 1000;

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Store store;
    private final OpenLease open;

    SinksTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        open = store.openLease("test");
    }

    @AfterEach
    void stop() {
        open.close();
        store.close();
        node.close();
    }

    @Test
    void aMergeFailsIfItsOutputIsReadAsOtherRows() {
        FileRows input = randomFile();
        // Random numbers are stored plain, so this changes one of them, and the file stays well formed.
        Store misreading = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            Object result = method.invoke(store, arguments);
            if (method.getName().equals("read") && !arguments[0].equals(input.file())) {
                var bytes = (ByteBuffer) arguments[2];
                int middle = ROWS * Long.BYTES / 2;
                bytes.put(middle, (byte) ~bytes.get(middle));
            }
            return result;
        });

        assertThat(merge(store, input).added()).hasSize(1);
        assertThatThrownBy(() -> merge(misreading, input)).hasMessageContaining("the old files stay");
    }

    @Test
    void aMergeWaitsForTheMemoryOfItsRows() {
        FileRows input = randomFile();
        CompletableFuture<FileChanges> merged;
        try (var wide = DecodingMemory.OF_NODE.book(Duration.ZERO)) {
            wide.raiseTo(Heap.BYTES);
            merged = CompletableFuture.supplyAsync(
                    () -> sinks(store).rewrite(write(TableOperation.OPTIMIZE), List.of(input), Heap.BYTES / 32, ORIGIN),
                    Thread::startVirtualThread);
            assertThat(merge(store, input).added()).as("a merge of narrow rows").hasSize(1);
            assertThatThrownBy(() -> merged.get(500, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        }
        assertThat(merged.join().added()).hasSize(1);
    }

    private FileRows randomFile() {
        var sink =
                new TableSink(write(TableOperation.INSERT), store, new ManifestTree(store, 0), Runnable::run, memory());
        sink.copy(
                new Page(new LongArrayBlock(
                        ROWS, Optional.empty(), new Random(1).longs(ROWS).toArray())),
                ORIGIN);
        return new FileRows(sink.finishFiles(List.of()).added().getFirst().ref(), DeletedRows.NONE);
    }

    private FileChanges merge(Store through, FileRows input) {
        return sinks(through).rewrite(write(TableOperation.OPTIMIZE), List.of(input), Long.BYTES, ORIGIN);
    }

    private static Sinks sinks(Store through) {
        return new Sinks(through, new ManifestTree(through, 0), Runnable::run, memory());
    }

    private static WriterMemory memory() {
        return new WriterMemory(1 << 30, 1 << 30);
    }

    private WriteHandle write(TableOperation operation) {
        var id = new TableColumn("id", "id", "bigint", true, Optional.empty());
        var definition = new TableDefinition(List.of(id), List.of(), List.of(), 1, Optional.empty());
        var table = new Relation.Table(
                "t", 1, 0, 1, new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition, List.of()));
        return new WriteHandle(
                new SchemaTableName("main", "t"),
                table,
                List.of(new WeftColumn("id", "id", BIGINT)),
                open.lease(),
                operation,
                Optional.empty());
    }
}
