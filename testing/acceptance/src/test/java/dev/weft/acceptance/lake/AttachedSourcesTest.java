package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Models learn from attached tables as they would from stored copies, whatever happens to those tables meanwhile. */
final class AttachedSourcesTest {
    private static final String ROWS = """
            SELECT i AS id, sin(i) AS x, ARRAY[CAST(cos(i) AS real), 1] AS v, i %% 7 AS site, sin(i) > 0.2 AS late,
                TIMESTAMP '2024-01-01 00:00:00.000001' + i * INTERVAL '7' HOUR AS sent, i %% 2 AS part
            FROM UNNEST(sequence(%d, %d)) t(i)""";
    private static final String TRAIN = "TRAIN MODEL %s TO VERSION 40";

    @TempDir
    private static Path dir;

    private static S3Server s3;
    private static HoldingRelay relay;
    private static LocalCluster cluster;
    private static Sql sql;

    /** Models read {@code ice} and {@code files} through the relay, and the other writer has a way of its own. */
    @BeforeAll
    static void start() throws IOException {
        var starting = CompletableFuture.supplyAsync(
                () -> LocalCluster.of(3).gateways(3).start(), Thread::startVirtualThread);
        s3 = new S3Server(dir);
        relay = new HoldingRelay(s3.endpoint());
        cluster = starting.join();
        sql = cluster.connect(0);
        attach("ice", "iceberg", "ice", relay.endpoint());
        attach("files", "parquet", "files", relay.endpoint());
        attach("writer", "iceberg", "ice", s3.endpoint());
        sql.execute(
                "CREATE TABLE sites AS SELECT i AS site, 'zone ' || CAST(i % 3 AS varchar) AS zone FROM UNNEST(sequence(0, 6)) t(i)");
    }

    @AfterEach
    void release() {
        relay.release();
    }

    @AfterAll
    static void stop() throws IOException {
        try (var _ = s3;
                var _ = relay;
                var _ = cluster;
                var _ = sql) {
            // Each is closed even if another fails to.
        }
    }

    @Test
    void aJobKeepsItsSnapshotThroughWritesKillsAndAnOutage() throws IOException {
        sql.execute("CREATE TABLE writer.main.trips WITH (partitioning = ARRAY['part']) AS " + ROWS.formatted(1, 900));
        sql.execute("DELETE FROM writer.main.trips WHERE id % 11 = 0");
        sql.execute("ALTER TABLE writer.main.trips RENAME COLUMN x TO y");
        sql.execute("CREATE TABLE trips AS TABLE writer.main.trips");
        sql.execute("CREATE VIEW outside AS TABLE ice.main.trips");
        long snapshot = sql.longValue("SELECT snapshot_id FROM writer.main.\"trips$refs\"");
        create("quiet", "trips");
        create("shaken", "outside");

        startAndHold("shaken");
        sql.execute("INSERT INTO writer.main.trips " + ROWS.formatted(901, 1200));
        sql.execute("ALTER TABLE writer.main.trips DROP COLUMN y");
        sql.execute("ALTER TABLE writer.main.trips ADD COLUMN y double");
        var address = (String) sql.value("SELECT address FROM system.nodes WHERE leader");
        LocalNode leader = cluster.nodes().stream()
                .filter(node -> address.endsWith(":" + node.port()))
                .findFirst()
                .orElseThrow();
        sql.close();
        sql = cluster.connect((leader.index() + 1) % 3);
        leader.kill();
        s3.kill();
        relay.release();
        Await.until(
                "the job waits for the store",
                () -> String.valueOf(sql.value("SELECT stalled_because FROM system.jobs WHERE model = 'shaken'"))
                        .contains("s3://lake/ice"));
        leader.start();
        s3.start();
        cluster.awaitHealthy();

        sql.run(TRAIN.formatted("shaken"));
        sql.run(TRAIN.formatted("quiet"));
        assertThat(outcome("shaken")).isEqualTo(outcome("quiet"));
        assertThat(sql.value("SELECT array_join(source_snapshots, ' ') FROM shaken.versions WHERE version = 40"))
                .asString()
                .contains("ice.main.trips@" + snapshot);

        sql.execute("DROP TABLE writer.main.trips");
        assertThat(
                        sql.longValue(
                                "SELECT count(prediction) FROM TABLE(predict('shaken', TABLE(SELECT *, 'zone 1' AS zone FROM trips)))"))
                .isEqualTo(819);
    }

    @Test
    void aRefitNoticesThatAViewHasChanged() {
        sql.execute("CREATE TABLE writer.main.viewed AS " + ROWS.formatted(1, 300));
        String view = "CREATE OR REPLACE VIEW shown AS SELECT %s AS x, late FROM ice.main.viewed";
        sql.execute(view.formatted("x"));
        sql.run("CREATE MODEL viewing WITH (label = 'late') AS TABLE shown");
        sql.run(TRAIN.formatted("viewing"));
        assertThat(sql.rows("ALTER MODEL viewing REFIT").getFirst()).contains(true);

        sql.execute(view.formatted("-x"));
        assertThat(sql.rows("ALTER MODEL viewing REFIT").getFirst().toString()).contains("false", "x: may be derived");
    }

    @Test
    void aJobFailsIfItsSnapshotOrOneOfItsFilesIsGone() throws IOException {
        String creation = "CREATE TABLE writer.main.brief AS " + ROWS.formatted(1, 300);
        sql.execute(creation);
        create("orphan", "ice.main.brief FOR TIMESTAMP AS OF current_timestamp(6) - INTERVAL '0.001' SECOND");
        sql.run("TRAIN MODEL orphan TO VERSION 2");
        sql.execute("DROP TABLE writer.main.brief");
        sql.execute(creation);
        assertThatThrownBy(() -> sql.run("SELECT * FROM TABLE(training_batch('orphan', 1))"))
                .hasMessageContaining("has expired, or the table was replaced");

        startAndHold("orphan");
        Files.delete(fileIn("ice/brief/data"));
        assertThat(errorOf("orphan")).contains("has been removed", "brief/data");
        assertThatThrownBy(
                        () -> sql.run(
                                "CREATE MODEL m WITH (label = 'operation') AS SELECT operation, snapshot_id FROM ice.main.\"brief$snapshots\""))
                .hasMessageContaining("which has no snapshots");
    }

    @Test
    void aFolderIsPinnedByItsFiles() throws IOException {
        sql.execute("CREATE TABLE files.main.early AS " + ROWS.formatted(1, 400));
        sql.execute("CREATE TABLE files.main.later AS " + ROWS.formatted(401, 900));
        Path days = s3.bucket().resolve("files/days");
        for (String day : List.of("day=1", "day=2")) {
            Files.copy(
                    fileIn("files/early"),
                    Files.createDirectories(days.resolve(day)).resolve("a.parquet"));
        }
        String recent = "(SELECT * FROM files.main.days WHERE day > 1)";
        sql.execute("CREATE TABLE days AS " + recent);
        create("copied", "days");
        create("listed", recent);

        sql.run(TRAIN.formatted("listed"));
        sql.run(TRAIN.formatted("copied"));
        assertThat(outcome("listed")).isEqualTo(outcome("copied"));

        // Listing a batch scans the job's source again.
        String batch = "SELECT * FROM TABLE(training_batch('listed', 1))";
        Files.copy(fileIn("files/later"), days.resolve("day=2/b.parquet"));
        Files.delete(days.resolve("day=1/a.parquet"));
        assertThat(sql.rows(batch)).hasSize(32).isEqualTo(sql.rows(batch.replace("listed", "copied")));

        // Its bytes are the same, so nothing but its time gives the replacement away.
        Files.copy(fileIn("files/early"), days.resolve("day=2/a.parquet"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> sql.run(batch)).hasMessageContaining("its file day=2/a.parquet has been changed");
        Files.delete(days.resolve("day=2/a.parquet"));
        assertThatThrownBy(() -> sql.run(batch)).hasMessageContaining("its file day=2/a.parquet has been removed");

        // A refit leaves the next job all that it needs to judge its result.
        sql.execute("ALTER MODEL listed PUBLISH");
        sql.run("ALTER MODEL listed REFIT");
        Files.move(days.resolve("day=2/b.parquet"), days.resolve("day=2/c.parquet"));
        assertThat(sql.rows("TRAIN MODEL listed FOR 1 ITERATION").toString()).doesNotContain("could not be scored");
    }

    private static void attach(String name, String kind, String folder, String endpoint) {
        sql.execute(
                "CREATE CATALOG %s USING %s WITH (location = 's3://lake/%s', \"s3.region\" = 'us-east-1', \"s3.max-error-retries\" = 2%s)"
                        .formatted(name, kind, folder, S3Server.keys(endpoint)));
    }

    @Test
    void aJobNoticesAFileOnAMountThatIsReplacedByOneOfItsSizeAndTime() throws IOException {
        Path mount = Files.createDirectories(dir.resolve("mount"));
        sql.execute("CREATE CATALOG mount USING parquet WITH (location = '%s')".formatted(mount));
        sql.execute("CREATE TABLE mount.main.t AS " + ROWS.formatted(1, 400));
        create("mounted", "mount.main.t");
        sql.run(TRAIN.formatted("mounted"));
        String batch = "SELECT * FROM TABLE(training_batch('mounted', 1))";
        assertThat(sql.rows(batch)).hasSize(32);

        Path file = Path.of(URI.create((String) sql.value("SELECT DISTINCT \"$path\" FROM mount.main.t")));
        FileTime written = Files.getLastModifiedTime(file);
        Files.setLastModifiedTime(Files.write(file, Files.readAllBytes(file)), written);
        assertThatThrownBy(() -> sql.run(batch)).hasMessageContaining("has been changed");
        assertThat(sql.longValue("SELECT sum(id) FROM mount.main.t")).isEqualTo(400 * 401 / 2);
    }

    @Test
    void aJobNoticesThatAFileOfItsSnapshotIsReplaced() throws IOException {
        Path mount = Files.createDirectories(dir.resolve("glacier"));
        sql.execute("CREATE CATALOG glacier USING iceberg WITH (location = '%s')".formatted(mount));
        for (String table : List.of("ice.main.synced", "glacier.main.synced")) {
            sql.execute("CREATE TABLE %s AS %s".formatted(table, ROWS.formatted(1, 400)));
            sql.execute("DROP MODEL IF EXISTS synced");
            create("synced", table);
            sql.run("TRAIN MODEL synced TO VERSION 2");
            var address = (String) sql.value("SELECT max(\"$path\") FROM " + table);
            sql.execute("INSERT INTO %s %s".formatted(table, ROWS.formatted(401, 500)));
            String batch = "SELECT * FROM TABLE(training_batch('synced', 1))";
            assertThat(sql.rows(batch)).hasSize(32);

            Path file = address.startsWith("s3://lake/")
                    ? s3.bucket().resolve(address.substring("s3://lake/".length()))
                    : Path.of(URI.create(address));
            Files.setLastModifiedTime(Files.write(file, Files.readAllBytes(file)), FileTime.fromMillis(0));
            assertThatThrownBy(() -> sql.run(batch))
                    .hasMessageContainingAll(file.getFileName().toString(), "has been changed");
            sql.run("TRAIN MODEL synced TO VERSION 4");
        }
    }

    @Test
    void aFolderThatCanNoLongerBeListedNeitherFailsAJobNorHidesAChange() throws IOException {
        Path mount = Files.createDirectories(dir.resolve("moraine"));
        sql.execute("CREATE CATALOG moraine USING iceberg WITH (location = '%s')".formatted(mount));
        sql.execute("CREATE TABLE moraine.main.linked AS " + ROWS.formatted(1, 400));
        create("linked", "moraine.main.linked");
        sql.run("TRAIN MODEL linked TO VERSION 2");
        Path file = Path.of(URI.create((String) sql.value("SELECT max(\"$path\") FROM moraine.main.linked")));

        Files.createSymbolicLink(mount.resolve("linked/latest"), file);
        String batch = "SELECT * FROM TABLE(training_batch('linked', 1))";
        assertThat(sql.rows(batch)).hasSize(32);

        FileTime written = Files.getLastModifiedTime(file);
        Files.setLastModifiedTime(Files.write(file, Files.readAllBytes(file)), written);
        assertThatThrownBy(() -> sql.run(batch)).hasMessageContaining("has been changed");
    }

    private static void create(String model, String table) {
        sql.run("""
                CREATE MODEL %s TRANSFORM (*, site * 2 AS twice) WITH (label = 'late', id = 'id', holdout = 0.2, batch_size = 32, hidden = ARRAY[8])
                AS SELECT * FROM %s JOIN sites USING (site)""".formatted(model, table));
    }

    /** Starts a job, and stops its first scan. */
    private static void startAndHold(String model) {
        relay.hold();
        sql.run(TRAIN.formatted(model) + " WITH (wait = false)");
        Await.until("the job reads a file", relay::isHolding);
    }

    private static String errorOf(String model) {
        relay.release();
        String error = "SELECT max(error) FROM system.jobs WHERE model = '%s'".formatted(model);
        return (String) Await.value("the job fails", Await.PATIENCE, () -> sql.value(error), Objects::nonNull);
    }

    private static List<Object> outcome(String model) {
        return sql.rows("SELECT fingerprint, holdout_loss FROM %s.versions WHERE version = 40".formatted(model))
                .getFirst();
    }

    private static Path fileIn(String folder) throws IOException {
        try (Stream<Path> files = Files.walk(s3.bucket().resolve(folder))) {
            return files.filter(file -> file.toString().endsWith(".parquet"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
        }
    }
}
