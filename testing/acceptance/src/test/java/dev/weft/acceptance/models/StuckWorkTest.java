package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.awaitJob;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Jobs and schedules whose sources have become lost, endless or too large since their models were created. */
final class StuckWorkTest {
    private static final String ROWS = "SELECT id, id % 7 AS x, id % 2 AS y FROM UNNEST(sequence(1, 1000)) t(id)";
    private static final int SKIPPED_BECAUSE = 7;
    private static final int LATE_BECAUSE = 8;

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(2).gateways(1).threads(1).memory("1536M").start();
        sql = cluster.connect();
        sql.execute("CREATE TABLE examples AS " + ROWS);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aLostFileOfTheSourceFailsAJobAndSkipsAScheduledRun() throws IOException {
        sql.execute("CREATE TABLE doomed AS " + ROWS);
        create("bereft", "", "SELECT * FROM doomed");
        sql.execute("INSERT INTO doomed " + ROWS);
        for (Object file : sql.column("SELECT file FROM \"doomed$files\"")) {
            for (Path copy : Copies.of(cluster, (String) file)) {
                Files.delete(copy);
            }
        }

        assertThat(errorOfAJob("bereft")).contains("is lost");
        assertThat(reasonForSkipping("bereft", "FOR 1 EPOCH")).contains("is lost");
    }

    @Test
    void aLostEncodingFailsAJob() throws IOException {
        Set<Path> before = storedFiles();
        create("unencoded", "", "SELECT * FROM examples");
        for (Path file : Sets.difference(storedFiles(), before)) {
            Files.deleteIfExists(file);
        }
        assertThat(errorOfAJob("unencoded")).contains("is lost");
    }

    private static Set<Path> storedFiles() throws IOException {
        Set<Path> files = new HashSet<>();
        for (LocalNode node : cluster.nodes()) {
            try (Stream<Path> listed = Files.list(node.dir().resolve("store"))) {
                listed.filter(Files::isRegularFile).forEach(files::add);
            }
        }
        return files;
    }

    @Test
    void aSourceThatHasOutgrownTheMemoryFailsAJobAndSkipsAScheduledRun() {
        sql.execute("CREATE TABLE sizes AS SELECT 1 AS n");
        create("outgrown", "", """
                SELECT examples.*, (
                    SELECT cardinality(array_agg(lpad(CAST(a * b AS varchar), 10000, 'x') ORDER BY a))
                    FROM sizes, UNNEST(sequence(1, n)) s(a), UNNEST(sequence(1, n)) t(b)) AS extra
                FROM examples""");
        sql.execute("UPDATE sizes SET n = 1000");

        assertThat(errorOfAJob("outgrown")).contains("memory limit");
        assertThat(reasonForSkipping("outgrown", "FOR 1 EPOCH")).contains("memory limit");
    }

    @Test
    void anIntervalEndsAJobWhoseScanNeverEndsAndCancelsTheScan() {
        createWithEndlessSource("timed", "");
        createWithEndlessSource("timed_search", ", holdout = 0.1");
        sql.execute("TRAIN MODEL timed FOR INTERVAL '1' SECOND WITH (wait = false)");
        sql.execute("TRAIN MODEL timed_search FOR INTERVAL '1' SECOND SEARCH WITH (wait = false)");
        assertThat(awaitEnd("timed")).containsEntry("state", "finished");
        assertThat(awaitEnd("timed_search")).containsEntry("state", "finished");
        awaitNoScan();
    }

    @Test
    void aStopEndsAJobWhoseScanForHeldOutRowsNeverEnds() {
        sql.execute("CREATE TABLE cost AS SELECT 1 AS n");
        create("checked", ", holdout = 'id > 900', validate_every = 5", """
                SELECT id, x, y FROM examples, cost WHERE IF(id <= 900, 0, reduce(sequence(1, n), 0e0,
                    (s, i) -> s + reduce(sequence(1, n), 0e0, (t, j) -> t + sin(i + j + id), t -> t), s -> s)) < 1e99""");
        sql.execute("UPDATE cost SET n = 10000");
        sql.execute("TRAIN MODEL checked FOR 1000 ITERATIONS WITH (wait = false, commit_every = 2)");
        awaitJob(
                sql,
                "checked",
                "stuck in counting those rows",
                job -> String.valueOf(job.get("stalled_because")).contains("waiting for query"));
        stopUnpublished("checked");
    }

    /** The loss needs one product, and a prediction hundreds. */
    @Test
    void aStopEndsAJobWhoseFirstCheckNeverEnds() {
        sql.execute("""
        CREATE MODEL pondering WITH (label = 'y', id = 'id', holdout = 'id > 900', holdout_rows = 0, validate_every = 5, precision = 'float32')
        AS SELECT id, sin(id) AS x, id % 2 = 0 AS y FROM TABLE(sequence(1, 2000000)) t(id) USING RECURSIVE
            w[0] AS (random_blocks(feature_width, label_width)),
            z[i:1...] AS (matmul(features[i], w[i-1])),
            cost[i:1...] AS (mean(cross_entropy(z[i], labels[i]))),
            v[0] AS (random_blocks(512, 512, stream => 2, scale => 0.05)),
            h[i:1...][0] AS (pad_columns(z[i], 0, 510)),
            h[i:1...][l:1...300] AS (tanh(matmul(h[i][l-1], v[0]))),
            p[i:1...] AS (columns(h[i][300], 1, 2))
        MINIMIZE cost[i] OVER w PREDICT p[i]""");
        sql.execute("TRAIN MODEL pondering FOR 1000 ITERATIONS WITH (wait = false, commit_every = 2)");
        awaitJob(
                sql, "pondering", "at its first check", job -> "scoring the held-out rows".equals(job.get("activity")));
        stopUnpublished("pondering");
        assertThat(sql.longValue("SELECT max(version) FROM pondering.versions")).isGreaterThanOrEqualTo(5);
    }

    private static void stopUnpublished(String model) {
        Thread.ofVirtual().start(() -> {
            try (Sql stopper = cluster.connect()) {
                stopper.execute("STOP TRAINING " + model);
            }
        });
        assertThat(awaitEnd(model)).containsEntry("state", "stopped").containsEntry("published", false);
        awaitNoScan();
    }

    @Test
    void aScheduleThatCountsForEverSaysSoHoldsUpNoOtherAndEndsWhenItIsDropped() {
        createWithEndlessSource("heavy", "");
        create("light", "", "SELECT * FROM examples");
        sql.execute("ALTER MODEL heavy SET SCHEDULE '* * * * * *' FOR 1 EPOCH");
        assertThat(awaitInSchedule("heavy", LATE_BECAUSE)).contains("being counted");

        sql.execute("ALTER MODEL light SET SCHEDULE '* * * * * *' FOR 1 ITERATION");
        Await.until(
                "the other schedule has run",
                () -> sql.longValue("SELECT count(*) FROM system.jobs WHERE model = 'light'") > 0);
        sql.execute("ALTER MODEL light DROP SCHEDULE");
        awaitEnd("light");
        sql.execute("ALTER MODEL heavy DROP SCHEDULE");
        awaitNoScan();
    }

    @Test
    void aSourceThatHasGrownTooDeepSkipsItsOwnRunsOnly() {
        int views = 40;
        for (int view = 0; view <= views; view++) {
            sql.execute("CREATE VIEW v%d AS SELECT * FROM examples".formatted(view));
        }
        create("deep", "", "SELECT * FROM v0");
        for (int view = 0; view < views; view++) {
            sql.execute("CREATE OR REPLACE VIEW v%d AS SELECT * FROM v%d".formatted(view, view + 1)
                    + " UNION ALL SELECT 1, 1, 1".repeat(100));
        }
        assertThat(reasonForSkipping("deep", "FOR 1 ITERATION")).contains("nested too deeply");

        create("shallow", "", "SELECT * FROM examples");
        sql.execute("ALTER MODEL shallow SET SCHEDULE '* * * * * *' FOR 1 ITERATION");
        Await.until(
                "the other schedule has run",
                () -> sql.longValue("SELECT count(*) FROM system.jobs WHERE model = 'shallow'") > 0);
        sql.execute("ALTER MODEL shallow DROP SCHEDULE");
        awaitEnd("shallow");
    }

    private static void create(String model, String options, String source) {
        sql.execute("CREATE MODEL %s WITH (label = 'y', id = 'id', hidden = ARRAY[4]%s) AS %s"
                .formatted(model, options, source));
    }

    private static void createWithEndlessSource(String model, String options) {
        sql.execute("CREATE TABLE %s_dial AS SELECT BIGINT '1' AS n".formatted(model));
        create(model, options, """
                SELECT examples.*, (SELECT count(*) FROM %1$s_dial a, %1$s_dial b, %1$s_dial c WHERE (a.n + b.n + c.n) %% 7 = 3) AS extra
                FROM examples""".formatted(model));
        sql.execute("INSERT INTO %s_dial SELECT n FROM UNNEST(sequence(1, 10000)) t(n)".formatted(model));
    }

    private static String errorOfAJob(String model) {
        sql.execute("TRAIN MODEL %s FOR 5 ITERATIONS WITH (wait = false)".formatted(model));
        return (String) awaitEnd(model).get("error");
    }

    private static Map<String, Object> awaitEnd(String model) {
        return awaitJob(sql, model, "over", job -> job.get("ended_at") != null);
    }

    private static String reasonForSkipping(String model, String extent) {
        sql.execute("ALTER MODEL %s SET SCHEDULE '* * * * * *' %s".formatted(model, extent));
        try {
            return awaitInSchedule(model, SKIPPED_BECAUSE);
        } finally {
            sql.execute("ALTER MODEL %s DROP SCHEDULE".formatted(model));
        }
    }

    private static String awaitInSchedule(String model, int column) {
        return Await.value(
                "the schedule of %s to give a reason".formatted(model),
                Await.PATIENCE,
                () -> sql.rows("SHOW SCHEDULES").stream()
                        .filter(schedule -> schedule.getFirst().equals(model))
                        .map(schedule -> Objects.toString(schedule.get(column), ""))
                        .findFirst()
                        .orElseThrow(),
                reason -> !reason.isEmpty());
    }

    private static void awaitNoScan() {
        Await.until("the scans have been cancelled", () -> sql.longValue("""
                SELECT count(*) FROM system.runtime.queries
                WHERE state NOT IN ('FINISHED', 'FAILED') AND query LIKE 'SELECT * FROM TABLE(weft.%'""") == 0);
    }
}
