package dev.weft.acceptance.upgrade;

import static dev.weft.acceptance.upgrade.StoredCluster.FIXTURES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.acceptance.Script;
import dev.weft.cluster.base.DataFormat;
import dev.weft.harness.Await;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Folders and a backup that an older build wrote must open, read the same, and train on to the bits which that build
 * reached. {@code src/test/upgrade/README.md} says how they were made.
 */
final class UpgradeTest {
    private static final List<String> RELEASES = List.of("93ebad7", "ad0d0f4c", "19a2af73");

    @TempDir
    private Path folder;

    @ParameterizedTest
    @FieldSource("RELEASES")
    void oldFoldersOpenAndTheirJobGoesOn(String release) throws IOException {
        long started = Instant.now().getEpochSecond();
        StoredCluster.unpack(release, "folders.tar.gz", folder);
        try (var cluster = new StoredCluster(Distribution.launcher(), folder);
                Sql admin = cluster.admin();
                Sql ann = cluster.connect("ann", "her first password")) {
            String lastJob = "SELECT max_by(%s, job_id) FROM system.jobs WHERE model = 'interrupted'";
            Await.until(
                    "the interrupted job ends",
                    () -> admin.value(lastJob.formatted("ended_at IS NOT NULL")).equals(true));
            assertThat(admin.value(lastJob.formatted("coalesce(error, state)"))).isEqualTo("finished");
            assertThat(admin.doubleValue(lastJob.formatted("to_unixtime(ended_at)")))
                    .as("this build ended the job")
                    .isGreaterThanOrEqualTo(started);

            assertThat(ann.value("SELECT total FROM shop.takings")).hasToString("31.49");
            assertThatThrownBy(() -> ann.run("SELECT * FROM shop.orders")).hasMessageContaining("Access Denied");
            assertThatThrownBy(() -> cluster.connect("ann", "a wrong password").run("SELECT 1"))
                    .hasMessageContaining("Authentication failed");

            assertThat(folder.resolve("node-0/cluster/identity.json"))
                    .as("the old release would refuse the folder now")
                    .content()
                    .contains("\"format\":" + DataFormat.CURRENT);

            printsWhatTheOldBuildPrinted(release, admin);
            showCreateReproduces(admin, "regression", 20);
            showCreateReproduces(admin, "program", 20);
            showCreateReproduces(admin, "untrained", 10);
        }
    }

    @ParameterizedTest
    @FieldSource("RELEASES")
    void anOldBackupRestores(String release) throws IOException {
        StoredCluster.unpack(release, "backup.tar.gz", folder);
        try (var cluster = LocalCluster.of(2).memory("2G").start()) {
            cluster.weft("restore", folder.toString()).orThrow();
            try (Sql admin = Sql.connect(cluster.jdbcUrl(0), "admin")) {
                assertThat(admin.rows("SHOW GRANTS ON TABLE shop.takings").toString())
                        .contains("analysts");
                assertThat(
                                admin.column(
                                        "SELECT DISTINCT published_version IS NOT DISTINCT FROM version FROM system.models WHERE model <> 'withheld'"))
                        .as("the latest version of an old model is its first published one")
                        .containsExactly(true);
                showCreateReproduces(admin, "classifier", 30);
                printsWhatTheOldBuildPrinted(release, admin);
            }
        }
    }

    private static void printsWhatTheOldBuildPrinted(String release, Sql sql) throws IOException {
        Path check = FIXTURES.resolve(release).resolve("check.sql");
        assertThat(check).hasContent(Script.replay(Files.readString(check), sql));
        assertThat(sql.column("SHOW SCHEDULES")).containsExactly("classifier");
    }

    /** The statement must spell out whatever the stored model does differently from today's defaults. */
    private static void showCreateReproduces(Sql sql, String model, int version) {
        sql.execute("TRAIN MODEL %s TO VERSION %d".formatted(model, version));
        String statement = (String) sql.value("SHOW CREATE MODEL " + model);
        sql.execute(statement.replaceFirst("CREATE MODEL " + model, "$0_again"));
        sql.execute("TRAIN MODEL %s_again TO VERSION %d".formatted(model, version));

        String fingerprint = "SELECT fingerprint FROM %s.versions WHERE version = " + version;
        assertThat(sql.value(fingerprint.formatted(model + "_again")))
                .as(statement)
                .isEqualTo(sql.value(fingerprint.formatted(model)));
    }
}
