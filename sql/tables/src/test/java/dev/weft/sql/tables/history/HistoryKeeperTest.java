package dev.weft.sql.tables.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.HistoryHorizon;
import dev.weft.sql.tables.catalog.PastVersion;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableHistory;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.store.Store;
import dev.weft.store.StoreStatus;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.connector.SchemaTableName;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keeps a table's history with the real catalog and store in one process, while the test sets the time. */
final class HistoryKeeperTest {
    private static final SchemaTableName NAME = new SchemaTableName("main", "t");
    private static final Duration RETENTION = Duration.ofSeconds(400);
    private static final TableDefinition DEFINITION = new TableDefinition(
            List.of(new TableColumn("n", "n", "bigint", true, Optional.empty())),
            List.of(),
            List.of(),
            1,
            Optional.empty());

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Store store;
    private final TableCommitter committer;
    private final HistoryKeeper keeper;
    private final List<TableVersion> committed = new ArrayList<>();
    private Instant now = Instant.now().plusSeconds(60);

    HistoryKeeperTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        committer = new TableCommitter(node.catalog(), store, new ManifestTree(store, 1 << 20));
        keeper = new HistoryKeeper(node.catalog(), store, () -> now, () -> RETENTION);
        committer.createEmpty(
                NAME,
                new Table("id", 1, 0, 3, new TableVersion(1, now, TableOperation.CREATE, DEFINITION, List.of())),
                false,
                _ -> {});
    }

    @AfterEach
    void stop() {
        store.close();
        node.close();
    }

    @Test
    void versionsLieInFewPagesForTheirTimeAndThenOnlyTheCountedOnesStay() {
        IntStream.range(0, 600)
                .forEach(count -> commitASecondLater(DEFINITION.withComment(Optional.of("comment " + count / 250))));

        assertThat(history().kept().map(PastVersion::version)).containsExactlyElementsOf(committed.subList(199, 599));
        for (TableVersion version : committed.subList(200, 600)) {
            long millis = version.committedAt().toEpochMilli();
            assertThat(history().numberAt(millis)).hasValue(version.number());
            assertThat(history().numberAt(millis - 1)).hasValue(version.number() - 1);
        }
        assertThat(history().numbered(committed.get(198).number())).isEmpty();
        assertThat(history().recorded()).hasSizeLessThan(20);
        assertThat(history().pages()).hasSizeBetween(1, 6);
        assertThat(history().pages().getFirst().first()).isGreaterThan(140);
        assertThat(node.catalog().snapshot().scan("table"))
                .filteredOn(record -> record.json().contains("bigint"))
                .hasSize(1);

        now = now.plus(RETENTION.multipliedBy(2));
        keeper.round();

        assertThat(history().pages()).isEmpty();
        assertThat(history().recorded())
                .extracting(PastVersion::version)
                .containsExactlyElementsOf(committed.subList(597, 599));
    }

    @Test
    void aDroppedTableIsInNoBackupAndLeavesNothingAfterItsTime() {
        IntStream.range(0, 30).forEach(_ -> commitASecondLater(DEFINITION));
        committer.apply(change -> TableRules.dropTable(change, NAME, now));
        keeper.round();
        Snapshot dropped = node.catalog().snapshot();

        assertThat(DroppedTable.allIn(dropped)).extracting(DroppedTable::name).containsExactly(NAME);
        assertThat(TableHistory.backedUp(dropped))
                .noneMatch(record -> record.key().contains("table"));

        now = now.plus(RETENTION).plusSeconds(1);
        keeper.round();

        assertThat(node.catalog().snapshot().scan(""))
                .noneMatch(record -> record.key().contains("table"));
    }

    @Test
    void aBackupHoldsThePagesThatKeepVersionsCountsNow() {
        IntStream.range(0, 55).forEach(_ -> commitASecondLater(DEFINITION));
        List<String> pages =
                history().pages().stream().map(page -> page.file().toString()).toList();

        assertThat(pages).hasSize(2);
        assertThat(backedUpFilesIfItKeeps(3)).isEmpty();
        assertThat(backedUpFilesIfItKeeps(15)).containsExactly(pages.getLast());
        assertThat(backedUpFilesIfItKeeps(100)).isEqualTo(pages);
    }

    private List<String> backedUpFilesIfItKeeps(int versions) {
        Table table = new Table("id", 1, 0, versions, history().table().current());
        committer.apply(change -> change.put(Tables.key(NAME), table));
        return TableHistory.backedUp(node.catalog().snapshot()).stream()
                .flatMap(record -> record.roots().stream())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"500, 400", "200, 400", "150, 200", "100, 0", "5, 0"})
    void aLastingShortageOnMostDisksShortensTheRetention(long freeOfAThousandGigabytes, long seconds) {
        var empty = new StoreStatus.Node("a", 0, 0, 1000L << 30, 0, 0);
        var fullest = new StoreStatus.Node(
                "b", 1, (1000 - freeOfAThousandGigabytes) << 30, freeOfAThousandGigabytes << 30, 0, 0);

        var room = new HistoryRoom(RETENTION);

        assertThat(Stream.generate(() -> room.affordable(List.of(empty, empty, fullest)))
                        .limit(9))
                .containsOnly(RETENTION);
        assertThat(Stream.generate(() -> room.affordable(List.of(empty, fullest, fullest)))
                        .limit(9))
                .startsWith(RETENTION)
                .endsWith(Duration.ofSeconds(seconds));
    }

    @Test
    void aClockThatJumpsAheadIsFollowedSlowly() {
        Instant start = now;
        AtomicLong nanos = new AtomicLong();
        var clock = new CautiousClock(() -> now, nanos::get);

        now = now.plus(Duration.ofDays(2));
        nanos.set(Duration.ofSeconds(5).toNanos());

        assertThat(clock.instant()).isEqualTo(start.plusSeconds(10));
    }

    private void commitASecondLater(TableDefinition definition) {
        now = now.plusSeconds(1);
        committer.apply(change ->
                TableRules.commit(change, NAME, history().table(), TableOperation.ALTER, now, definition, List.of()));
        committed.add(history().table().current());
        keeper.round();
    }

    private TableHistory history() {
        Snapshot snapshot = node.catalog().snapshot();
        Table table = Tables.table(snapshot, NAME).orElseThrow();
        return new TableHistory(store, snapshot, table, HistoryHorizon.of(table, now, RETENTION));
    }
}
