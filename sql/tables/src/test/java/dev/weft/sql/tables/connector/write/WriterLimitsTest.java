package dev.weft.sql.tables.connector.write;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.RowMoves;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.connector.SchemaTableName;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** What a writer holds back to keep rows in order swells neither its files nor its memory. */
final class WriterLimitsTest {
    private static final FileOrigin ORIGIN = new FileOrigin(FileOrigin.Kind.DEALT, 1, 1, 0, 2);
    private static final int PAGE_ROWS = 8192;

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Store store;
    private final OpenLease lease;

    WriterLimitsTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        lease = store.openLease("test");
    }

    @AfterEach
    void stop() {
        lease.close();
        store.close();
        node.close();
    }

    @Test
    void rowsThatWaitForTheirNeighboursCountTowardsTheFilesSize() {
        TableSink sink = sink(TableOperation.CREATE, new WriterMemory(1 << 30, 1 << 30));
        var random = new Random(1);
        int splits = 60;
        int pages = 2600;
        for (int page = 0; page < pages; page++) {
            long first = (long) (page % splits) << 57;
            sink.copy(new Page(block(random.longs(PAGE_ROWS, first, first + (1L << 54)))), ORIGIN);
        }

        FileChanges written = sink.finishFiles(List.of());

        assertThat(written.added()).allMatch(file -> file.tree().bytes() < 130 << 20);
        assertThat(written.added().stream()
                        .mapToLong(file -> file.tree().rows())
                        .sum())
                .isEqualTo((long) pages * PAGE_ROWS);
    }

    @Test
    void manyWritersShareTheRoomForRowsThatWait() {
        var memory = new WriterMemory(32 << 20, 32 << 20);
        List<TableSink> sinks = Stream.generate(() -> sink(TableOperation.CREATE, memory))
                .limit(11)
                .toList();
        int pages = 150;
        for (long page = 0; page < pages; page++) {
            long first = (page % 20 << 40) + page / 20 * PAGE_ROWS;
            sinks.forEach(sink -> sink.copy(new Page(block(LongStream.range(first, first + PAGE_ROWS))), ORIGIN));
        }

        assertThat(sinks.stream().mapToLong(TableSink::getMemoryUsage).sum()).isBetween(16L << 20, 40L << 20);
        sinks.getFirst().abort();
        for (TableSink sink : sinks.subList(1, sinks.size())) {
            assertThat(sink.finishFiles(List.of()).added())
                    .singleElement()
                    .matches(file -> file.tree().rows() == (long) pages * PAGE_ROWS);
        }
        memory.change(0, 32 << 20);
        assertThat(memory.isCrowdedBy(32 << 20)).as("all room was given back").isFalse();
    }

    @Test
    void aMergeThatReordersStoresItsMovesAsItGoes() {
        TableSink sink = sink(TableOperation.OPTIMIZE, new WriterMemory(1 << 20, 1 << 20));
        int rows = 100 * PAGE_ROWS;
        for (long first = 0; first < rows; first += PAGE_ROWS) {
            sink.copy(
                    new Page(
                            block(LongStream.generate(() -> 7).limit(PAGE_ROWS)),
                            block(LongStream.range(first, first + PAGE_ROWS).map(row -> rows - 1 - row))),
                    ORIGIN);
        }

        List<RowMoves> moves = sink.finishFiles(List.of()).moves();

        assertThat(moves.stream().flatMap(file -> file.runs().pack().stream()).distinct())
                .hasSizeGreaterThan(1);
        assertThat(RowMoves.follow(store, moves, List.of(RoaringBitmap.bitmapOf(0, rows - 1))))
                .containsOnlyKeys(moves.getFirst().output(), moves.getLast().output());
    }

    private static Block block(LongStream values) {
        long[] all = values.toArray();
        return new LongArrayBlock(all.length, Optional.empty(), all);
    }

    private TableSink sink(TableOperation operation, WriterMemory memory) {
        var id = new TableColumn("id", "id", "bigint", false, Optional.empty());
        var definition = new TableDefinition(List.of(id), List.of(), List.of(), 1, Optional.empty());
        var table = new Relation.Table(
                "t", 1, 0, 1, new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition, List.of()));
        var write = new WriteHandle(
                new SchemaTableName("main", "t"),
                table,
                List.of(new WeftColumn("id", "id", BIGINT)),
                lease.lease(),
                operation,
                Optional.empty());
        return new TableSink(write, store, new ManifestTree(store, 1 << 20), Runnable::run, memory);
    }
}
