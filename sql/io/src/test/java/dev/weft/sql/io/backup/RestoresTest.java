package dev.weft.sql.io.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.SetBack;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.FolderTarget;
import dev.weft.store.backup.Movers;
import dev.weft.store.backup.TargetAddress;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import java.io.IOException;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of two nodes in one process, which backs up one record with five files and then drops it. */
final class RestoresTest {
    private static final String KEY = "anything/1";

    private final MemoryCluster cluster = new MemoryCluster();
    private final List<ClusterNode> nodes = List.of(cluster.addNode(), cluster.addNode());
    private final Catalog catalog = cluster.catalog();
    private final List<Store> stores = new ArrayList<>();
    private final List<Movers> movers = new ArrayList<>();

    @TempDir
    private Path dir;

    private Archive archive;
    private Path lastFile;
    private volatile boolean disksAreFull;

    @BeforeEach
    void backUpAndBreakOffARestore() throws Exception {
        archive = new Archive(TargetAddress.of(dir.resolve("backup")), new FolderTarget(dir.resolve("backup")));
        for (ClusterNode node : nodes) {
            stores.add(StoreNode.start(node, dir.resolve(node.self().id())));
            movers.add(new Movers(
                    node,
                    fillable(stores.getLast()),
                    _ -> archive.target(),
                    Thread::startVirtualThread,
                    Thread::startVirtualThread,
                    new Random()));
        }
        Store store = stores.getFirst();
        try (OpenLease open = store.openLease("test")) {
            List<FileRef> files = IntStream.range(0, 5)
                    .mapToObj(i -> store.write(
                                    open.lease(), CopyPlacement.table(), ByteBuffer.wrap(new byte[] {(byte) i}))
                            .ref())
                    .toList();
            FileRef root = store.writeManifest(open.lease(), CopyPlacement.table(), new Manifest(files, new byte[0]))
                    .ref();
            catalog.update(snapshot -> Transaction.on(snapshot)
                    .put(KEY, root, List.of(root.toString()))
                    .build());
            lastFile = dir.resolve("backup").resolve(Archive.nameOf(files.getLast()));
        }
        var take = new BackupOrder.Take(1, false, false);
        new Backups("old", catalog, store, movers.getFirst(), archive, jobOf(take)).take(take);
        catalog.update(snapshot -> Transaction.on(snapshot).delete(KEY).build());

        Files.move(lastFile, dir.resolve("aside"));
        assertThatThrownBy(() -> restore("")).hasMessage(lastFile + " is missing or damaged; nothing was restored");
        Files.move(dir.resolve("aside"), lastFile);
        assertThat(catalog.snapshot().get(KEY)).isEmpty();
    }

    @Test
    void theNextRestoreReadsOnlyWhatIsLeft() throws Exception {
        assertThat(restore("")).endsWith("read: 1B).");
        Store store = stores.getLast();
        FileRef root = catalog.snapshot().get(KEY, FileRef.class).orElseThrow();
        assertThat(store.readManifest(root).children().stream().map(file -> (int) store.readAll(file)[0]))
                .containsExactly(0, 1, 2, 3, 4);
        assertThat(catalog.snapshot().scan("restore/")).isEmpty();
    }

    @Test
    void itsFilesAreGivenUpAfterADay() throws Exception {
        catalog.update(snapshot -> Ages.advance(snapshot, Duration.ofDays(2)));
        catalog.update(snapshot -> Ages.advance(snapshot, Duration.ofHours(23)));
        RestoredFiles.discardAbandoned(catalog);
        assertThat(catalog.snapshot().scan("restore/")).isNotEmpty();
        catalog.update(snapshot -> Ages.advance(snapshot, Duration.ofHours(1)));
        RestoredFiles.discardAbandoned(catalog);
        assertThat(restore("")).endsWith("read: 5B).");
    }

    @Test
    void aCancelledRestoreGivesUpItsFiles() {
        var order = new BackupOrder.Restore("", Optional.empty());
        BackupJob job = jobOf(order);
        job.headway.cancel();
        var restores = new Restores(
                nodes.getFirst(),
                stores.getFirst(),
                movers.getFirst(),
                new Migration(List.of()),
                (record, _) -> record,
                archive,
                job,
                Long.MAX_VALUE);
        assertThatThrownBy(() -> restores.restore(order)).hasMessageContaining("cancelled");
        assertThat(catalog.snapshot().scan("restore/")).as("the checkpoints").isEmpty();
    }

    @Test
    void oneWhoseGatewayStopsKeepsThem() throws Exception {
        var order = new BackupOrder.Restore("", Optional.empty());
        BackupJob job = jobOf(order);
        job.breakOff();
        var restores = new Restores(
                nodes.getFirst(),
                stores.getFirst(),
                movers.getFirst(),
                new Migration(List.of()),
                (record, _) -> record,
                archive,
                job,
                Long.MAX_VALUE);

        assertThatThrownBy(() -> restores.restore(order)).hasMessageContaining("cancelled");

        assertThat(restore("")).endsWith("read: 1B).");
    }

    @Test
    void noBackupOfTheEmptyClusterTakesThePlaceOfTheOneThatItBegan() {
        var take = new BackupOrder.Take(1, false, false);
        var backups = new Backups("old", catalog, stores.getFirst(), movers.getFirst(), archive, jobOf(take));

        assertThatThrownBy(() -> backups.take(take)).hasMessageContaining("a restore is unfinished");
    }

    @Test
    void theBackupThatItBeganDoesNotExpire() throws Exception {
        String date = SavedBackup.read(archive, SavedBackup.find(archive, "")).time();
        catalog.update(
                snapshot -> Transaction.on(snapshot).put("schema/new", "").build());
        var take = new BackupOrder.Take(1, false, false);
        var backups = new Backups("old", catalog, stores.getFirst(), movers.getFirst(), archive, jobOf(take));

        backups.take(take);
        assertThat(backups.expire(1)).isEqualTo("Backups expired: 0; kept: 2.");
        assertThat(backups.list()).startsWith(date);

        catalog.update(
                snapshot -> Transaction.on(snapshot).deleteUnder("restore/").build());
        assertThat(backups.expire(1)).isEqualTo("Backups expired: 1; kept: 1.");
    }

    @Test
    void oneThatDoesNotFitGivesThemUp() {
        disksAreFull = true;

        assertThatThrownBy(() -> restore("")).hasMessageContaining("is full");

        assertThat(catalog.snapshot().scan("restore/")).isEmpty();
    }

    private Store fillable(Store store) {
        return Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (disksAreFull && method.getName().equals("create")) {
                throw new StoreException(StoreException.Reason.DISK_FULL, "The disk is full");
            }
            return method.invoke(store, arguments);
        });
    }

    @Test
    void whatAClocksStepBackLeftInDoubtStaysInDoubt() throws Exception {
        restore("");
        String step = "cluster/set-back/a";
        catalog.update(snapshot -> Transaction.on(snapshot)
                .put(step, new SetBack(9000, 1000, List.of()))
                .build());
        var take = new BackupOrder.Take(1, false, false);
        new Backups("old", catalog, stores.getFirst(), movers.getFirst(), archive, jobOf(take)).take(take);
        catalog.update(
                snapshot -> Transaction.on(snapshot).delete(KEY).delete(step).build());

        restore("");

        Snapshot restored = catalog.snapshot();
        long revision = restored.get(KEY).orElseThrow().revision();
        assertThat(SetBack.leavesInDoubt(
                        restored, revision, Instant.ofEpochSecond(2), Instant.ofEpochSecond(5), Instant.now()))
                .isTrue();
    }

    @Test
    void aDateThatTheTargetLacksIsRefused() {
        assertThatThrownBy(() -> restore("1999-12")).hasMessageContaining("holds no backup of 1999-12");
    }

    private String restore(String date) throws IOException, InterruptedException {
        var order = new BackupOrder.Restore(date, Optional.empty());
        return FollowedRestore.run(
                new Restores(
                        nodes.getFirst(),
                        stores.getFirst(),
                        movers.getFirst(),
                        new Migration(List.of()),
                        (record, _) -> record,
                        archive,
                        jobOf(order),
                        Long.MAX_VALUE),
                order);
    }

    private BackupJob jobOf(BackupOrder.Action action) {
        return new BackupJob(new BackupOrder(archive.address(), action));
    }
}
