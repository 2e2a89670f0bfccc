package dev.weft.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.DurableFiles;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More disks are lost than a commit has copies. Here a version is due for its third after a second, not five minutes. */
final class LostDisksTest {
    /** The number of this error, since JDBC does not give its name. */
    private static final int FILE_LOST = 0x7E00_0004;

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(3)
                .gateways(1)
                .threads(1)
                .javaOptions("-Dweft.safekeeping-seconds=1")
                .start();
        sql = cluster.connect();
        sql.execute("CREATE TABLE numbers AS SELECT n, n % 2 AS odd FROM UNNEST(sequence(1, 1000)) t(n)");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aModelAtRestOutlivesAnyTwoCopies() throws IOException {
        create("rested", "");
        sql.execute("TRAIN MODEL rested TO VERSION 5");
        String weights = "SELECT checksum(to_array(block)) FROM rested.weights";
        Object before = sql.value(weights);
        awaitSafe("rested");

        for (String file : files("rested", "version = 5")) {
            List<Path> copies = Copies.of(cluster, file);
            assertThat(copies).hasSize(3);
            Files.delete(copies.get(0));
            Files.delete(copies.get(1));
        }

        assertThat(sql.value(weights)).isEqualTo(before);
        sql.execute("TRAIN MODEL rested TO VERSION 6");
    }

    /** The first job's versions are long gone by then, so there is no replaying it all. */
    @Test
    void aLongJobThatLosesAllItsPairsGoesOnFromItsSafeVersion() throws IOException {
        create("nightly", ", keep_jobs = 0");
        sql.execute("TRAIN MODEL nightly TO VERSION 2");
        sql.execute("TRAIN MODEL nightly FOR INTERVAL '1' HOUR WITH (wait = false)");
        Await.until(
                "a safe version of the second job is kept behind the two latest",
                () -> sql.column("SELECT min_copies FROM nightly.versions WHERE version > 2 ORDER BY version")
                        .equals(List.of(3L, 2L, 2L)));
        sql.execute("STOP TRAINING nightly");
        String last = "SELECT max(version), max_by(fingerprint, version) FROM nightly.versions";
        List<Object> before = sql.rows(last).getFirst();

        for (String file : files("nightly", "version IN (SELECT version FROM nightly.versions WHERE min_copies = 2)")) {
            for (Path copy : Copies.of(cluster, file)) {
                Files.deleteIfExists(copy);
            }
        }
        sql.execute("TRAIN MODEL nightly FOR 1 ITERATION");

        assertThat(sql.value("SELECT fingerprint FROM nightly.versions WHERE version = " + before.getFirst()))
                .isEqualTo(before.getLast());
    }

    @Test
    void aVersionThatWasDrawnByClassIsComputedAgainAcrossAJobThatHasNoneLeft() throws IOException {
        sql.execute("""
                CREATE MODEL thinned WITH (label = 'rare', hidden = ARRAY[8], batch_size = 16, class_chances = MAP(ARRAY[false], ARRAY[0.2]),
                    keep_jobs = 1, keep_versions = 1)
                AS SELECT n, n % 10 = 0 AS rare FROM numbers""");
        sql.execute("TRAIN MODEL thinned TO VERSION 10");
        sql.execute("ALTER MODEL thinned SET TAG early TO VERSION 10");
        sql.execute("TRAIN MODEL thinned TO VERSION 20");
        sql.execute("TRAIN MODEL thinned TO VERSION 30");
        awaitSafe("thinned");
        assertThat(sql.column("SELECT version FROM thinned.versions ORDER BY 1"))
                .containsExactly(10L, 30L);
        String weights = "SELECT checksum(to_array(block)) FROM thinned.weights";
        Object before = sql.value(weights);

        for (String file : files("thinned", "version = 30")) {
            for (Path copy : Copies.of(cluster, file)) {
                Files.delete(copy);
            }
        }
        sql.execute("TRAIN MODEL thinned FOR 0 ITERATIONS");

        assertThat(sql.value(weights)).isEqualTo(before);
        sql.execute("DROP MODEL thinned");
    }

    @Test
    void aLostPartOfTheHistoryHarmsNothingElse(@TempDir Path backup) throws IOException {
        create("forgetful", ", keep_jobs = 0");
        sql.execute("TRAIN MODEL forgetful TO VERSION 203 WITH (commit_every = 1000)");
        awaitSafe("forgetful");
        loseHistory(203);

        sql.execute("TRAIN MODEL forgetful TO VERSION 600 WITH (commit_every = 150)");

        assertThatThrownBy(() -> sql.rows("SELECT * FROM forgetful.history"))
                .hasMessageContaining("The losses of iterations 1 to 203 are lost");
        assertThat(sql.longValue("SELECT count(loss) FROM forgetful.history WHERE iteration > 203"))
                .isEqualTo(397);
        assertThat(cluster.weft("backup", backup.toString()).orThrow().err())
                .contains("leaves out the losses of iterations 1 to 203 of model 'forgetful'");

        awaitSafe("forgetful");
        cluster.weft("backup", backup.toString()).orThrow();
        try (LocalCluster alone = LocalCluster.of(1).threads(1).start();
                Sql restored = alone.connect()) {
            alone.weft("restore", backup.toString()).orThrow();
            assertThatThrownBy(() -> restored.rows("SELECT * FROM forgetful.history"))
                    .hasMessageContaining("The losses of iterations 1 to 203 are lost");
            assertThat(restored.longValue("SELECT count(loss) FROM forgetful.history WHERE iteration > 203"))
                    .isEqualTo(397);
            assertThat(restored.column("SELECT DISTINCT min_copies FROM forgetful.versions"))
                    .containsExactly(1L);
        }
    }

    /** By default the version that names the lost file stays for seven more jobs, and with a tag it stays for good. */
    @Test
    void aLostPartOfTheHistoryFailsNoBackupOfTheVersionsThatLast(@TempDir Path backup) throws IOException {
        create("audited", "");
        sql.execute("TRAIN MODEL audited TO VERSION 211 WITH (commit_every = 1000)");
        sql.execute("ALTER MODEL audited SET TAG audit TO VERSION 211");
        awaitSafe("audited");
        String weights = "SELECT checksum(to_array(block)) FROM audited.weights FOR VERSION AS OF 'audit'";
        Object before = sql.value(weights);
        loseHistory(211);

        sql.execute("TRAIN MODEL audited TO VERSION 220");

        cluster.weft("backup", backup.toString()).orThrow();
        assertThat(sql.value(weights)).isEqualTo(before);
        for (String file : files("audited", "version = 211")) {
            assertThat(Copies.of(cluster, file)).hasSize(3);
        }
    }

    @Test
    void aPartOfTheHistoryThatWasMislaidIsBackWithItsCopies() throws IOException {
        create("patient", ", keep_jobs = 0");
        sql.execute("TRAIN MODEL patient TO VERSION 223 WITH (commit_every = 1000)");
        awaitSafe("patient");
        Map<Path, byte[]> mislaid = loseHistory(223);

        sql.execute("ALTER MODEL patient RESTORE VERSION 223");
        sql.execute("TRAIN MODEL patient TO VERSION 230 WITH (commit_every = 1)");
        awaitSafe("patient");
        putBack(mislaid);

        assertThat(sql.longValue("SELECT count(loss) FROM patient.history")).isEqualTo(229);
    }

    /**
     * The cluster is one of its own, since a gateway that has read a manifest keeps it in memory. Of the lost version's losses,
     * 200 are in a file that stays on the disks, and 10 in its manifest.
     */
    @Test
    void aRestorePastALostVersionNamesTheGapInTheHistory(@TempDir Path earlier, @TempDir Path backup)
            throws IOException {
        try (LocalCluster pair = LocalCluster.of(2).threads(1).start()) {
            Map<Path, byte[]> mislaid = new HashMap<>();
            List<Path> before;
            List<Path> ofTheTable;
            try (Sql client = pair.connect()) {
                client.execute(
                        "CREATE MODEL m WITH (label = 'odd', hidden = ARRAY[8], keep_versions = 2, keep_jobs = 0) AS SELECT n * 0.1e0 x, n % 2 odd FROM UNNEST(sequence(1, 100)) t(n)");
                client.execute("TRAIN MODEL m TO VERSION 5 WITH (commit_every = 5)");
                client.execute("ALTER MODEL m SET TAG early TO VERSION 5");
                List<Path> ofTheModel = copiesIn(pair);
                client.execute(
                        "CREATE TABLE older AS SELECT n, md5(to_big_endian_64(n)) AS noise FROM UNNEST(sequence(1, 10000)) t(n)");
                before = copiesIn(pair);
                ofTheTable = before.stream()
                        .filter(copy -> !ofTheModel.contains(copy)
                                && copy.getFileName().toString().startsWith("f-"))
                        .toList();
                client.execute("TRAIN MODEL m TO VERSION 210 WITH (commit_every = 200)");
                pair.weft("backup", earlier.toString()).orThrow();
                client.execute("CREATE TABLE gone AS SELECT 1 AS n");
            }
            pair.killAll();
            for (Path copy : copiesIn(pair)) {
                if (!before.contains(copy) && !isSegmentOf(200, copy)) {
                    mislaid.put(copy, Files.readAllBytes(copy));
                    Files.delete(copy);
                }
            }
            pair.startAll();
            pair.awaitHealthy();

            try (Sql client = pair.connect()) {
                Await.until(
                        "weft status counts the lost manifest",
                        () -> pair.weft("status").out().contains("Lost files: "));
                assertThat(pair.weft("status").exitCode()).isEqualTo(1);
                for (String ofLostFiles : List.of("SELECT * FROM gone", "CREATE MODEL twin CLONE m")) {
                    assertThatThrownBy(() -> client.execute(ofLostFiles))
                            .cause()
                            .isInstanceOfSatisfying(
                                    SQLException.class,
                                    e -> assertThat(e.getErrorCode()).isEqualTo(FILE_LOST));
                }
                client.execute("DROP TABLE gone");
                client.execute("ALTER MODEL m RESTORE VERSION 5");
                assertThatThrownBy(() -> client.rows("SELECT count(*) FROM m.history"))
                        .hasMessageContaining("The losses of iterations 6 to 210 are lost");
                assertThat(client.longValue("SELECT count(*) FROM m.history WHERE iteration NOT BETWEEN 6 AND 210"))
                        .isEqualTo(5);

                client.execute("TRAIN MODEL m TO VERSION 215 WITH (commit_every = 1)");
                assertThat(client.column("SELECT version FROM m.versions")).doesNotContain(200L, 210L);
                client.execute("DROP TABLE older");
                Await.until(
                        "a file from before the gap is collected",
                        () -> !ofTheTable.stream().allMatch(Files::exists));
                assertThat(pair.weft("backup", backup.toString()).orThrow().err())
                        .contains("leaves out the losses of iterations 6 to 210");
                assertThat(pair.weft("backup", earlier.toString()).orThrow().err())
                        .doesNotContain("leaves out");
                assertThat(earlier.resolve("files"))
                        .isDirectoryContaining(file -> file.toFile().length() == 200 * 20);

                putBack(mislaid);
                assertThat(client.longValue("SELECT count(*) FROM m.history")).isEqualTo(214);

                assertThat(pair.weft("backup", backup.toString()).orThrow().err())
                        .doesNotContain("leaves out");
                client.execute("DROP MODEL m");
                pair.weft("restore", backup.toString()).orThrow();
                assertThat(client.longValue("SELECT count(*) FROM m.history")).isEqualTo(214);
            }
        }
    }

    /** The manifest is back, and fills the gap, while its version is still kept and has no weights. */
    @Test
    void aLostVersionThatFillsAGapFailsNoLaterBackup(@TempDir Path backup) throws IOException {
        try (LocalCluster pair = LocalCluster.of(2).threads(1).start()) {
            List<Path> before;
            try (Sql client = pair.connect()) {
                client.execute(
                        "CREATE MODEL m WITH (label = 'odd', hidden = ARRAY[8], keep_versions = 9) AS SELECT n * 0.1e0 x, n % 2 odd FROM UNNEST(sequence(1, 100)) t(n)");
                client.execute("TRAIN MODEL m TO VERSION 5 WITH (commit_every = 5)");
                before = copiesIn(pair);
                client.execute("TRAIN MODEL m TO VERSION 10 WITH (commit_every = 5)");
            }
            pair.killAll();
            Map<Path, byte[]> manifests = new HashMap<>();
            for (Path copy : copiesIn(pair)) {
                if (!before.contains(copy)) {
                    if (copy.getFileName().toString().startsWith("m-")) {
                        manifests.put(copy, Files.readAllBytes(copy));
                    }
                    Files.delete(copy);
                }
            }
            pair.startAll();
            pair.awaitHealthy();

            try (Sql client = pair.connect()) {
                Await.until(
                        "weft status counts the lost manifest",
                        () -> pair.weft("status").out().contains("Lost files: "));
                client.execute("ALTER MODEL m RESTORE VERSION 5");
                putBack(manifests);
                assertThat(client.longValue("SELECT count(*) FROM m.history")).isEqualTo(10);
            }
            for (int night = 0; night < 2; night++) {
                assertThat(pair.weft("backup", backup.toString()).orThrow().err())
                        .contains("leaves out an old version of model 'm'. Version 10");
            }
        }
    }

    /** A checkpoint that is not the latest never gets a third copy, so its files stay as they are. */
    @Test
    void aLostOldVersionFailsNoBackupAndStaysInOneThatHasIt(@TempDir Path earlier, @TempDir Path fresh)
            throws IOException {
        sql.execute("CREATE MODEL aged WITH (label = 'odd', hidden = ARRAY[8], keep_versions = 9) AS TABLE numbers");
        try {
            sql.execute("TRAIN MODEL aged TO VERSION 3 WITH (commit_every = 1)");
            cluster.weft("backup", earlier.toString()).orThrow();
            List<String> lost = files("aged", "version = 1");
            for (String file : lost) {
                for (Path copy : Copies.of(cluster, file)) {
                    Files.delete(copy);
                }
            }

            sql.execute("ALTER MODEL aged SET TAG wanted TO VERSION 1");
            assertThatThrownBy(() -> cluster.weft("backup", fresh.toString()).orThrow())
                    .hasMessageContaining("is lost");
            sql.execute("ALTER MODEL aged DROP TAG wanted");
            assertThat(cluster.weft("backup", fresh.toString()).orThrow().err())
                    .contains("leaves out an old version of model 'aged'. Version 1 has lost every copy");
            cluster.weft("backup", earlier.toString()).orThrow();
            assertThat(savedAs(earlier, lost.getFirst())).exists();

            try (LocalCluster other = LocalCluster.of(2).threads(1).start();
                    Sql restored = other.connect()) {
                other.weft("restore", fresh.toString()).orThrow();
                assertThat(restored.column("SELECT version FROM aged.versions"))
                        .contains(2L, 3L)
                        .doesNotContain(1L);
                restored.execute("TRAIN MODEL aged TO VERSION 4");
            }
        } finally {
            sql.execute("DROP MODEL aged");
        }
    }

    @Test
    void aLostOldVersionStaysInATargetThatHasItsFilesWhateverTheIndexSays(
            @TempDir Path unindexed, @TempDir Path lacking) throws IOException {
        sql.execute("CREATE MODEL judged WITH (label = 'odd', hidden = ARRAY[8], keep_versions = 9) AS TABLE numbers");
        try {
            sql.execute("TRAIN MODEL judged TO VERSION 3 WITH (commit_every = 1)");
            cluster.weft("backup", unindexed.toString()).orThrow();
            cluster.weft("backup", lacking.toString()).orThrow();
            List<String> lost = files("judged", "version = 1");
            lose("judged", 1);
            try (var indexes = Files.newDirectoryStream(unindexed.resolve("dates"), "*.json.gz")) {
                Files.writeString(indexes.iterator().next(), "?");
            }
            Files.delete(savedAs(lacking, lost.getFirst()));

            assertThat(cluster.weft("backup", unindexed.toString(), "--keep=1")
                            .orThrow()
                            .err())
                    .doesNotContain("model 'judged'");
            assertThat(savedAs(unindexed, lost.getFirst())).exists();
            assertThat(cluster.weft("backup", lacking.toString()).orThrow().err())
                    .contains("leaves out an old version of model 'judged'");
        } finally {
            sql.execute("DROP MODEL judged");
        }
    }

    /** A tag gets the checkpoint its third copy, and so other files, at a moment of the test's choosing. */
    @Test
    void aLostVersionStaysInABackupFromBeforeItsThirdCopy(@TempDir Path backup) throws IOException {
        sql.execute("CREATE MODEL copied WITH (label = 'odd', hidden = ARRAY[8], keep_versions = 30) AS TABLE numbers");
        try {
            sql.execute("TRAIN MODEL copied TO VERSION 20 WITH (commit_every = 1)");
            awaitSafe("copied");
            long version = sql.longValue("SELECT min(version) FROM copied.versions WHERE min_copies = 2");
            List<String> backedUp = files("copied", "version = " + version);
            cluster.weft("backup", backup.toString()).orThrow();
            sql.execute("ALTER MODEL copied SET TAG wanted TO VERSION " + version);
            Await.until(
                    "the checkpoint has three copies",
                    () -> sql.longValue("SELECT min_copies FROM copied.versions WHERE version = " + version) == 3);
            sql.execute("ALTER MODEL copied DROP TAG wanted");
            lose("copied", version);

            assertThat(cluster.weft("backup", backup.toString()).orThrow().err())
                    .doesNotContain("model 'copied'");
            assertThat(backedUp)
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(savedAs(backup, file)).exists());
        } finally {
            sql.execute("DROP MODEL copied");
        }
    }

    @Test
    void taggedVersionsAndTheEndsOfJobsGetTheThirdCopyToo() {
        sql.execute("CREATE MODEL lasting WITH (label = 'odd', hidden = ARRAY[8], keep_versions = 4) AS TABLE numbers");
        sql.execute("TRAIN MODEL lasting TO VERSION 3 WITH (commit_every = 1)");
        sql.execute("ALTER MODEL lasting SET TAG early TO VERSION 1");
        sql.execute("TRAIN MODEL lasting TO VERSION 4");
        sql.execute("TRAIN MODEL lasting TO VERSION 5");
        Await.until(
                "they have three copies",
                () -> sql.column("SELECT version FROM lasting.versions WHERE min_copies = 3")
                        .containsAll(List.of(1L, 3L, 4L, 5L)));
        for (String file : files("lasting", "version IN (1, 3)")) {
            assertThat(Copies.of(cluster, file)).hasSize(3);
        }
    }

    @Test
    void aLostBestVersionIsNamedAndNothingIsPublishedInItsPlace() throws IOException {
        create(
                "overfitted",
                ", id = 'id', holdout = 0.2, validate_every = 10, patience = 3, min_delta = 1",
                "SELECT n AS id, * FROM numbers");
        sql.execute("TRAIN MODEL overfitted TO VERSION 25 WITH (publish = false)");
        // After this, no third copy of an earlier version is under way.
        awaitSafe("overfitted");
        lose("overfitted", 10);
        assertThat(Models.row(sql, "TRAIN MODEL overfitted TO VERSION 100"))
                .containsEntry("published", false)
                .hasEntrySatisfying(
                        "not_published_because",
                        reason -> assertThat((String) reason).contains("Version 10 has lost every copy"));
        assertThatThrownBy(() -> sql.execute("ALTER MODEL overfitted PUBLISH VERSION 10"))
                .hasMessageContaining("Version 10 has lost every copy");
        sql.execute("DROP MODEL overfitted");
    }

    @Test
    void aVersionIsComputedAgainWithItsHistoryAfterItsSourceIsGone() throws IOException {
        sql.execute("CREATE TABLE fleeting AS SELECT n AS id, * FROM numbers");
        create("replayed", ", id = 'id', holdout = 0.2, validate_every = 50", "TABLE fleeting");
        sql.execute("TRAIN MODEL replayed TO VERSION 200");
        awaitSafe("replayed");
        String history = "SELECT iteration, loss, holdout_loss FROM replayed.history ORDER BY 1";
        List<List<Object>> before = sql.rows(history);
        Object weights = Models.digest(sql, "replayed");
        sql.execute("DROP TABLE fleeting");
        for (Object version : sql.column("SELECT version FROM replayed.versions ORDER BY 1")) {
            lose("replayed", (long) version);
        }

        sql.execute("TRAIN MODEL replayed TO VERSION 0");
        assertThat(Models.digest(sql, "replayed")).isEqualTo(weights);
        assertThat(sql.rows(history)).isEqualTo(before);
        sql.execute("DROP MODEL replayed");
    }

    private static void lose(String model, long version) throws IOException {
        for (String file : files(model, "version = " + version)) {
            for (Path copy : Copies.of(cluster, file)) {
                Files.deleteIfExists(copy);
            }
        }
    }

    private static void create(String model, String moreOptions, String source) {
        sql.execute("CREATE MODEL %s WITH (label = 'odd', hidden = ARRAY[8], keep_versions = 2%s) AS %s"
                .formatted(model, moreOptions, source));
    }

    private static void create(String model, String moreOptions) {
        create(model, moreOptions, "TABLE numbers");
    }

    private static List<Path> copiesIn(LocalCluster some) throws IOException {
        List<Path> copies = new ArrayList<>();
        for (LocalNode node : some.nodes()) {
            try (Stream<Path> paths = Files.list(node.dir().resolve("store"))) {
                paths.filter(Files::isRegularFile).forEach(copies::add);
            }
        }
        return copies;
    }

    private static void putBack(Map<Path, byte[]> copies) throws IOException {
        for (var copy : copies.entrySet()) {
            DurableFiles.replace(copy.getKey(), copy.getValue());
        }
    }

    /** Deletes every copy of the segment of history that has so many losses, and returns what they held. */
    private static Map<Path, byte[]> loseHistory(int losses) throws IOException {
        try (Stream<Path> paths = Files.list(cluster.node(0).dir().resolve("store"))) {
            String segment = paths.filter(path -> isSegmentOf(losses, path))
                    .map(path -> path.getFileName().toString())
                    .findFirst()
                    .orElseThrow();
            Map<Path, byte[]> copies = new HashMap<>();
            for (Path copy : Copies.of(cluster, segment)) {
                copies.put(copy, Files.readAllBytes(copy));
                Files.delete(copy);
            }
            return copies;
        }
    }

    /** A segment has 20 bytes for each loss, and the fifth part of a file's name is its size. */
    private static boolean isSegmentOf(int losses, Path copy) {
        return copy.getFileName().toString().matches("f(-\\w+){3}-" + Long.toString(losses * 20L, 36) + "-\\w+");
    }

    /** A backup names a file by the kind and the id in its reference. */
    private static Path savedAs(Path backup, String file) {
        return backup.resolve("files").resolve(file.replaceFirst("(-\\w+){3}$", ""));
    }

    private static void awaitSafe(String model) {
        Await.until(
                "the latest version has three copies",
                () -> sql.longValue("SELECT max_by(min_copies, version) FROM %s.versions".formatted(model)) == 3);
    }

    private static List<String> files(String model, String condition) {
        return sql
                .column("SELECT DISTINCT file FROM system.placement WHERE model = '%s' AND %s"
                        .formatted(model, condition))
                .stream()
                .map(String.class::cast)
                .toList();
    }
}
