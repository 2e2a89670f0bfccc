package dev.weft.sql.tables.catalog;

import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.DistinctCounts;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileChanges.FileRows;
import dev.weft.sql.tables.catalog.manifest.LiveRows;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.RowMoves;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Changes and merges that begin and commit in any order, against the real catalog and store. The files' rows exist only here. */
final class RacingChangesTest {
    private static final SchemaTableName NAME = new SchemaTableName("main", "t");
    private static final int KEYS = 200;

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Store store;
    private final ManifestTree manifests;
    private final TableCommitter committer;
    private final int group;
    private final Random random = new Random(Long.getLong("seed", 1));
    private final Map<FileRef, List<Row>> contents = new HashMap<>();
    private final Set<Row> model = new HashSet<>();
    private final List<Commit> log = new ArrayList<>();
    private final Map<String, Integer> events = new HashMap<>();
    private long serial;

    private record Row(int key, long serial) {}

    private record Commit(boolean isChange, Set<Row> added, Set<Row> deleted) {}

    RacingChangesTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        manifests = new ManifestTree(store, 1 << 26);
        committer = new TableCommitter(node.catalog(), store, manifests);
        var definition = new TableDefinition(List.of(), List.of(), List.of(), 1, Optional.empty());
        var empty = new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition, List.of());
        committer.createEmpty(NAME, new Table("id", 1, 0, 3, empty), false, _ -> {});
        try (OpenLease open = store.openLease("test")) {
            group = store.write(open.lease(), CopyPlacement.table(), ByteBuffer.allocate(1))
                    .ref()
                    .group();
        }
    }

    @AfterEach
    void stop() {
        store.close();
        node.close();
    }

    @Test
    void aChangeFailsOnlyForRowsThatItMatchesAndNoMergeLosesOrRevivesARow() {
        List<Runnable> running = new ArrayList<>();
        for (int step = 0; step < 900; step++) {
            int choice = random.nextInt(10);
            if (running.size() > random.nextInt(8)) {
                running.remove(random.nextInt(running.size())).run();
                assertThat(liveRows(table().current().roots())).containsExactlyInAnyOrderElementsOf(model);
                assertThat(table().current().rows()).isEqualTo(model.size());
            } else if (choice < 2) {
                insert(1 + random.nextInt(2), 1 + random.nextInt(6));
            } else {
                running.add(choice < 4 ? beginMerge() : beginChange());
            }
        }
        assertThat(events).containsKeys("conflict", "beside a rival", "followed a merge", "merge took late deletions");
        assertThat(manifests.liveRows(table().current().roots()).files())
                .extracting(LiveRows.Worn::file)
                .isSubsetOf(files(table().current().roots()).stream()
                        .map(ManifestEntry::ref)
                        .toList());
    }

    @Test
    void aCorrectionRewritesNoManifestOfFilesAndWritesNoMoreForTheEarlierOnes() {
        insert(1500, 100);
        List<Subtree> trees = table().current().roots();
        List<FileRef> files = files(trees).stream().map(ManifestEntry::ref).toList();
        List<Long> written = new ArrayList<>();
        for (int row = 0; row < 70; row++) {
            List<Subtree> before = table().current().roots();
            delete(files.subList(0, 1000), RoaringBitmap.bitmapOf(row));
            List<Subtree> fresh = table().current().roots().stream()
                    .filter(root -> !before.contains(root))
                    .toList();
            assertThat(fresh).hasSizeLessThanOrEqualTo(2);
            written.add(fresh.stream().mapToLong(root -> root.ref().size()).sum());
        }
        assertThat(table().current().roots()).containsAll(trees).hasSizeLessThan(16);
        assertThat(written).allMatch(bytes -> bytes < 3 * written.getFirst());
        // This one has cached nothing.
        assertThat(new ManifestTree(store, 0)
                        .liveRows(table().current().roots())
                        .of(files.getFirst())
                        .read(store))
                .isEqualTo(RoaringBitmap.bitmapOfRange(0, 70));
    }

    @Test
    void manyReadersShareOneCopyOfFewLayersThoughTheCacheHoldsNone() {
        insert(20_000, 6);
        List<FileRef> files = filesOf(6);
        IntStream.range(0, 5).forEach(row -> delete(files, RoaringBitmap.bitmapOf(row)));
        List<Subtree> layers =
                table().current().roots().stream().filter(Subtree::isDeletions).toList();
        var loads = new AtomicInteger();
        var uncached = new ManifestTree(
                Reflection.newProxy(Store.class, (_, method, arguments) -> {
                    loads.incrementAndGet();
                    return method.invoke(store, arguments);
                }),
                0);
        Queue<LiveRows> readers = new ConcurrentLinkedQueue<>();

        FanOut.run(Collections.nCopies(8, layers), roots -> readers.add(uncached.liveRows(roots)));

        assertThat(loads).hasValue(layers.size());
        assertThat(layers).hasSizeLessThanOrEqualTo(3);
        assertThat(files)
                .allMatch(file -> readers.element().of(file).read(store).equals(RoaringBitmap.bitmapOfRange(0, 5)));
    }

    @Test
    void rowsAreWrittenOffIfItIsNoLongerKnownWhichOfThemLive() {
        insert(3, 200_000);
        List<FileRef> files = files(table().current().roots()).stream()
                .map(ManifestEntry::ref)
                .toList();
        delete(
                files.subList(0, 1),
                RoaringBitmap.bitmapOf(
                        IntStream.range(0, 20_000).map(n -> 7 * n).toArray()));
        delete(files.subList(1, 3), RoaringBitmap.bitmapOf(5));
        Set<FileRef> pack = manifests
                .liveRows(table().current().roots())
                .of(files.getFirst())
                .packs()
                .collect(Collectors.toSet());
        assertThat(lostRows(Sets.union(pack, Set.of(files.getFirst())))).containsExactly(180_000L);
        assertThat(lostRows(pack)).containsExactly(180_000L);
        assertThat(lostRows(table().current().roots().stream().map(Subtree::ref).collect(Collectors.toSet())))
                .containsExactly(579_998L);
        assertThat(committer.writeOff(NAME, table(), pack)).isEqualTo(180_000);
        assertThat(committer.writeOff(NAME, table(), Set.of(files.get(1)))).isEqualTo(199_999);
        assertThat(liveRows(table().current().roots())).hasSize(199_999);
        assertThat(committer.writeOff(
                        NAME,
                        table(),
                        Set.of(table().current().roots().getLast().ref())))
                .isEqualTo(199_999);
        assertThat(table().current().roots()).isEmpty();
    }

    @Test
    void lostManifestsCountTheRowsThatAWriteOffTakes() {
        List.of(10, 20, 40, 80).forEach(rows -> insert(2, rows));
        List<Subtree> trees = table().current().roots();
        List<FileRef> roots = trees.stream().map(Subtree::ref).toList();
        for (Subtree tree : trees.subList(0, 2)) {
            delete(List.of(files(List.of(tree)).getFirst().ref()), RoaringBitmap.bitmapOf(1, 2, 3));
        }

        assertThat(lostRows(Set.of(roots.get(0)))).containsExactly(17L);
        assertThat(lostRows(Set.of(roots.get(2), roots.get(3)))).containsExactlyInAnyOrder(80L, 160L);
        Set<FileRef> several = Set.of(roots.get(0), roots.get(2));
        assertThat(lostRows(several)).containsExactly(97L);
        assertThat(committer.writeOff(NAME, table(), several)).isEqualTo(97);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aLostLayerTakesOnlyTheFilesThatItMayNameEvenWithoutHistory(int wornFiles) {
        insert(2, 1000);
        insert(wornFiles, 5);
        List<FileRef> worn = filesOf(5);
        delete(worn, RoaringBitmap.bitmapOf(1));
        Set<FileRef> layer = Set.of(table().current().roots().getLast().ref());
        // So many join the manifests of the old files and the new.
        IntStream.range(0, 20).forEach(_ -> insert(1, 10));
        delete(filesOf(10), RoaringBitmap.bitmapOf(2));
        Set<Row> others = Set.copyOf(Sets.difference(
                Set.copyOf(liveRows(table().current().roots())),
                worn.stream().flatMap(file -> contents.get(file).stream()).collect(Collectors.toSet())));
        committer.apply(change -> TableHistory.forget(change, table()));

        assertThat(lostRows(layer)).containsExactly(4L * wornFiles);
        assertThat(committer.writeOff(NAME, table(), layer)).isEqualTo(4L * wornFiles);
        assertThat(liveRows(table().current().roots())).hasSize(2180).containsExactlyInAnyOrderElementsOf(others);
    }

    @Test
    void aLostLayerOfFormat5SparesWhatCameAfterItAndTheVersionsBeforeIt() {
        insert(1, 5);
        delete(filesOf(5), RoaringBitmap.bitmapOf(1));
        List<Subtree> bare = table().current().roots().stream()
                .map(root -> new Subtree(root.ref(), root.files(), root.rows(), root.bytes()))
                .toList();
        committer.apply(change -> TableRules.replaceFiles(change, NAME, table(), bare));
        insert(2, 10);
        Set<FileRef> layer = Set.of(bare.getLast().ref());

        assertThat(lostRows(layer)).containsExactly(4L);
        assertThat(committer.writeOff(NAME, table(), layer)).isEqualTo(4);
        insert(1, 1);

        assertThat(liveRows(table().current().roots())).hasSize(21);
        assertThat(new TableHistory(store, node.catalog().snapshot(), table(), HistoryHorizon.ALL).kept())
                .extracting(
                        PastVersion::number,
                        past -> liveRows(past.version().roots()).size())
                .containsExactly(tuple(1L, 0), tuple(2L, 5), tuple(5L, 20));
    }

    /** A restore replaces the names, and leaves the rest of a record as it is. */
    @Test
    void aRestoredLayerMayNameAllThatWasRestoredWithIt() {
        insert(1, 5);
        delete(filesOf(5), RoaringBitmap.bitmapOf(1));
        Subtree layer = table().current().roots().getLast();
        var restored = new Subtree(new FileRef(new FileId(900, 1), 0, 1, 0, true), 0, -1, 0, layer.named());

        assertThat(restored.mayName())
                .accepts(new FileRef(new FileId(900, 2), 0, 1, 0, false))
                .rejects(new FileRef(new FileId(901, 2), 0, 1, 0, false));
    }

    private List<FileRef> filesOf(int storedRows) {
        return files(table().current().roots()).stream()
                .filter(file -> file.storedRows() == storedRows)
                .map(ManifestEntry::ref)
                .toList();
    }

    private Collection<Long> lostRows(Set<FileRef> lost) {
        return new TableLoss(manifests, store, node.catalog().snapshot(), table(), lost::contains)
                .rowCounts()
                .values();
    }

    @Test
    void aFileIsNotDroppedWholeIfAnotherHasDeletedOneOfItsRows() {
        insert(1, 5);
        Table seen = table();
        List<FileRef> file = List.of(files(seen.current().roots()).getFirst().ref());
        delete(file, RoaringBitmap.bitmapOf(1));
        var changes = new FileChanges(List.of(), DistinctCounts.NONE, file);
        assertThatThrownBy(() -> leased(lease -> committer.change(
                        NAME, seen, TableOperation.CHANGE, lease, changes, List.of(condition(_ -> true, false)))))
                .hasMessageContaining("nothing was changed");
    }

    @Test
    void aChangeThatMissesTheRecordOfAMergeFailsAndChangesNothing() {
        insert(1, 5);
        Table seen = table();
        FileRef file = files(seen.current().roots()).getFirst().ref();
        beginMerge().run();
        committer.apply(change -> change.deleteUnder(RecentMerge.PREFIX));
        var changes = FileChanges.deleting(List.of(new FileRows(file, DeletedRows.of(RoaringBitmap.bitmapOf(1)))));
        assertThatThrownBy(() -> leased(lease ->
                        committer.change(NAME, seen, TableOperation.CHANGE, lease, changes, List.of(_ -> true))))
                .hasMessageContaining("nothing was changed");
        assertThat(table().current().rows()).isEqualTo(5);
    }

    @Test
    void aChangeFailsIfAMergeHasLeftOutARowThatItDeletesToo() {
        insert(1, 5);
        Table seen = table();
        FileRef file = files(seen.current().roots()).getFirst().ref();
        delete(List.of(file), RoaringBitmap.bitmapOf(1));
        beginMerge().run();
        assertConflict(seen, new FileRows(file, DeletedRows.of(RoaringBitmap.bitmapOf(1, 2))), false);
    }

    @Test
    void aChangeFailsIfARowIsGoneThatItLeavesAloneAndDependsOn() {
        insert(1, 5);
        Table seen = table();
        FileRef file = files(seen.current().roots()).getFirst().ref();
        delete(List.of(file), RoaringBitmap.bitmapOf(1));
        assertConflict(seen, new FileRows(file, DeletedRows.of(RoaringBitmap.bitmapOf(2))), true);
    }

    /** The rival's value lies above 1, and its nearest REAL is 1. */
    @Test
    void aChangeFailsForAMatchingRowThatItsNarrowerTypeCannotTellApart() {
        retype("real");
        insert(1, 5);
        Table seen = table();
        FileRef own = filesOf(5).getFirst();
        retype("double");
        leased(lease -> {
            var above = ColumnSummary.between(DOUBLE, Math.nextUp(1.0), Math.nextUp(1.0), 1, 0, 8);
            var rival = ManifestEntry.ofFile(file(lease, List.of(newRow())).ref(), 1, 0, Map.of("x", above));
            committer.change(
                    NAME,
                    table(),
                    TableOperation.CHANGE,
                    lease,
                    new FileChanges(List.of(rival), DistinctCounts.NONE, List.of()),
                    List.of());
        });
        var aboveOne = Domain.create(ValueSet.ofRanges(Range.greaterThan(REAL, (long) Float.floatToIntBits(1))), false);
        var filter = new FileFilter(seen.current().definition(), TupleDomain.withColumnDomains(Map.of("x", aboveOne)));
        var changes = new FileChanges(List.of(), DistinctCounts.NONE, List.of(own));

        assertThatThrownBy(() -> leased(lease ->
                        committer.change(NAME, seen, TableOperation.CHANGE, lease, changes, List.of(filter::test))))
                .hasMessageContaining("changed or added matching rows");
    }

    private void retype(String type) {
        var column = new TableColumn("x", "x", type, true, Optional.empty());
        committer.redefine(
                NAME, table(), new TableDefinition(List.of(column), List.of(), List.of(), 1, Optional.empty()));
    }

    /** The statement's condition matches every row. */
    private void assertConflict(Table seen, FileRows deleted, boolean keepsSome) {
        Table before = table();
        var changes = FileChanges.deleting(List.of(deleted));
        assertThatThrownBy(() -> leased(lease -> committer.change(
                        NAME, seen, TableOperation.CHANGE, lease, changes, List.of(condition(_ -> true, keepsSome)))))
                .hasMessageContaining("nothing was changed");
        assertThat(table()).isEqualTo(before);
    }

    /** Matches a few keys or the keys of a whole file, and deletes those rows, or only some as a MERGE may. */
    private Runnable beginChange() {
        Table seen = table();
        int commitsSeen = log.size();
        List<ManifestEntry> files = files(seen.current().roots());
        Set<Integer> keys = random.ints(1 + random.nextInt(6), 0, KEYS).boxed().collect(Collectors.toSet());
        if (!files.isEmpty() && random.nextInt(6) == 0) {
            rowsOf(files.get(random.nextInt(files.size()))).forEach(row -> keys.add(row.key()));
        }
        Predicate<Row> matches = row -> keys.contains(row.key());
        boolean keepsSome = random.nextBoolean();
        Set<Row> read = model.stream().filter(matches).collect(Collectors.toSet());
        Set<Row> deleted = Set.copyOf(Sets.filter(read, row -> !keepsSome || row.serial() % 3 > 0));
        List<Row> added = deleted.stream()
                .skip(1)
                .map(Row::key)
                .sorted()
                .map(key -> new Row(key, serial++))
                .collect(Collectors.toList());
        added.add(newRow());
        List<FileRef> whole = new ArrayList<>();
        List<FileRows> some = new ArrayList<>();
        for (ManifestEntry file : files) {
            var positions = new RoaringBitmap();
            rowsOf(file).stream()
                    .filter(deleted::contains)
                    .forEach(row -> positions.add(contents.get(file.ref()).indexOf(row)));
            if (positions.getCardinality() == file.tree().rows() && random.nextBoolean()) {
                whole.add(file.ref());
            } else if (!positions.isEmpty()) {
                some.add(new FileRows(file.ref(), DeletedRows.of(positions)));
            }
        }
        return () -> leased(lease -> {
            List<Commit> since = List.copyOf(log.subList(commitsSeen, log.size()));
            boolean rival = since.stream().anyMatch(Commit::isChange);
            boolean moved = some.stream()
                    .anyMatch(rows -> files(table().current().roots()).stream()
                            .noneMatch(file -> file.ref().equals(rows.file())));
            var changes = new FileChanges(List.of(file(lease, added)), DistinctCounts.NONE, whole, some, List.of());
            try {
                committer.change(
                        NAME, seen, TableOperation.CHANGE, lease, changes, List.of(condition(matches, keepsSome)));
            } catch (TrinoException e) {
                assertThat(rival).as("a rival for %s", e).isTrue();
                assertThat(since.stream().flatMap(commit -> Sets.union(commit.added(), commit.deleted()).stream()))
                        .anyMatch(matches);
                count("conflict", true);
                return;
            }
            if (rival) {
                assertThat(Sets.filter(model, matches::test)).containsExactlyInAnyOrderElementsOf(read);
            }
            count("beside a rival", rival);
            count("followed a merge", moved);
            model.removeAll(deleted);
            model.addAll(added);
            log.add(new Commit(true, Set.copyOf(added), deleted));
        });
    }

    private ChangeCondition condition(Predicate<Row> matches, boolean keepsSome) {
        return new ChangeCondition() {
            @Override
            public boolean test(ManifestEntry entry) {
                return true;
            }

            @Override
            public boolean mayMatch(ManifestEntry file, RoaringBitmap except) {
                return rowsOf(file.ref(), except).stream().anyMatch(matches);
            }

            @Override
            public boolean dependsOnKeptRows() {
                return keepsSome;
            }
        };
    }

    /** Copies a few files into one or two, in their order or in any. */
    private Runnable beginMerge() {
        Table seen = table();
        List<ManifestEntry> files = new ArrayList<>(files(seen.current().roots()));
        Collections.shuffle(files, random);
        List<ManifestEntry> inputs = files.subList(0, Math.min(files.size(), 1 + random.nextInt(12)));
        List<FileRef> names = inputs.stream().map(ManifestEntry::ref).toList();
        List<Row> rows = new ArrayList<>();
        Map<Row, Long> sources = new HashMap<>();
        for (ManifestEntry input : inputs) {
            for (Row row : rowsOf(input)) {
                rows.add(row);
                sources.put(
                        row,
                        RowMoves.source(
                                names.indexOf(input.ref()),
                                contents.get(input.ref()).indexOf(row)));
            }
        }
        if (random.nextBoolean()) {
            Collections.shuffle(rows, random);
        }
        int cut = random.nextInt(rows.size() + 1);
        return () -> leased(lease -> {
            List<ManifestEntry> outputs = Stream.of(rows.subList(0, cut), rows.subList(cut, rows.size()))
                    .filter(part -> !part.isEmpty())
                    .map(part -> file(lease, part))
                    .toList();
            List<RowMoves> moves = outputs.stream()
                    .map(output -> {
                        var recorder = new RowMoves.Recorder();
                        rowsOf(output).forEach(row -> recorder.add(sources.get(row)));
                        return recorder.finish(output.ref());
                    })
                    .toList();
            boolean possible = files(table().current().roots()).stream()
                    .map(ManifestEntry::ref)
                    .toList()
                    .containsAll(names);
            List<FileChanges> steps = names.isEmpty()
                    ? List.of()
                    : List.of(new FileChanges(outputs, DistinctCounts.NONE, names, List.of(), moves));
            assertThat(committer.merge(NAME, seen, lease, steps, _ -> true)).isEqualTo(possible ? steps : List.of());
            count("merge took late deletions", possible && !model.containsAll(rows));
        });
    }

    private void insert(int files, int rowsEach) {
        leased(lease -> {
            List<ManifestEntry> added = Stream.generate(() -> file(
                            lease, Stream.generate(this::newRow).limit(rowsEach).toList()))
                    .limit(files)
                    .toList();
            committer.change(
                    NAME,
                    table(),
                    TableOperation.INSERT,
                    lease,
                    new FileChanges(added, DistinctCounts.NONE, List.of()),
                    List.of());
            Set<Row> rows =
                    added.stream().flatMap(file -> rowsOf(file).stream()).collect(Collectors.toSet());
            model.addAll(rows);
            log.add(new Commit(false, rows, Set.of()));
        });
    }

    private void delete(List<FileRef> files, RoaringBitmap positions) {
        leased(lease -> {
            List<FileRows> rows = new TreeWriter(manifests, lease, "id")
                            .packed(files.stream()
                                    .collect(Collectors.toMap(file -> file, _ -> DeletedRows.of(positions))))
                            .entrySet()
                            .stream()
                            .map(file -> new FileRows(file.getKey(), file.getValue()))
                            .toList();
            committer.change(
                    NAME, table(), TableOperation.CHANGE, lease, FileChanges.deleting(rows), List.of(_ -> true));
        });
    }

    private Row newRow() {
        return new Row(random.nextInt(KEYS), serial++);
    }

    private ManifestEntry file(Lease lease, List<Row> rows) {
        var file = new FileRef(new FileId(lease.number(), serial++), group, 1, 0, false);
        contents.put(file, rows);
        return ManifestEntry.ofFile(file, rows.size(), 0, Map.of());
    }

    private List<ManifestEntry> files(List<Subtree> roots) {
        return manifests.files(roots).stream(_ -> true).toList();
    }

    private List<Row> liveRows(List<Subtree> roots) {
        return files(roots).stream().flatMap(file -> rowsOf(file).stream()).toList();
    }

    private List<Row> rowsOf(ManifestEntry file) {
        return rowsOf(file.ref(), file.deleted().read(store));
    }

    private List<Row> rowsOf(FileRef file, RoaringBitmap except) {
        List<Row> stored = contents.get(file);
        return IntStream.range(0, stored.size())
                .filter(row -> !except.contains(row))
                .mapToObj(stored::get)
                .toList();
    }

    private void count(String event, boolean happened) {
        if (happened) {
            events.merge(event, 1, Integer::sum);
        }
    }

    private void leased(Consumer<Lease> work) {
        try (OpenLease open = store.openLease("test")) {
            work.accept(open.lease());
        }
    }

    private Table table() {
        return Tables.table(node.catalog().snapshot(), NAME).orElseThrow();
    }
}
