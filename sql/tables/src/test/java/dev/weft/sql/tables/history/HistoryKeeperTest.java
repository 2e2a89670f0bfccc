package dev.weft.sql.tables.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.SetBack;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.DroppedQuota;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.HistoryHorizon;
import dev.weft.sql.tables.catalog.HistoryPage;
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
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.StoreStatus;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.connector.SchemaTableName;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps a table's history with the real catalog and store in one process, while the test sets the time. */
final class HistoryKeeperTest {
    private static final SchemaTableName NAME = new SchemaTableName("main", "t");
    private static final Set<String> DISKS = Set.of("a", "b", "c");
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
    private Duration affordable = RETENTION;
    private boolean disksAreFull;

    HistoryKeeperTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        committer = new TableCommitter(node.catalog(), store, new ManifestTree(store, 1 << 20));
        Store fillable = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (disksAreFull && method.getName().startsWith("write")) {
                throw new StoreException(StoreException.Reason.DISK_FULL, "The disk is full");
            }
            return method.invoke(store, arguments);
        });
        keeper = new HistoryKeeper(node.catalog(), fillable, RETENTION, () -> affordable);
        committer.createEmpty(
                NAME,
                new Table(
                        "id",
                        1,
                        0,
                        3,
                        new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, DEFINITION, List.of())),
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

        // An age may be too low by a sixteenth.
        List<TableVersion> kept = history().kept().map(PastVersion::version).toList();
        assertThat(kept).hasSizeBetween(400, 425).isEqualTo(committed.subList(599 - kept.size(), 599));
        for (TableVersion version : committed.subList(200, 600)) {
            assertThat(history().around(version.committedAt()))
                    .extracting(PastVersion::number)
                    .containsExactly(version.number());
            assertThat(history().around(version.committedAt().minusMillis(1)))
                    .extracting(PastVersion::number)
                    .containsExactly(version.number() - 1);
        }
        assertThat(history().numbered(kept.getFirst().number() - 1)).isEmpty();
        assertThat(history().recorded()).hasSizeLessThan(20);
        assertThat(history().pages()).hasSizeBetween(1, 6);
        assertThat(history().pages().getFirst().first()).isGreaterThan(140 - 450 / 16);
        assertThat(node.catalog().snapshot().scan("table"))
                .filteredOn(record -> record.json().contains("bigint"))
                .hasSize(1);

        pass(RETENTION.multipliedBy(2));
        keeper.round();

        assertThat(history().pages()).isEmpty();
        assertThat(history().recorded())
                .extracting(PastVersion::version)
                .containsExactlyElementsOf(committed.subList(597, 599));
    }

    @Test
    void aLostPageLeavesAGapAndTheOtherVersionsStay() {
        IntStream.range(0, 60).forEach(_ -> commitASecondLater(DEFINITION));
        HistoryPage lost = history().pages().getLast();
        assertThat(lost.first()).isGreaterThan(1);

        committer.writeOff(NAME, history().table(), Set.of(lost.file().orElseThrow()));
        IntStream.range(0, 100).forEach(_ -> commitASecondLater(DEFINITION));

        assertThat(history().kept().map(PastVersion::number))
                .containsExactlyElementsOf(LongStream.rangeClosed(1, 160)
                        .filter(number -> number < lost.first() || number > lost.last())
                        .boxed()
                        .toList());
        assertThat(history().around(lost.from())).isEmpty();
        assertThat(history().recorded()).hasSizeLessThan(20);
    }

    @Test
    void aDroppedTableIsInNoBackupAndLeavesNothingAfterItsTime() {
        IntStream.range(0, 30).forEach(_ -> commitASecondLater(DEFINITION));
        committer.apply(change -> TableRules.dropTable(change, NAME));
        keeper.round();
        Snapshot dropped = node.catalog().snapshot();

        assertThat(DroppedTable.allIn(dropped)).extracting(DroppedTable::name).containsExactly(NAME);
        assertThat(TableHistory.backedUp(store, dropped))
                .noneMatch(record -> record.key().contains("table"));

        pass(RETENTION);
        keeper.round();

        assertThat(node.catalog().snapshot().scan(""))
                .noneMatch(record -> record.key().contains("table"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 15, 30, 100})
    void aBackupHoldsJustTheVersionsThatKeepVersionsCountsNow(int count) {
        IntStream.range(0, 55).forEach(_ -> commitASecondLater(DEFINITION));
        keepVersions(count);

        Snapshot restored = Snapshot.EMPTY.advance(
                1, TableHistory.backedUp(store, node.catalog().snapshot()), List.of());

        assertThat(allVersionsIn(restored))
                .hasSize(Math.min(count - 1, 55))
                .isSubsetOf(allVersionsIn(node.catalog().snapshot()))
                .allMatch(version -> version.number() > 56 - count);
    }

    /** A step back of the clock is restored in that revision too, and does not apply to earlier ones. */
    @Test
    void allRestoredVersionsCountAsReplacedInTheRevisionOfTheRestore() {
        keepVersions(100);
        IntStream.range(0, 55).forEach(_ -> commitASecondLater(DEFINITION));
        assertThat(history().pages()).isNotEmpty();

        Snapshot restored = Snapshot.EMPTY.advance(
                1000,
                TableHistory.backedUp(store, node.catalog().snapshot()).stream()
                        .map(record -> new Entry(record.key(), record.json(), 1000, record.roots()))
                        .toList(),
                List.of());

        Table table = Tables.table(restored, NAME).orElseThrow();
        assertThat(new TableHistory(store, restored, table, HistoryHorizon.ALL).kept())
                .extracting(PastVersion::replacedIn)
                .containsOnly(1000L);
    }

    @Test
    void versionsGiveWayOnDisksThatTakeNoPage() {
        keepVersions(100);
        IntStream.range(0, 80).forEach(_ -> commitASecondLater(DEFINITION));
        disksAreFull = true;
        affordable = Duration.ZERO;
        keepVersions(30);

        keeper.round();
        assertThat(allVersionsIn(node.catalog().snapshot())).isEqualTo(committed.subList(50, 79));

        assertThat(node.catalog().snapshot().scan("cluster/given-up", GivenUpHistory.class))
                .extracting(GivenUpHistory::versions)
                .containsExactly(51L);

        disksAreFull = false;
        keeper.round();
        assertThat(allVersionsIn(node.catalog().snapshot())).isEqualTo(committed.subList(50, 79));
        assertThat(history().pages()).allMatch(page -> page.file().isPresent());
    }

    @Test
    void aLargeDroppedTableLeavesTheCatalogAndComesBackWhole() {
        IntStream.range(0, 5)
                .forEach(count ->
                        commitASecondLater(DEFINITION.withComment(Optional.of("x".repeat(50_000) + count / 2))));
        Snapshot before = node.catalog().snapshot();
        committer.apply(change -> TableRules.dropTable(change, NAME));

        keeper.round();

        Snapshot shelved = node.catalog().snapshot();
        DroppedTable dropped = DroppedTable.allIn(shelved).getFirst();
        assertThat(dropped.bytesIn(shelved)).isLessThan(DroppedTable.SMALL_BYTES);
        committer.apply(change -> TableRules.undrop(change, dropped, dropped.whole(shelved, store), NAME, "ann"));
        assertThat(Tables.table(before, NAME)).hasValue(history().table());
        assertThat(allVersionsIn(node.catalog().snapshot())).isEqualTo(allVersionsIn(before));
    }

    @Test
    void aTableWhoseRightsARestoreHasTakenComesBackWithAnIdentity() {
        committer.apply(change -> TableRules.dropTable(change, NAME));
        DroppedTable dropped = DroppedTable.allIn(node.catalog().snapshot()).getFirst();
        committer.apply(change -> Rights.end(change, dropped.key()));

        committer.apply(change -> TableRules.undrop(change, dropped, dropped.table(), NAME, "admin"));

        assertThat(Rights.of(node.catalog().snapshot(), Tables.key(NAME)).identity())
                .isPresent();
    }

    @Test
    void onlyTheUserWhoHasDroppedTooManyIsRefused() {
        Table table = history().table();
        var quota = new DroppedQuota(20 * DroppedTable.SMALL_BYTES);
        var scratch = new SchemaTableName("main", "scratch");
        for (String user : Iterables.concat(List.of("ann"), Collections.nCopies(10, "bob"))) {
            committer.createEmpty(scratch, table, false, change -> {
                quota.checkMayCreate(change.snapshot(), user);
                Rights.begin(change, Tables.key(scratch), user, change.snapshot());
            });
            committer.apply(change -> TableRules.dropTable(change, scratch));
        }

        quota.checkMayCreate(node.catalog().snapshot(), "ann");
        assertThatThrownBy(() -> quota.checkMayCreate(node.catalog().snapshot(), "bob"))
                .hasMessageContaining("bob has 10 dropped tables");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1970-01-02T00:00:00Z", "2100-01-01T00:00:00Z"})
    void aDropStaysForTheRetentionWhateverItsDate(Instant date) {
        committer.apply(change -> change.put(
                        "dropped/1-%d/%s".formatted(date.toEpochMilli(), Tables.key(NAME)),
                        history().table())
                .delete(Tables.key(NAME)));

        pass(RETENTION.minusSeconds(1));
        keeper.round();
        assertThat(DroppedTable.allIn(node.catalog().snapshot())).hasSize(1);

        pass(Duration.ofSeconds(1));
        keeper.round();
        assertThat(DroppedTable.allIn(node.catalog().snapshot())).isEmpty();
    }

    /** Pages of format 3 name no revisions, and a date from the future passed to all later versions. */
    @Test
    void aPageOfFormat3StaysForAWholeRetentionAndItsFutureDateHidesNoNewCommit() {
        String future = "2100-01-01T00:00:00Z";
        String content = """
                {"format":1,"definitions":[%s],"roots":[],"lines":[
                {"committedAt":"2020-01-01T00:00:00Z","operation":"CREATE","definition":0,"roots":[]},
                {"committedAt":"%s","operation":"ALTER","definition":0,"roots":[]}]}""".formatted(Json.write(DEFINITION), future);
        try (OpenLease open = store.openLease("an old page")) {
            FileRef file = store.writeManifest(
                            open.lease(),
                            CopyPlacement.table(),
                            new Manifest(List.of(), Json.pack(new RawValue(content))))
                    .ref();
            String pages = """
                    {"pages":[{"file":"%s","first":1,"last":2,"from":"2020-01-01T00:00:00Z",
                    "firstReplacedAt":"%s","until":"%<s","textBytes":400}]}""".formatted(file, future);
            var table = new Table(
                    "id",
                    1,
                    0,
                    1,
                    new TableVersion(3, Instant.parse(future), TableOperation.ALTER, DEFINITION, List.of()));
            committer.apply(change -> open.lease()
                    .guardAndEnd(change)
                    .put(Tables.key(NAME), table)
                    .put(TableHistory.pagesKey(table), new RawValue(pages), List.of(file.toString())));
        }

        pass(RETENTION.minusSeconds(2));
        commitASecondLater(DEFINITION);
        assertThat(history().kept().map(PastVersion::number)).containsExactly(1L, 2L, 3L);
        assertThat(history().around(Instant.now()).getLast().number()).isEqualTo(4);

        pass(RETENTION);
        keeper.round();
        assertThat(allVersionsIn(node.catalog().snapshot())).isEmpty();
    }

    @Test
    void aSilentNodeIsNoSignThatRoomIsShort() {
        var room = new HistoryRoom(RETENTION);
        List<StoreStatus.Node> reports = List.of(disk("a", 1000), disk("b", 5));

        assertThat(Stream.generate(() -> room.affordable(reports, DISKS)).limit(9))
                .containsOnly(RETENTION);
    }

    @ParameterizedTest
    @CsvSource({"500, 400", "200, 400", "150, 200", "100, 0", "5, 0"})
    void aLastingShortageOnMostDisksShortensTheRetention(long freeOfAThousandGigabytes, long seconds) {
        var room = new HistoryRoom(RETENTION);

        assertThat(Stream.generate(() -> room.affordable(
                                List.of(disk("a", 1000), disk("b", 1000), disk("c", freeOfAThousandGigabytes)), DISKS))
                        .limit(9))
                .containsOnly(RETENTION);
        assertThat(Stream.generate(() -> room.affordable(
                                List.of(
                                        disk("a", 1000),
                                        disk("b", freeOfAThousandGigabytes),
                                        disk("c", freeOfAThousandGigabytes)),
                                DISKS))
                        .limit(9))
                .startsWith(RETENTION)
                .endsWith(Duration.ofSeconds(seconds));
    }

    private static StoreStatus.Node disk(String id, long freeOfAThousandGigabytes) {
        return new StoreStatus.Node(
                id, 1, (1000 - freeOfAThousandGigabytes) << 30, freeOfAThousandGigabytes << 30, 0, 0);
    }

    private void keepVersions(int count) {
        committer.apply(
                change -> TableRules.keepVersions(change, NAME, history().table(), count));
    }

    private List<TableVersion> allVersionsIn(Snapshot snapshot) {
        return new TableHistory(store, snapshot, Tables.table(snapshot, NAME).orElseThrow(), HistoryHorizon.ALL)
                .kept()
                .map(PastVersion::version)
                .toList();
    }

    private void pass(Duration time) {
        node.catalog().update(snapshot -> Ages.advance(snapshot, Duration.ZERO));
        node.catalog().update(snapshot -> Ages.advance(snapshot, time));
    }

    @Test
    void aStepBackOfTheClockIsForgottenWithTheLastVersionThatItMayHaveMisdated() {
        commitASecondLater(DEFINITION);
        long date = committed.getLast().committedAt().toEpochMilli();
        var ahead = new SetBack(
                date + Duration.ofDays(1).toMillis(), date + Duration.ofHours(1).toMillis(), List.of());
        var passed = new SetBack(date, date - 1, List.of());
        node.catalog()
                .update(snapshot -> Transaction.on(snapshot)
                        .put(SetBack.PREFIX + "ahead", ahead)
                        .put(SetBack.PREFIX + "passed", passed)
                        .build());

        IntStream.range(0, 40).forEach(_ -> commitASecondLater(DEFINITION));
        assertThat(history().pages()).isNotEmpty();
        assertThat(node.catalog().snapshot().scan(SetBack.PREFIX, SetBack.class))
                .containsExactly(ahead, passed);

        pass(RETENTION.multipliedBy(2));
        keeper.round();
        assertThat(node.catalog().snapshot().scan(SetBack.PREFIX, SetBack.class))
                .containsExactly(ahead);
    }

    private void commitASecondLater(TableDefinition definition) {
        pass(Duration.ofSeconds(1));
        while (System.currentTimeMillis()
                == history().table().current().committedAt().toEpochMilli()) {
            Thread.onSpinWait();
        }
        committer.apply(change ->
                TableRules.commit(change, NAME, history().table(), TableOperation.ALTER, definition, List.of()));
        committed.add(history().table().current());
        keeper.round();
    }

    private TableHistory history() {
        Snapshot snapshot = node.catalog().snapshot();
        Table table = Tables.table(snapshot, NAME).orElseThrow();
        return new TableHistory(store, snapshot, table, HistoryHorizon.of(table, snapshot, RETENTION));
    }
}
