package dev.weft.sql.tables.catalog;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.sql.spi.statement.LongWait;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.DistinctCounts;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.catalog.manifest.TreeDifference;
import dev.weft.sql.tables.connector.scope.AttachedCommits;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits against the real catalog and store in one process. File {@code n} holds the one value {@code n}. */
final class TableCommitterTest {
    private static final SchemaTableName NAME = new SchemaTableName("main", "t");

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Store store;
    private TableCommitter committer;
    private final Map<Long, FileRef> files = new TreeMap<>();
    private long written;

    TableCommitterTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        committer = new TableCommitter(node.catalog(), store, new ManifestTree(store, 1 << 24));
        create(false);
    }

    @AfterEach
    void stop() {
        store.close();
        node.close();
    }

    @Test
    void theTreeListsExactlyTheLiveFilesAndKeepsFewRoots() {
        Random random = new Random(1);
        for (int commit = 0; commit < 120; commit++) {
            List<Long> removed = commit % 3 == 2
                    ? files.keySet().stream()
                            .filter(_ -> random.nextInt(200) == 0)
                            .toList()
                    : List.of();
            change(table(), commit % 20 == 0 ? 700 : random.nextInt(1, 4), removed);
        }

        assertThat(list(TupleDomain.all())).containsExactlyInAnyOrderElementsOf(new HashSet<>(files.values()));
        long last = written - 1;
        assertThat(list(among(List.of(last)))).containsExactly(files.get(last));
        assertThat(table().current().roots()).hasSizeLessThan(32);
    }

    @Test
    void aMergeMakesNoVersionAndKeepsWhatWasAppendedMeanwhile() {
        change(table(), 1500, List.of());
        Table seen = table();
        List<Long> old = List.copyOf(files.keySet());
        IntStream.range(0, 70).forEach(_ -> insert());
        long version = table().current().number();

        assertThat(join(seen, List.of(old))).isOne();

        assertThat(table().current().number()).isEqualTo(version);
        assertThat(table().current().files()).isEqualTo(71);
        assertThat(table().current().rows()).isEqualTo(1570);
    }

    @Test
    void aMergeLeavesOutOnlyTheStepWhoseFileWasRemovedMeanwhile() {
        change(table(), 6, List.of());
        Table seen = table();
        FileRef rewritten = files.get(1L);
        change(seen, 0, List.of(1L));
        files.put(1L, rewritten);

        assertThat(join(seen, List.of(List.of(0L, 1L, 2L), List.of(3L, 4L, 5L))))
                .isOne();

        assertThat(list(TupleDomain.all())).containsExactlyInAnyOrder(files.get(0L), files.get(2L), files.get(7L));
    }

    @Test
    void aMergeHidesNoConflictBetweenTwoChanges() {
        change(table(), 2, List.of());
        Table seen = table();
        merge(seen);
        join(seen, List.of(List.of(0L, 1L, 2L)));

        assertThatThrownBy(() -> merge(seen)).hasMessageContaining("changed or added matching rows");
    }

    @Test
    void lostFilesAreWrittenOffUnreadWithTheVersionsThatNeedThem() {
        change(table(), 3, List.of());
        FileRef manifest = table().current().roots().getFirst().ref();
        change(table(), 2, List.of());

        assertThat(committer.writeOff(NAME, table(), Set.of(manifest, files.get(3L))))
                .isEqualTo(4);

        assertThat(list(TupleDomain.all())).containsExactly(files.get(4L));
        assertThat(node.catalog().snapshot().scan(Tables.HISTORY)).isEmpty();
        assertThat(new TableHistory(store, node.catalog().snapshot(), table(), HistoryHorizon.ALL).kept())
                .extracting(PastVersion::number)
                .containsExactly(1L);
    }

    @Test
    void theDifferenceOfAnyTwoVersionsIsThatOfTheirFiles() {
        Random random = new Random(2);
        Map<List<Subtree>, Set<FileRef>> versions = new HashMap<>();
        for (int commit = 0; commit < 24; commit++) {
            List<Long> removed = files.keySet().stream()
                    .filter(_ -> random.nextInt(900) == 0)
                    .toList();
            change(table(), commit % 8 == 0 ? 600 : 1, removed);
            versions.put(table().current().roots(), Set.copyOf(files.values()));
        }
        ManifestTree manifests = new ManifestTree(store, 1 << 26);

        versions.forEach((earlier, before) -> versions.forEach((later, after) -> {
            TreeDifference difference = TreeDifference.between(manifests, earlier, later, _ -> true);
            assertThat(difference.added().stream().map(ManifestEntry::ref).collect(Collectors.toSet()))
                    .isEqualTo(Sets.difference(after, before));
            assertThat(difference.removed().stream().map(ManifestEntry::ref).collect(Collectors.toSet()))
                    .isEqualTo(Sets.difference(before, after));
        }));
    }

    @Test
    void anAppendSharesTheManifestsBeforeIt() {
        change(table(), 2000, List.of());
        List<Subtree> before = table().current().roots();

        change(table(), 1, List.of());

        assertThat(table().current().roots()).containsAll(before).hasSize(2);
    }

    @Test
    void aCommitThatWaitsForItsClientLetsOthersHaveTheTable() {
        WriteOutcomes outcomes = new WriteOutcomes(
                node.catalog(), new AttachedCommits(node.catalog(), node.self().id(), Clock.SYSTEM), () -> 0);
        ConnectorSession session = Reflection.newProxy(ConnectorSession.class, (_, _, _) -> "silent");
        Runnable duringTheWait = () -> {
            // Without its turn, this insert would go ahead only after thirty seconds.
            assertThat(CompletableFuture.runAsync(this::insert, Thread::startVirtualThread))
                    .succeedsWithin(Duration.ofSeconds(25));
            outcomes.replied("silent", "next");
            outcomes.asked("silent", "next");
        };

        ScopedValue.where(LongWait.LISTENER, duringTheWait)
                .run(() -> outcomes.witnessing(session, () -> {
                    insert();
                    return null;
                }));

        assertThat(table().current().files()).isEqualTo(2);
    }

    @Test
    void changesToOtherFilesDoNotConflict() {
        change(table(), 3, List.of());
        Table seen = table();
        FileRef first = files.get(0L);
        change(seen, 1, List.of(0L));
        change(seen, 1, List.of(1L));

        files.put(0L, first);
        assertThatThrownBy(() -> change(seen, 1, List.of(0L, 2L)))
                .hasMessageContaining("changed or added matching rows");
        assertThat(table().current().files()).isEqualTo(3);
    }

    @Test
    void ofTwoMergesThatOnlyInsertTheLaterFailsHoweverManyVersionsAgoTheOtherWas() {
        Table seen = table();
        merge(seen);
        for (int count = 0; count < 5; count++) {
            insert();
        }
        assertThatThrownBy(() -> merge(seen)).hasMessageContaining("nothing was changed, try again");
        assertThat(table().current().files()).isEqualTo(6);
        merge(table());
    }

    @Test
    void aMergeFailsIfTheRowsThatItReadAreGone() {
        insert();
        Table seen = table();
        committer.truncate(NAME, seen);
        assertThatThrownBy(() -> merge(seen)).hasMessageContaining("nothing was changed, try again");
    }

    @Test
    void insertsDoNotMakeAMergeFail() {
        merge(table());
        Table seen = table();
        insert();
        merge(seen);
        assertThat(table().current().files()).isEqualTo(3);
    }

    @Test
    void rowsWrittenForATableThatWasReplacedAreRefused() {
        Table seen = table();
        create(true);

        assertThatThrownBy(() -> change(seen, 1, List.of())).hasMessageContaining("replaced meanwhile");
    }

    @Test
    void aWriteWhoseRowsAreAllStoredOutlastsAnElection() {
        AtomicInteger refusals = new AtomicInteger(2);
        Store duringAnElection = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (method.getName().equals("pin") && refusals.getAndDecrement() > 0) {
                throw new CatalogUnavailable("No majority answers");
            }
            return method.invoke(store, arguments);
        });
        committer = new TableCommitter(node.catalog(), duringAnElection, new ManifestTree(store, 1 << 24));

        insert();

        assertThat(table().current().files()).isEqualTo(1);
    }

    /** Each would otherwise begin its own half minute when the one before it had given up. */
    @Test
    void writesThatQueueWithoutAMajorityGiveUpTogether() {
        Table seen = table();
        Store withoutMajority = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (method.getName().equals("pin")) {
                throw new CatalogUnavailable("No majority answers");
            }
            return method.invoke(store, arguments);
        });
        committer = new TableCommitter(node.catalog(), withoutMajority, new ManifestTree(store, 1 << 24));
        FileChanges changes =
                new FileChanges(List.of(), DistinctCounts.NONE, List.of(new FileRef(new FileId(1, 1), 1, 1, 0, false)));
        long began = System.nanoTime();

        try (OpenLease open = store.openLease("test")) {
            FanOut.run(
                    List.of(1, 2, 3),
                    _ -> assertThatThrownBy(() -> committer.change(
                                    NAME, seen, TableOperation.CHANGE, open.lease(), changes, List.of(_ -> true)))
                            .hasMessageStartingWith("Nothing was changed"));
        }

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(60));
    }

    private void create(boolean replace) {
        TableDefinition definition = new TableDefinition(
                List.of(new TableColumn("n", "n", "bigint", true, Optional.empty())),
                List.of(),
                List.of(),
                1,
                Optional.empty());
        committer.createEmpty(
                NAME,
                new Table(
                        "id",
                        1,
                        0,
                        3,
                        new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition, List.of())),
                replace,
                _ -> {});
    }

    private Table table() {
        return Tables.table(node.catalog().snapshot(), NAME).orElseThrow();
    }

    private void change(Table seen, int added, List<Long> removed) {
        change(seen, TableOperation.CHANGE, added, removed, among(removed));
    }

    /** Reads the whole table, matches nothing, and inserts a row. */
    private void merge(Table seen) {
        change(seen, TableOperation.CHANGE, 1, List.of(), TupleDomain.all());
    }

    /** Merges each list of files into the next file, and returns how many of those steps were committed. */
    private int join(Table seen, List<List<Long>> inputs) {
        try (OpenLease open = store.openLease("test")) {
            List<FileChanges> steps = new ArrayList<>();
            for (List<Long> step : inputs) {
                FileRef merged = store.write(open.lease(), CopyPlacement.table(), ByteBuffer.allocate(1))
                        .ref();
                files.put(written++, merged);
                steps.add(new FileChanges(
                        List.of(ManifestEntry.ofFile(merged, step.size(), 0, Map.of())),
                        DistinctCounts.NONE,
                        step.stream().map(files::get).toList()));
            }
            return committer.merge(NAME, seen, open.lease(), steps, _ -> true).size();
        }
    }

    private void insert() {
        change(table(), TableOperation.INSERT, 1, List.of(), TupleDomain.none());
    }

    private void change(Table seen, TableOperation operation, int added, List<Long> removed, TupleDomain<String> read) {
        try (OpenLease open = store.openLease("test")) {
            int group = store.write(open.lease(), CopyPlacement.table(), ByteBuffer.allocate(1))
                    .ref()
                    .group();
            List<ManifestEntry> entries = new ArrayList<>();
            for (; entries.size() < added; written++) {
                files.put(written, new FileRef(new FileId(open.lease().number(), written), group, 1, 0, false));
                entries.add(ManifestEntry.ofFile(
                        files.get(written),
                        1,
                        0,
                        Map.of("n", ColumnSummary.between(BIGINT, written, written, 1, 0, 8))));
            }
            FileChanges changes = new FileChanges(
                    entries,
                    DistinctCounts.NONE,
                    removed.stream().map(files::remove).toList());
            committer.change(
                    NAME,
                    seen,
                    operation,
                    open.lease(),
                    changes,
                    List.of(new FileFilter(seen.current().definition(), read)::test));
        }
    }

    private static TupleDomain<String> among(List<Long> values) {
        return values.isEmpty()
                ? TupleDomain.none()
                : TupleDomain.withColumnDomains(Map.of("n", Domain.multipleValues(BIGINT, values)));
    }

    private List<FileRef> list(TupleDomain<String> predicate) {
        TableVersion version = table().current();
        FileFilter filter = new FileFilter(version.definition(), predicate);
        return new ManifestTree(store, 0)
                .files(version.roots()).stream(filter).map(ManifestEntry::ref).toList();
    }
}
