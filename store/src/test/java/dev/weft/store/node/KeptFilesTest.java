package dev.weft.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.DiskReserve;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.StoreStatus;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.store.disk.KeptCopies;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.DrainRule;
import dev.weft.testkit.MemoryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stores that keep unneeded files for a day, on real directories in one process. */
final class KeptFilesTest {
    private static final int FILE_BYTES = 10 << 20;

    private record Node(ClusterNode cluster, StoreNode store, Path directory) {}

    /** A table of one file. */
    private record Table(FileRef manifest, FileRef data) {}

    private final SkippingClock clock = new SkippingClock();
    private final MemoryCluster cluster = new MemoryCluster(clock);
    private final List<Node> nodes = new ArrayList<>();
    private final Random random = new Random(1);
    private byte[] bytes = {1, 2, 3};
    private Instant now = Instant.parse("2027-01-01T10:20:00Z");
    private Duration retention = Duration.ofDays(1);

    /** How many bytes of files each disk takes. */
    private long capacity = 1L << 40;

    private boolean oneDiskForAll;

    @TempDir
    private Path root;

    @Test
    void aDroppedTableIsKeptForADayAcrossRestartsAndThenLeavesNothing() throws IOException {
        start(3);
        Table table = commit("t", CopyPlacement.table());
        drop("t");
        assertThat(own(table.data())).isEmpty();
        assertThat(store(0).status().nodes()).allMatch(node -> node.files() == 0 && node.keptBytes() > 0);

        now = now.plus(Duration.ofHours(24).minusSeconds(1));
        restartAll();
        assertThat(kept(table.data())).hasSize(3);
        assertThat(kept(table.manifest())).hasSize(3);

        now = now.plus(Duration.ofHours(1));
        runMaintenance();
        assertThat(nodes).allSatisfy(node -> assertThat(node.directory()).isEmptyDirectory());
        assertThat(store(0).status().nodes()).allMatch(node -> node.keptBytes() == 0);
    }

    @Test
    void checkpointsAreNotKeptHoweverManyCopiesTheyHave() throws IOException {
        start(3);
        commit("two", CopyPlacement.modelVersion());
        commit("three", CopyPlacement.exactly(3).byKey(1));
        drop("two");
        drop("three");

        assertThat(nodes).allSatisfy(node -> assertThat(node.directory()).isEmptyDirectory());
    }

    @Test
    void aNodeThatRestartsWithoutRetentionDeletesWhatItKept() throws IOException {
        start(1);
        commit("t", CopyPlacement.table());
        drop("t");

        retention = Duration.ZERO;
        restartAll();

        assertThat(nodes.getFirst().directory()).isEmptyDirectory();
    }

    @Test
    void keptFilesThatAnOperatorDeletesAreNotCountedAsFreeTwice() throws IOException {
        start(1);
        commit("t", CopyPlacement.table());
        drop("t");

        MoreFiles.deleteRecursively(nodes.getFirst().directory().resolve("kept"), RecursiveDeleteOption.ALLOW_INSECURE);
        runMaintenance();

        assertThat(store(0).status().nodes()).singleElement().matches(node -> node.keptBytes() == 0);
    }

    @Test
    void aRecoveredCatalogFindsItsTableAtOnceThoughTheGroupWasGivenUp() throws IOException {
        start(3);
        Table table = commit("t", CopyPlacement.table());
        Snapshot old = cluster.catalog().snapshot();
        drop("t");
        for (int step = 0; step < 70; step++) {
            clock.sleep(Duration.ofSeconds(10));
            runMaintenance();
        }
        assertThat(cluster.catalog().snapshot().scan(CopyGroup.PREFIX)).isEmpty();

        recover(old);
        now = now.plus(Duration.ofDays(3));
        for (int node = 0; node < 3; node++) {
            restart(node);
        }

        assertReadable(table);
        runMaintenance();
        assertWhole(table);
    }

    @Test
    void aRecoveredCatalogFindsItsTableOnNodesThatItNeverKnewAsHolders() throws IOException {
        start(3);
        Table table = commit("t", CopyPlacement.table());
        Snapshot old = cluster.catalog().snapshot();
        start(3);
        for (int node = 0; node < 3; node++) {
            setState(node, Member.State.DRAINING);
        }
        List<Member> leavers =
                nodes.stream().limit(3).map(node -> node.cluster().self()).toList();
        runMaintenance();
        drop("t");
        assertThat(kept(table.data())).hasSize(6);
        for (int node = 0; node < 3; node++) {
            MoreFiles.deleteRecursively(nodes.get(node).directory(), RecursiveDeleteOption.ALLOW_INSECURE);
            nodes.set(node, open(cluster.start(leavers.get(node))));
            setState(node, Member.State.ACTIVE);
        }

        recover(old);
        runMaintenance();

        assertWhole(table);
    }

    @Test
    void aKeptCopyThatHasRottedIsReplacedByASoundOne() throws IOException {
        start(3);
        Table table = commit("t", CopyPlacement.table());
        Snapshot old = cluster.catalog().snapshot();
        drop("t");
        flipBit(kept(table.data()).get(0));
        flipBit(kept(table.data()).get(1));

        recover(old);
        runMaintenance();

        assertWhole(table);
        assertThat(own(table.data()))
                .allSatisfy(copy -> assertThat(Files.readAllBytes(copy)).startsWith(bytes));
    }

    /** The leaver's time is up when it returns, but its copy is the last. */
    @Test
    void aLeaversCheckpointIsTakenBackWhenItsNodeStartsAgain() throws IOException {
        start(3);
        Table model = commit("m", CopyPlacement.modelVersion());
        Member leaver = nodes.get(1).cluster().self();
        setState(1, Member.State.DRAINING);
        runMaintenance();
        assertThat(Member.in(cluster.catalog().snapshot(), leaver.id())).isEmpty();
        for (Path copy : own(model.data())) {
            Files.delete(copy);
        }
        assertThatThrownBy(() -> store(0).readAll(model.data())).isInstanceOf(LostFileException.class);

        now = now.plus(Duration.ofDays(2));
        nodes.set(1, open(cluster.start(leaver)));
        runMaintenance();

        assertReadable(model);
        assertThat(store(0).status().missingCopies()).isZero();
    }

    @Test
    void keptFilesCountAsFreeAndTheOldestGiveWayToAWrite() throws IOException {
        bytes = new byte[FILE_BYTES];
        capacity = 45 << 20;
        start(2);
        runMaintenance();
        long free = store(0).status().nodes().getFirst().freeBytes();
        List<Table> dropped = new ArrayList<>();
        for (int table = 0; table < 4; table++) {
            dropped.add(commit("t", CopyPlacement.table()));
            drop("t");
            now = now.plus(Duration.ofHours(2));
        }
        assertThat(store(0).status().nodes().stream().map(StoreStatus.Node::freeBytes))
                .allMatch(bytes -> bytes >= free);
        assertThat(dropped).allMatch(table -> kept(table.data()).size() == 2);

        commit("first", CopyPlacement.modelVersion());
        assertThat(kept(dropped.getFirst().data())).isEmpty();
        assertThat(kept(dropped.getLast().data())).hasSize(2);

        for (int table = 0; table < 3; table++) {
            commit("table " + table, CopyPlacement.table());
        }
        assertThatThrownBy(() -> commit("too much", CopyPlacement.table())).hasMessageContaining("is full");
        assertThat(dropped).allMatch(table -> kept(table.data()).isEmpty());
    }

    @Test
    void keptFilesGiveWayToARepair() throws IOException {
        bytes = new byte[FILE_BYTES];
        capacity = 45 << 20;
        start(3);
        Table model = commit("m", CopyPlacement.modelVersion());
        for (int table = 0; table < 3; table++) {
            commit("t", CopyPlacement.table());
            drop("t");
        }
        assertThat(own(model.data()))
                .noneMatch(copy -> copy.startsWith(nodes.get(2).directory()));
        capacity = 32 << 20;

        setState(1, Member.State.DRAINING);
        runMaintenance();

        assertThat(own(model.data()))
                .anyMatch(copy -> copy.startsWith(nodes.get(2).directory()));
    }

    @Test
    void theKeptFilesOfAnotherNodeOnTheSameDiskGiveWayToo() throws IOException {
        bytes = new byte[FILE_BYTES];
        capacity = 65 << 20;
        oneDiskForAll = true;
        start(3);
        for (int table = 0; table < 2; table++) {
            commit("t", CopyPlacement.table());
            drop("t");
        }
        assertThat(store(0).status().nodes()).allMatch(node -> node.freeBytes() >= DiskReserve.BYTES + capacity);

        for (int spool = 0; spool < 6; spool++) {
            assertReadable(commit("spool " + spool, CopyPlacement.scratch()));
        }
    }

    @Test
    void aDrainIsShortOfMachinesIfFilesHaveMoreCopiesThanAreLeftUp() throws IOException {
        start(4);
        Member leaver = nodes.get(3).cluster().self();
        String down = nodes.get(2).cluster().self().id();
        assertThat(DrainRule.shortageWithout(leaver, cluster.catalog().snapshot(), _ -> false))
                .as("without files")
                .isEmpty();
        commit("t", CopyPlacement.table());
        Snapshot snapshot = cluster.catalog().snapshot();
        Optional<DrainRule.Shortage> twoLeft = Optional.of(new DrainRule.Shortage(3, 2));

        assertThat(DrainRule.shortageWithout(leaver, snapshot, _ -> true)).isEmpty();
        assertThat(DrainRule.shortageWithout(leaver, snapshot, id -> !id.equals(down)))
                .isEqualTo(twoLeft);
        setState(2, Member.State.DRAINING);
        assertThat(DrainRule.shortageWithout(leaver, cluster.catalog().snapshot(), _ -> true))
                .isEqualTo(twoLeft);
        assertThat(DrainRule.shortageWithout(
                        leaver.withState(Member.State.DRAINING),
                        cluster.catalog().snapshot(),
                        _ -> true))
                .as("a drain that has begun")
                .isEmpty();
    }

    private void assertReadable(Table table) {
        assertThat(store(0).readManifest(table.manifest()).children()).containsExactly(table.data());
        assertThat(store(0).readAll(table.data())).isEqualTo(bytes);
    }

    private void assertWhole(Table table) {
        assertReadable(table);
        assertThat(own(table.manifest())).hasSize(3);
        assertThat(own(table.data())).hasSize(3);
        assertThat(store(0).status().missingCopies()).isZero();
    }

    /** Goes back to an old catalog's table and groups. */
    private void recover(Snapshot old) {
        cluster.catalog().update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            old.scan(CopyGroup.PREFIX).forEach(group -> change.put(group.key(), group.as(CopyGroup.class)));
            Entry table = old.get("t").orElseThrow();
            return change.put(table.key(), "", table.roots()).build();
        });
        cluster.catalog().beginLineage();
    }

    private void start(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            nodes.add(open(cluster.addNode()));
        }
    }

    private void restart(int node) throws IOException {
        nodes.set(node, open(cluster.start(nodes.get(node).cluster().self())));
    }

    private void restartAll() throws IOException {
        for (int node = 0; node < nodes.size(); node++) {
            restart(node);
        }
        runMaintenance();
    }

    private Node open(ClusterNode node) throws IOException {
        Path directory = root.resolve(node.self().id());
        var disk = new FaultyDisk(new DirectoryDisk(directory));
        disk.shared = oneDiskForAll;
        disk.room = () -> DiskReserve.BYTES
                + capacity
                - filesUnder(oneDiskForAll ? root : directory).stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum();
        var store = new StoreNode(node, new KeptCopies(disk, retention, () -> now), Runnable::run, random);
        return new Node(node, store, directory);
    }

    private void setState(int node, Member.State state) {
        nodes.getFirst()
                .cluster()
                .membership()
                .setState(nodes.get(node).cluster().self().id(), state);
    }

    private void runMaintenance() {
        IntStream.range(0, 12)
                .forEach(_ -> nodes.forEach(node ->
                        node.store().periodicTasks().forEach(task -> task.step().run())));
    }

    private Table commit(String key, CopyPlacement placement) {
        try (OpenLease open = store(0).openLease("test")) {
            FileRef data = store(0).write(open.lease(), placement, ByteBuffer.wrap(bytes))
                    .ref();
            FileRef manifest = store(0).writeManifest(open.lease(), placement, new Manifest(List.of(data), new byte[0]))
                    .ref();
            cluster.catalog()
                    .update(snapshot -> open.lease()
                            .guardAndEnd(Transaction.on(snapshot))
                            .put(key, "", FileRef.names(List.of(manifest)))
                            .build());
            return new Table(manifest, data);
        }
    }

    private void drop(String key) {
        cluster.catalog()
                .update(snapshot -> Transaction.on(snapshot).delete(key).build());
        runMaintenance();
    }

    private List<Path> own(FileRef file) {
        return nodes.stream()
                .map(node -> node.directory().resolve(file.toString()))
                .filter(Files::exists)
                .toList();
    }

    private List<Path> kept(FileRef file) {
        List<Path> own = own(file);
        return filesUnder(root).stream()
                .filter(copy -> copy.endsWith(file.toString()) && !own.contains(copy))
                .toList();
    }

    private static List<Path> filesUnder(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void flipBit(Path copy) throws IOException {
        byte[] contents = Files.readAllBytes(copy);
        contents[1] ^= 1;
        Files.write(copy, contents);
    }

    private StoreNode store(int node) {
        return nodes.get(node).store();
    }
}
