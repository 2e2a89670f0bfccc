package dev.weft.sql.io.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.knownbugs.KnownBug;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A target with three backups, each of one record with a file of its own. */
final class DamagedBackupsTest {
    private static final String KEY = "anything/1";

    private final MemoryCluster cluster = new MemoryCluster();
    private final ClusterNode node = cluster.addNode();
    private final List<Path> files = new ArrayList<>();

    @TempDir
    private Path dir;

    private Store store;
    private Movers movers;
    private Archive archive;

    @BeforeEach
    void backUpOnThreeDays() throws Exception {
        archive = new Archive(TargetAddress.of(dir.resolve("backup")), new FolderTarget(dir.resolve("backup")));
        store = StoreNode.start(node, dir.resolve("node"));
        movers = new Movers(
                node,
                store,
                _ -> archive.target(),
                Thread::startVirtualThread,
                Thread::startVirtualThread,
                new Random());
        for (int day = 1; day <= 3; day++) {
            changeAndBackUp(day);
            String name = archive.dates().getLast().name();
            for (String kind : List.of("json", "files")) {
                Files.move(dir.resolve("backup/dates/%s.%s.gz".formatted(name, kind)), item(day, kind));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, json", "2, json", "3, json", "1, files", "2, files", "3, files"})
    void damageBlocksNoOtherBackupAndLetsNothingBeDeleted(int damaged, String kind) throws Exception {
        flipABit(item(damaged, kind));

        checkThatOnlyOneBackupSuffers(damaged, "is damaged");
        assertThat(backups().expire(1)).isEqualTo("Backups expired: 3; kept: 1.");
    }

    @ParameterizedTest
    @CsvSource({"1, json", "2, json", "3, json", "1, files", "2, files", "3, files"})
    void aBackupThatLacksAHalfIsReportedAndKeptUntilThatIsBack(int damaged, String kind) throws Exception {
        Files.move(item(damaged, kind), dir.resolve("aside"));

        checkThatOnlyOneBackupSuffers(damaged, "is missing");

        Files.move(dir.resolve("aside"), item(damaged, kind));
        assertThat(restore("2020-01-0" + damaged)).isEqualTo(damaged);
    }

    @Test
    void aBackupOfFormatThreeThatBrokeOffBlocksNoOtherAndExpiresInItsTurn() throws Exception {
        Path list = itemOfFormatThree(3, "files");
        Files.move(item(3, "files"), list);
        Files.delete(item(3, "json"));

        assertThatThrownBy(() -> restore("")).hasMessageContainingAll("may have broken off", "--date");
        assertThat(restore("2020-01-02")).isEqualTo(2);

        changeAndBackUp(4);
        assertThat(restore("")).isEqualTo(4);
        assertThat(backups().expire(2)).startsWith("Backups expired: 1;");
        assertThat(restore("2020-01-02")).isEqualTo(2);
        assertThat(backups().expire(1)).isEqualTo("Backups expired: 2; kept: 1.");
        assertThat(List.of(list, files.get(2))).noneMatch(Files::exists);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aBackupOfFormatThreeThatLosesItsIndexIsReportedAndKeptUntilThatIsBack(int day) throws Exception {
        Files.move(item(day, "files"), itemOfFormatThree(day, "files"));
        Files.move(item(day, "json"), dir.resolve("aside"));

        assertThat(backups().list().lines())
                .hasSize(3)
                .element(day - 1)
                .asString()
                .contains("is missing");
        assertThatThrownBy(() -> restore(day == 3 ? "" : "2020-01-0" + day)).hasMessageContaining("is missing");
        changeAndBackUp(4);

        Files.move(dir.resolve("aside"), itemOfFormatThree(day, "json"));
        assertThat(restore("2020-01-0" + day)).isEqualTo(day);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "?", "too long"})
    void aDamagedFileGivesWayToItsSoundSpare(String damage) throws Exception {
        Path spare = Files.copy(files.getLast(), Path.of(files.getLast() + ".spare"));
        Files.writeString(files.getLast(), damage);

        assertThat(backups().check("")).contains("is whole");
        assertThat(restore("")).isEqualTo(3);

        Files.writeString(spare, damage);
        assertThatThrownBy(() -> restore("")).hasMessageContaining("is missing or damaged");
    }

    @Test
    void aNewBackupThatLosesItsIndexIsNotTakenForOneOfFormatThree() throws Exception {
        changeAndBackUp(4);
        Files.delete(dir.resolve("backup/dates/" + archive.dates().getLast().name() + ".json.gz"));

        assertThatThrownBy(() -> restore("")).hasMessageContaining("is missing");
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
    void aBadFileFailsOnlyTheBackupThatNeedsIt(int damaged, boolean removed) throws Exception {
        spoil(files.get(damaged - 1), removed);

        changeAndBackUp(4);

        assertThat(backups().list().lines()).hasSize(4);
        assertThat(restore("")).isEqualTo(4);
        for (int day = 1; day <= 3; day++) {
            String date = "2020-01-0" + day;
            if (day == damaged) {
                assertThatThrownBy(() -> restore(date)).hasMessageContaining("is missing or damaged");
            } else {
                assertThat(restore(date)).isEqualTo(day);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"weft-backups, true", "weft-backups, false", "reserve, true", "reserve, false", "writers, true"})
    void noBackupNeedsTheOtherItems(String name, boolean removed) throws Exception {
        spoil(dir.resolve("backup").resolve(name), removed);

        for (int day = 1; day <= 3; day++) {
            assertThat(restore("2020-01-0" + day)).isEqualTo(day);
        }
        changeAndBackUp(4);
        assertThat(backups().list().lines()).hasSize(4);
    }

    @Test
    void anExpiryLeavesABackupThatHasAllItsFiles() throws Exception {
        Files.delete(files.getLast());

        assertThatThrownBy(() -> backups().expire(1)).hasMessageContaining("Nothing was expired");
        assertThat(backups().expire(2)).isEqualTo("Backups expired: 1; kept: 2.");
        assertThat(restore("2020-01-02")).isEqualTo(2);
    }

    /** The names of the first three do not say whose they are. */
    @Test
    void withNoSoundIndexOnlyTheClustersOwnBackupIsFollowedUnasked() throws Exception {
        for (int day = 1; day <= 3; day++) {
            flipABit(item(day, "json"));
        }
        assertThatThrownBy(() -> changeAndBackUp(4)).hasMessageContaining("--replace");

        backups().take(new BackupOrder.Take(9, true, false));
        flipABit(dir.resolve("backup/dates/" + archive.dates().getLast().name() + ".json.gz"));
        changeAndBackUp(5);
        assertThat(restore("")).isEqualTo(5);
    }

    @Test
    void anOlderSoundIndexDoesNotSpeakForAnotherClustersDamagedBackup() throws Exception {
        flipABit(item(3, "json"));
        for (String kind : List.of("json", "files")) {
            Files.move(item(3, kind), Path.of(item(3, kind).toString().replace("Z-0.", "Z-0a1b2c3d-c00000000-4.")));
        }

        assertThatThrownBy(() -> changeAndBackUp(4)).hasMessageContainingAll("another cluster", "--replace");

        backups().take(new BackupOrder.Take(9, true, false));
        changeAndBackUp(5);
        assertThat(restore("")).isEqualTo(5);
    }

    private static void spoil(Path item, boolean removed) throws IOException {
        if (removed) {
            Files.delete(item);
        } else {
            Files.writeString(item, "?");
        }
    }

    private static void flipABit(Path item) throws IOException {
        byte[] bytes = Files.readAllBytes(item);
        bytes[bytes.length - 8] ^= 1;
        Files.write(item, bytes);
    }

    private void checkThatOnlyOneBackupSuffers(int damaged, String complaint) throws Exception {
        List<String> lines = backups().list().lines().toList();
        for (int day = 1; day <= 3; day++) {
            String date = "2020-01-0" + day;
            if (day == damaged) {
                assertThat(lines.get(day - 1)).startsWith(date).contains(complaint);
                assertThatThrownBy(() -> restore(damaged == 3 ? "" : date)).hasMessageContaining(complaint);
            } else {
                assertThat(lines.get(day - 1)).contains("files: 1");
                assertThat(restore(date)).isEqualTo(day);
            }
        }
        changeAndBackUp(4);
        assertThat(restore("")).isEqualTo(4);
        if (damaged > 1) {
            assertThatThrownBy(() -> backups().expire(3)).hasMessageContaining(complaint);
        }
        assertThat(files).allMatch(Files::exists);
    }

    private Path item(int day, String kind) {
        return dir.resolve("backup/dates/%1$09d-2020010%1$dT000000Z-0.%2$s.gz".formatted(day, kind));
    }

    private Path itemOfFormatThree(int day, String kind) {
        return Path.of(item(day, kind).toString().replace("Z-0.", "Z-0a1b2c3d."));
    }

    @Test
    void aRestoreSaysThatItHasFilledTheCatalog() throws Exception {
        cluster.catalog()
                .update(snapshot -> Transaction.on(snapshot).delete(KEY).build());
        BackupJob job = job();

        FollowedRestore.run(
                new Restores(node, store, movers, new Migration(List.of()), (record, _) -> record, archive, job, 1000),
                new BackupOrder.Restore("", Optional.empty()));

        assertThat(job.poll().warnings()).singleElement().asString().startsWith("The catalog is now full");
    }

    @Test
    @KnownBug(value = "lost-files-cannot-use-the-backup-they-came-from", failsWith = "Still lost: 1")
    void aRestoredFileThatIsLostComesBackFromTheSameBackup() throws Exception {
        restore("");
        FileRef file = cluster.catalog().snapshot().get(KEY, FileRef.class).orElseThrow();
        try (Stream<Path> all = Files.walk(dir.resolve("node"))) {
            Files.delete(
                    all.filter(path -> path.endsWith(file.toString())).findAny().orElseThrow());
        }
        assertThatThrownBy(() -> store.readAll(file)).isInstanceOf(UnreadableFileException.class);

        assertThat(new LostFilesRestore(store, movers, archive, job()).run()).startsWith("Lost files restored: 1");
    }

    private void changeAndBackUp(int content) throws Exception {
        try (OpenLease open = store.openLease("test")) {
            FileRef file = store.write(
                            open.lease(), CopyPlacement.table(), ByteBuffer.wrap(new byte[] {(byte) content}))
                    .ref();
            cluster.catalog()
                    .update(snapshot -> Transaction.on(snapshot)
                            .put(KEY, file, List.of(file.toString()))
                            .build());
            files.add(dir.resolve("backup").resolve(Archive.nameOf(file)));
        }
        backups().take(new BackupOrder.Take(9, false, false));
    }

    private int restore(String date) throws Exception {
        cluster.catalog()
                .update(snapshot -> Transaction.on(snapshot).delete(KEY).build());
        FollowedRestore.run(
                new Restores(
                        node,
                        store,
                        movers,
                        new Migration(List.of()),
                        (record, _) -> record,
                        archive,
                        job(),
                        Long.MAX_VALUE),
                new BackupOrder.Restore(date, Optional.empty()));
        return store.readAll(
                        cluster.catalog().snapshot().get(KEY, FileRef.class).orElseThrow())[0];
    }

    private Backups backups() {
        return new Backups("old", cluster.catalog(), store, movers, archive, job());
    }

    private BackupJob job() {
        return new BackupJob(new BackupOrder(archive.address(), new BackupOrder.Take(9, false, false)));
    }
}
