package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.acceptance.lake.S3Server;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All three disks of some files are lost for good, and the last backup is on S3. */
final class BadDayTest {
    private static final String ROWS =
            "SELECT n, sha512(to_big_endian_64(n)) noise, n % 30 AS day FROM UNNEST(sequence(1, 9000)) t(n)";
    private static final String CONTENT = "SELECT count(*), sum(n), to_hex(checksum(noise)) FROM readings";
    private static final String LOST = "SELECT DISTINCT name FROM system.lost_files WHERE needed_by = 'table'";
    private static final String TARGET = "s3://lake/nightly";

    @TempDir
    private Path dir;

    private S3Server s3;
    private LocalCluster cluster;

    @BeforeEach
    void start() throws IOException {
        s3 = new S3Server(dir);
        cluster = LocalCluster.of(5)
                .gateways(1)
                .dedicatedGateways()
                .threads(1)
                .memory("1G")
                .options("--retention", "1d")
                .start();
    }

    @AfterEach
    void stop() {
        try (var _ = s3) {
            cluster.close();
        }
    }

    @Test
    void lostFilesComeBackAndLaterWritesStay() throws IOException {
        var disks = new Disks(cluster);
        try (Sql sql = cluster.connect()) {
            sql.execute("CREATE TABLE readings WITH (partitioned_by = ARRAY['day']) AS " + ROWS);
            List<List<Object>> content = sql.rows("WITH readings AS (" + ROWS + ") " + CONTENT);
            List<String> files = disks.filesOf("readings");

            assertThat(weft("wrong", "backup").messages())
                    .startsWith("weft: The gateway cannot use " + TARGET)
                    .doesNotContain(S3Server.ACCESS_KEY);
            List<LocalNode> doomed = disks.holders(files.getFirst());
            doomed.getFirst().kill();
            assertThat(weft(S3Server.SECRET_KEY, "backup").orThrow().out()).startsWith("Backed up to " + TARGET);
            assertThat(weft(S3Server.SECRET_KEY, "backup").orThrow().out()).endsWith("written: 0B).\n");
            assertThat(weft(S3Server.SECRET_KEY, "backups list").orThrow().out())
                    .hasLineCount(2);
            assertThat(weft(S3Server.SECRET_KEY, "backups expire --keep=1")
                            .orThrow()
                            .out())
                    .isEqualTo("Backups expired: 1; kept: 1.\n");

            doomed.forEach(LocalNode::wipe);
            cluster.startAll();
            assertThat(sql.column(LOST)).containsExactly("main.readings");
            assertThatThrownBy(() -> sql.rows(CONTENT)).hasMessageContaining("is lost");
            sql.execute("CREATE TABLE later AS SELECT 7 n");

            assertThat(weft(S3Server.SECRET_KEY, "restore --lost-files")
                            .orThrow()
                            .out())
                    .startsWith("Lost files restored: ");
            assertThat(sql.rows(CONTENT)).isEqualTo(content);
            assertThat(sql.longValue("SELECT sum(n) FROM later")).isEqualTo(7);
            assertThat(sql.column(LOST)).isEmpty();
            disks.awaitCopies(files, Disks.COPIES);

            writesOffWhatNoBackupHas(sql, disks);
            writesOffADroppedTablesFiles(sql, disks);
            doesWithoutTheLostFilesOfOldVersions(sql);
            keepsVersionsWhoseLostEncodingABackupHas(sql);

            assertThat(cluster.nodes())
                    .allSatisfy(
                            node -> assertThat(node.log()).doesNotContain(S3Server.ACCESS_KEY, S3Server.SECRET_KEY));
        }
    }

    /** The table's history and a model's recipe name the file too, and would each fail every backup. */
    private void writesOffWhatNoBackupHas(Sql sql, Disks disks) {
        sql.execute("CREATE TABLE fresh AS SELECT n * 0.1e0 x, n % 2 odd FROM UNNEST(sequence(1, 100)) t(n)");
        List<String> lost = disks.filesOf("fresh");
        sql.execute("INSERT INTO fresh VALUES (7, 1)");
        sql.execute("CREATE MODEL m WITH (label = 'odd', hidden = ARRAY[8]) AS TABLE fresh");
        sql.execute("TRAIN MODEL m TO VERSION 1");
        lose(lost, sql);
        assertThat(sql.longValue("SELECT sum(row_count) FROM system.lost_files"))
                .isEqualTo(100);
        assertThat(sql.column("SELECT DISTINCT needed_by || ' ' || name FROM system.lost_files"))
                .containsExactlyInAnyOrder("table main.fresh", "table history main.fresh", "model source m");

        assertThat(sql.rows("WRITE OFF LOST FILES FROM readings")).isEmpty();
        assertThat(sql.rows("WRITE OFF LOST FILES FROM main.fresh")).containsExactly(List.of("main.fresh", 100L));
        assertThat(sql.column("SELECT x FROM fresh")).containsExactly(7.0);
        assertThat(sql.rows("SELECT * FROM system.lost_files")).isEmpty();
        weft(S3Server.SECRET_KEY, "backup").orThrow();
    }

    private void writesOffADroppedTablesFiles(Sql sql, Disks disks) {
        sql.execute("CREATE TABLE gone AS SELECT 1 n");
        List<String> lost = disks.filesOf("gone");
        sql.execute("INSERT INTO gone VALUES 2");
        sql.execute("DROP TABLE gone");
        lose(lost, sql);
        assertThat(sql.column("SELECT DISTINCT needed_by || ' ' || name FROM system.lost_files"))
                .containsExactly("dropped table main.gone");

        assertThat(sql.rows("WRITE OFF LOST FILES")).containsExactly(List.of("main.gone (dropped)", 1L));
        assertThat(sql.rows("SELECT * FROM system.lost_files")).isEmpty();
        sql.execute("UNDROP TABLE gone");
        sql.execute("INSERT INTO gone VALUES 3");
        assertThat(sql.longValue("SELECT sum(n) FROM gone")).isEqualTo(5);
    }

    private void doesWithoutTheLostFilesOfOldVersions(Sql sql) throws IOException {
        sql.execute("CREATE TABLE days AS SELECT n, n % 3 AS day FROM UNNEST(sequence(1, 500)) t(n)");
        Set<String> before = storedFiles();
        sql.execute("CREATE MODEL refitted WITH (label = 'day', hidden = ARRAY[8]) AS SELECT n, day FROM days");
        List<String> encoding =
                storedFiles().stream().filter(file -> !before.contains(file)).toList();
        sql.execute("COMMENT ON MODEL refitted IS 'kept'");
        sql.execute("TRAIN MODEL refitted TO VERSION 1");
        sql.execute("ALTER MODEL refitted REFIT AS SELECT n, sqrt(n) root, day FROM days");
        Await.until("the first encoding is lost", () -> {
            deleteCopies(encoding);
            return !sql.rows("SELECT * FROM system.lost_files").isEmpty();
        });

        assertThat(weft(S3Server.SECRET_KEY, "backup").orThrow().messages())
                .contains("has lost every copy of its encoding");
        weft(S3Server.SECRET_KEY, "restore --model=refitted --as=twin").orThrow();
        assertThat(sql.column("SELECT comment FROM system.models WHERE model = 'twin'"))
                .containsExactly("kept");

        sql.execute("WRITE OFF LOST FILES");
        assertThat(sql.rows("SELECT * FROM system.lost_files")).isEmpty();
        assertThat(sql.column("SELECT version FROM refitted.versions")).containsExactly(2L);
        assertThat(sql.column("SELECT version FROM twin.versions")).containsExactly(2L);
    }

    private void keepsVersionsWhoseLostEncodingABackupHas(Sql sql) throws IOException {
        Set<String> before = storedFiles();
        sql.execute("CREATE MODEL saved WITH (label = 'day', hidden = ARRAY[8]) AS TABLE days");
        List<String> encoding =
                storedFiles().stream().filter(file -> !before.contains(file)).toList();
        weft(S3Server.SECRET_KEY, "backup").orThrow();
        sql.execute("TRAIN MODEL saved TO VERSION 1");
        sql.execute("TRAIN MODEL saved TO VERSION 2");
        Await.until("the encoding is lost", () -> {
            deleteCopies(encoding);
            return sql.column("SELECT name FROM system.lost_files").contains("saved");
        });

        assertThat(weft(S3Server.SECRET_KEY, "backup").orThrow().messages()).doesNotContain("leaves out");
        assertThat(sql.rows("WRITE OFF LOST FILES")).isEmpty();
        assertThat(sql.column("SELECT version FROM saved.versions")).contains(1L, 2L);
    }

    private void lose(List<String> files, Sql sql) {
        Await.until("no copy is left", () -> {
            deleteCopies(files);
            return sql.column("SELECT file FROM system.lost_files").containsAll(files);
        });
    }

    private void deleteCopies(List<String> files) throws IOException {
        for (String file : files) {
            for (LocalNode node : cluster.nodes()) {
                Files.deleteIfExists(Disks.copy(node, file));
            }
        }
    }

    private Set<String> storedFiles() throws IOException {
        Set<String> names = new HashSet<>();
        for (LocalNode node : cluster.nodes()) {
            try (var copies = Files.newDirectoryStream(Disks.copy(node, ""), "[fm]-*")) {
                copies.forEach(copy -> names.add(copy.getFileName().toString()));
            }
        }
        return names;
    }

    private Command weft(String secretKey, String words) {
        String all = "%s %s --server=%s --s3-endpoint=%s --s3-region=us-east-1"
                .formatted(words, TARGET, cluster.server(0), s3.endpoint());
        return Distribution.weft(
                List.of(all.split(" ", -1)),
                Map.of(
                        "AWS_ACCESS_KEY_ID",
                        S3Server.ACCESS_KEY,
                        "AWS_SECRET_ACCESS_KEY",
                        secretKey,
                        "AWS_SESSION_TOKEN",
                        ""));
    }
}
