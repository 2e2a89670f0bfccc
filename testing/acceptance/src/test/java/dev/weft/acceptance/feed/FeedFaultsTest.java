package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One gateway and three workers. The nodes are small, so that a model of 70 MB is too large for their caches. */
final class FeedFaultsTest {
    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(4).gateways(1).memory("2G").threads(2).start();
        sql = cluster.connect();
    }

    @AfterEach
    void heal() {
        cluster.startAll();
        cluster.awaitHealthy();
    }

    @AfterAll
    static void stop() {
        sql.close();
        cluster.close();
    }

    @Test
    void aNodeKilledDuringSamplingChangesNoBit() {
        sql.execute(
                "CREATE TABLE readings AS SELECT n % 5000 AS sensor, exp(20 * sin(n)) AS value FROM TABLE(sequence(1, 200000)) AS numbers(n)");
        // The filter keeps every row, and makes the scan last long enough to be hit: Trino pushes it below the
        // aggregation, so it runs for each of the 200,000 rows.
        for (String model : List.of("calm", "shaken")) {
            sql.execute("""
                    CREATE MODEL %s WITH (label = 'odd', hidden = ARRAY[8], batch_size = 100) AS
                    SELECT avg(value) AS mean, stddev(value) AS spread, sensor %% 2 AS odd FROM readings GROUP BY sensor
                    HAVING reduce(sequence(1, 60), to_utf8(CAST(sensor AS VARCHAR)), (hash, n) -> sha512(hash), hash -> length(hash)) > 0
                    """.formatted(model));
        }
        assertThat(sql.rows("SELECT * FROM shaken.inputs ORDER BY position"))
                .isEqualTo(sql.rows("SELECT * FROM calm.inputs ORDER BY position"));
        sql.execute("TRAIN MODEL calm TO VERSION 80");

        sql.execute("TRAIN MODEL shaken TO VERSION 80 WITH (wait = false)");
        int victim = Await.value("a worker is sampling", () -> samplingWorker().orElseThrow());
        cluster.node(victim).kill();
        // The gateway soon forgets finished queries, so this is checked at once.
        Await.until(
                "the kill has broken the scan",
                () -> sql.column(
                                "SELECT state FROM system.runtime.queries WHERE query LIKE 'SELECT * FROM TABLE(%feed_scan%'")
                        .contains("FAILED"));
        Await.until(
                "the run ends",
                () -> sql.value("SELECT state FROM weft.system.jobs WHERE model = 'shaken'")
                        .equals("finished"));

        String fingerprint = "SELECT fingerprint FROM %s.versions WHERE version = 80";
        assertThat(sql.value(fingerprint.formatted("shaken"))).isEqualTo(sql.value(fingerprint.formatted("calm")));
    }

    @Test
    void aModelTooLargeToCacheIsScoredByItsHoldersWithTheSameBitsEvenWhenOneIsDead() {
        sql.execute(
                "CREATE TABLE points AS SELECT sin(n) AS x, cos(7 * n) AS y, sin(n) * cos(7 * n) AS z FROM TABLE(sequence(1, 40)) AS numbers(n)");
        sql.execute("""
                CREATE MODEL wide WITH (label = 'z', task = 'regression', standardize_label = false, hidden = ARRAY[4201, 4099], optimizer = 'sgd', batch_size = 16,
                    learning_rate = 0.00001, precision = 'float32', geometry = 'layout=grid') AS SELECT * FROM points
                """);
        sql.execute("TRAIN MODEL wide FOR 1 ITERATIONS WITH (nodes = 4)");
        assertThat(
                        sql.longValue(
                                "SELECT max(row_offset) FROM weft.system.placement WHERE model = 'wide' AND layer = 2 AND family = 'weights'"))
                .as("sums must travel between tiles")
                .isPositive();
        StoredNetwork network = new StoredNetwork(sql, "wide", 1, 2, 4201, 4099, 1);
        String predict =
                "SELECT x, y, prediction FROM TABLE(predict(model => 'wide', version => 1, input => TABLE(points))) ORDER BY x";
        // In 8 bits a weight takes one byte of the cache's 45 MB, and this model has 51 million.
        sql.execute("""
                CREATE MODEL rounded WITH (label = 'z', task = 'regression', standardize_label = false, hidden = ARRAY[4201, 4099, 4111, 4127], optimizer = 'sgd',
                    batch_size = 16, learning_rate = 0.00001, precision = 'int8', geometry = 'layout=grid') AS SELECT * FROM points
                """);
        sql.execute("TRAIN MODEL rounded FOR 1 ITERATIONS WITH (nodes = 4)");
        String predictRounded = predict.replace("wide", "rounded");

        List<List<Object>> rounded = sql.rows(predictRounded);
        List<List<Object>> predictions = sql.rows(predict);
        assertThat(predictions)
                .hasSize(40)
                .allSatisfy(row -> assertThat(row.get(2))
                        .isEqualTo((double) network.outputs((double) row.get(0), (double) row.get(1))[0]));
        var unrounded = new StoredNetwork(
                sql,
                "rounded",
                sql.longValue("SELECT max(version) FROM rounded.versions"),
                2,
                4201,
                4099,
                4111,
                4127,
                1);
        assertThat(rounded.stream()
                        .mapToDouble(row -> Math.abs(
                                (double) row.get(2) - unrounded.outputs((double) row.get(0), (double) row.get(1))[0]))
                        .max()
                        .orElseThrow())
                .isBetween(1e-4, 0.1);
        cluster.node(2).kill();
        assertThat(sql.rows(predict)).isEqualTo(predictions);
        assertThat(sql.rows(predictRounded)).isEqualTo(rounded);
    }

    /** The index of a worker that has an unfinished task of a scan, if there is one. */
    private static OptionalInt samplingWorker() {
        List<Object> addresses = sql.column("""
                SELECT n.http_uri FROM system.runtime.queries q JOIN system.runtime.tasks t USING (query_id)
                    JOIN system.runtime.nodes n USING (node_id)
                WHERE q.query LIKE 'SELECT * FROM TABLE(%feed_scan%' AND q.state = 'RUNNING' AND t.state = 'RUNNING'
                """);
        return IntStream.range(1, cluster.size())
                .filter(node -> addresses.stream()
                        .anyMatch(address -> address.toString()
                                .endsWith(":" + cluster.node(node).port())))
                .findFirst();
    }
}
