package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.cluster.base.Json;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

final class SamplingTest {
    /** Enough rows that a run spools only part of the table. */
    private static final int ROWS = 2_400_000;

    private static Sql sql;

    /** Sorted by label, in one large load and many small ones. A third of it is a single row. */
    @BeforeAll
    static void load() {
        sql = LocalCluster.shared().connectToNewSchema("sampling");
        sql.execute("CREATE TABLE events (id BIGINT, x DOUBLE, label INTEGER)");
        sql.execute(insertEvents(1, ROWS - 40_000));
        for (int from = ROWS - 40_000; from < ROWS; from += 10_000) {
            sql.execute(insertEvents(from + 1, from + 10_000));
        }
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void batchesAreUniformOverASortedTableWithManyCopiesOfOneRow() {
        create("uniform", "SELECT * FROM events");
        sql.execute("TRAIN MODEL uniform FOR 40 ITERATIONS");
        for (int iteration : List.of(1, 40)) {
            List<Object> row =
                    sql.rows("""
                    SELECT count(*), count(DISTINCT position), count_if(id = 0), count_if(id > 0) - count(DISTINCT nullif(id, 0)),
                        avg(nullif(id, 0)) / %d, count_if(id > %d)
                    FROM TABLE(training_batch(model => 'uniform', iteration => %d))
                    """.formatted(ROWS, ROWS - 40_000, iteration)).getFirst();
            assertThat(row.subList(0, 2)).containsOnly(3000L);
            assertThat((long) row.get(2)).as("copies of the repeated row").isBetween(830L, 1170L);
            assertThat((long) row.get(3)).as("other rows drawn twice").isZero();
            assertThat((double) row.get(4)).as("mean place in the table").isBetween(0.47, 0.53);
            assertThat((long) row.get(5)).as("rows of the small files").isBetween(10L, 60L);
        }
    }

    /** The source has 4,800 different rows, and the id only tells their copies apart. */
    @Test
    void aSourceOfRepeatedRowsTrainsAsWellWithoutAnIdAsWithOne() {
        sql.execute("""
                CREATE TABLE trips AS
                SELECT n, CAST(n %% 100 AS varchar) AS lane, n / 100 %% 24 AS hour, n / 2400 %% 100 < 5 + 3 * (n %% 10) + n / 100 %% 24 AS late
                FROM TABLE(sequence(0, %d)) AS numbers(n)
                """.formatted(ROWS - 1));
        assertThat(lossOfTrips("", "lane, hour, late"))
                .isCloseTo(lossOfTrips(", id = 'n'", "*"), withinPercentage(0.3));
    }

    private static double lossOfTrips(String options, String columns) {
        sql.execute(
                "CREATE OR REPLACE MODEL lateness WITH (label = 'late', hidden = ARRAY[16], batch_size = 1024, learning_rate = 0.003, seed = 3%s) AS SELECT %s FROM trips"
                        .formatted(options, columns));
        sql.execute("TRAIN MODEL lateness FOR 400 ITERATIONS");
        return sql.doubleValue(
                "SELECT log_loss FROM TABLE(evaluate('lateness', TABLE(SELECT * FROM trips WHERE n < 240000)))");
    }

    @Test
    void weightsDependOnTheRowsAndNotOnTheirFilesOrOnHowTheRunIsCut() {
        sql.execute("CREATE TABLE scattered AS SELECT * FROM events ORDER BY x");
        create(
                "in_one_run",
                "SELECT * FROM events WHERE id > 0 UNION ALL SELECT -id, x, label FROM events WHERE id > 0");
        create(
                "in_two_runs",
                "SELECT -id AS id, x, label FROM scattered WHERE id > 0 UNION ALL SELECT * FROM scattered WHERE id > 0");
        sql.execute("TRAIN MODEL in_one_run TO VERSION 90");
        sql.execute("TRAIN MODEL in_two_runs TO VERSION 70");
        sql.execute("TRAIN MODEL in_two_runs TO VERSION 90");
        assertThat(fingerprint("in_two_runs")).isEqualTo(fingerprint("in_one_run"));
    }

    /** A vector that passes through a function cannot be drawn by its stored hash. */
    @Test
    void drawingVectorsByTheirStoredHashesChangesNoBit() {
        sql.execute("CREATE TABLE signals AS SELECT id, label FROM events WHERE id BETWEEN 1 AND 3000");
        sql.execute("ALTER TABLE signals ADD COLUMN signal ARRAY(REAL)");
        sql.execute("""
                INSERT INTO signals SELECT id, label,
                    if(id % 11 = 1, NULL, CAST(ARRAY[x, nullif(id % 7, 2), x * x] AS ARRAY(REAL)))
                FROM events WHERE id NOT BETWEEN 1 AND 3000
                """);
        String source = """
                SELECT id, %s AS signal, label FROM (
                    SELECT id, signal, s.label FROM signals s JOIN (VALUES 0, 1, 2, 3) known(label) ON known.label = s.label WHERE id %% 100 <> 5
                    UNION ALL
                    SELECT -n, signal, coalesce(label, 0) FROM TABLE(sequence(1, 90000)) numbers(n) LEFT JOIN signals ON id = n)
                """;
        create("by_stubs", source.formatted("signal"));
        create("by_values", source.formatted("slice(signal, 1, 3)"));
        sql.execute("TRAIN MODEL by_stubs FOR 5 ITERATIONS");
        sql.execute("TRAIN MODEL by_values FOR 5 ITERATIONS");
        assertThat(fingerprint("by_stubs")).isEqualTo(fingerprint("by_values"));

        create("twice_by_stubs", source.formatted("signal AS again, signal"));
        create("twice_by_values", source.formatted("slice(signal, 1, 3) AS again, slice(signal, 1, 3)"));
        sql.execute("TRAIN MODEL twice_by_stubs FOR 1 ITERATIONS");
        sql.execute("TRAIN MODEL twice_by_values FOR 1 ITERATIONS");
        assertThat(fingerprint("twice_by_stubs")).isEqualTo(fingerprint("twice_by_values"));
    }

    @Test
    void aShortRunDoesNotScanTheVectors() {
        sql.execute("CREATE TABLE wide AS SELECT * FROM TABLE(generate_examples(rows => 280000))");
        create("frugal", "SELECT id, signal, label FROM wide WHERE account > 0");
        sql.execute("TRAIN MODEL frugal FOR 1 ITERATIONS");
        assertThat(megabytesByScan("FROM wide WHERE account"))
                .as("of 292")
                .anySatisfy(megabytes -> assertThat(megabytes).isBetween(1L, 25L));

        // Nor does the scan that gathers the copies of a repeated vector, on both sides of a holdout.
        sql.execute("INSERT INTO wide SELECT one.* FROM (TABLE wide LIMIT 1) one, TABLE(sequence(1, 1000))");
        sql.execute("""
                CREATE MODEL echoed WITH (label = 'label', hidden = ARRAY[4], holdout = 0.02, holdout_rows = 100)
                AS SELECT signal, label FROM wide WHERE label >= 0""");
        sql.execute("TRAIN MODEL echoed FOR 1 ITERATIONS");
        assertThat(megabytesByScan("FROM wide WHERE label"))
                .as("those of CREATE MODEL, the draw and the gathering, as each of three gateways lists them")
                .hasSize(9)
                .filteredOn(megabytes -> megabytes > 25)
                .hasSize(3);
    }

    /** The table has 45 MB, and the source needs two of its six columns in a quarter of its rows. */
    @Test
    void aScanReadsOnlyTheColumnsAndFilesThatItsSourceNeeds() {
        sql.execute("CREATE TABLE measures (id BIGINT, a DOUBLE, b DOUBLE, c DOUBLE, d DOUBLE, e DOUBLE)");
        for (int from = 0; from < 1_000_000; from += 250_000) {
            sql.execute(
                    "INSERT INTO measures SELECT n, sin(n), cos(n), tan(n), ln(1 + n), sqrt(n) FROM TABLE(sequence(%d, %d)) AS numbers(n)"
                            .formatted(from, from + 249_999));
        }
        sql.execute("CREATE VIEW labelled AS SELECT * FROM measures JOIN (VALUES 0, 1) known(label) ON label = id % 2");
        create("choosy", "SELECT id, a, label FROM labelled WHERE id >= 750000");
        sql.execute("TRAIN MODEL choosy FOR 1 ITERATIONS");
        assertThat(megabytesByScan("FROM labelled WHERE id"))
                .hasSizeGreaterThan(1)
                .allSatisfy(megabytes -> assertThat(megabytes).isBetween(1L, 5L));
    }

    /** The rows' own values are a BIGINT, an INTEGER, a short text and a map of one entry: 28 bytes, and 9 kB as inputs. */
    @Test
    void sparseInputsAreSpooledOnceAndInTheirOwnSize() {
        sql.execute(
                "CREATE TABLE coded AS SELECT id, label, CAST(id % 250 AS varchar) AS city, id % 2000 AS term FROM events WHERE id % 20 = 1");
        create("sparse", "SELECT id, label, city, MAP(ARRAY[term], ARRAY[1]) AS terms FROM coded");
        sql.execute("INSERT INTO coded SELECT -id, label, city, term FROM coded");
        long rows = sql.longValue("SELECT count(*) FROM coded");

        JsonNode plan = Json.read(
                (String) sql.value("EXPLAIN ANALYZE (FORMAT JSON) TRAIN MODEL sparse FOR 160 ITERATIONS"),
                JsonNode.class);

        assertThat(plan.path("source_rows").asLong()).isEqualTo(rows);
        assertThat(plan.path("passes").asDouble()).isEqualTo(160.0 * 3000 / rows);
        assertThat(plan.path("scans").asLong()).isEqualTo(1);
        assertThat(plan.path("expected_seconds").asDouble())
                .isGreaterThan(plan.path("sampling_seconds").asDouble());
        JsonNode sampled = plan.path("measured_sampling");
        assertThat(sampled.path("spools").asInt()).isEqualTo(1);
        assertThat(sampled.path("rows").asLong()).isEqualTo(rows);
        assertThat(sampled.path("bytes").asLong())
                .isLessThan(28 * rows)
                .isCloseTo(plan.path("spool_bytes").asLong(), withinPercentage(50));
    }

    @Test
    void aRunSeesOneSnapshotAndTheNextRunSeesAppends() {
        sql.execute("CREATE TABLE growing AS SELECT * FROM events WHERE id BETWEEN 1 AND 4500");
        sql.execute("INSERT INTO growing VALUES (4501, 0, 1)");
        String source = "SELECT * FROM growing";
        create("undisturbed", source);
        create("disturbed", source);
        sql.execute("TRAIN MODEL undisturbed TO VERSION 200");

        sql.execute("TRAIN MODEL disturbed TO VERSION 200 WITH (wait = false)");
        sql.execute("INSERT INTO growing SELECT n, 0, 1 FROM TABLE(sequence(10001, 20000)) AS numbers(n)");
        Await.until(
                "the run ends",
                () -> sql.value("SELECT state FROM weft.system.jobs WHERE model = 'disturbed'")
                        .equals("finished"));
        assertThat(fingerprint("disturbed")).isEqualTo(fingerprint("undisturbed"));

        sql.execute("TRAIN MODEL disturbed TO VERSION 201");
        sql.execute("DROP TABLE growing");
        assertThat(sql.longValue("SELECT max(id) FROM TABLE(training_batch('disturbed', 200))"))
                .isLessThanOrEqualTo(4501);
        assertThat(sql.longValue("SELECT max(id) FROM TABLE(training_batch('disturbed', 201))"))
                .isGreaterThan(10_000);
    }

    /** The batch is drawn again after the changes, as it is when a job goes back to its last commit. */
    @Test
    void aRunKeepsTheRowsThatAreDeletedOrUpdatedAfterItsStart() {
        sql.execute(
                "CREATE TABLE changing WITH (keep_versions = 1) AS SELECT * FROM events WHERE id BETWEEN 1 AND 4500");
        create("unchanged", "SELECT * FROM changing");
        create("changed", "SELECT * FROM changing");
        sql.execute("TRAIN MODEL unchanged TO VERSION 20");
        String batch = "SELECT id FROM TABLE(training_batch('%s', 20)) ORDER BY position";
        List<Object> expected = sql.column(batch.formatted("unchanged"));

        sql.execute("TRAIN MODEL changed TO VERSION 20 WITH (wait = false)");
        sql.execute("DELETE FROM changing WHERE id % 3 = 0");
        sql.execute("UPDATE changing SET id = -id, label = 1 - label");
        sql.execute("TRAIN MODEL changed TO VERSION 20");

        assertThat(fingerprint("changed")).isEqualTo(fingerprint("unchanged"));
        assertThat(sql.column(batch.formatted("changed"))).isEqualTo(expected);
    }

    @Test
    void timeStandsStillForARun() {
        create(
                "timed",
                "SELECT CAST(to_unixtime(now()) * 1000 AS BIGINT) AS id, n AS x, n % 2 AS label FROM TABLE(sequence(1, 10)) AS numbers(n)");
        sql.execute("TRAIN MODEL timed FOR 2 ITERATIONS");
        String time = "SELECT DISTINCT id FROM TABLE(training_batch('timed', %d))";
        assertThat(sql.longValue(time.formatted(2))).isEqualTo(sql.longValue(time.formatted(1)));

        sql.execute("TRAIN MODEL timed FOR 1 ITERATIONS");
        assertThat(sql.longValue(time.formatted(3)))
                .as("the next run's")
                .isGreaterThan(sql.longValue(time.formatted(1)));
    }

    @Test
    void aSourceThatAlwaysFailsInsideTheEngineFailsItsJob() {
        sql.execute(
                "CREATE TABLE sketches AS SELECT id, label, CAST(approx_set(id) AS varbinary) AS sketch FROM events WHERE id < 100 GROUP BY id, label");
        create("sketched", "SELECT id, cardinality(CAST(sketch AS HyperLogLog)) AS x, id % 2 AS label FROM sketches");
        sql.execute("INSERT INTO sketches VALUES (100, 0, to_utf8('1'))");
        assertThatThrownBy(() -> sql.execute("TRAIN MODEL sketched FOR 1 ITERATIONS"))
                .hasMessageContaining("Cannot deserialize HyperLogLog");
    }

    /** A model is fitted on the client's gateway, but whichever leads draws its batches. */
    private static List<Long> megabytesByScan(String partOfSource) {
        List<Long> megabytes = new ArrayList<>();
        for (int gateway = 0; gateway < 3; gateway++) {
            try (Sql there = LocalCluster.shared().connect(gateway)) {
                there.column("""
                        SELECT sum(physical_input_bytes) / 1000000
                        FROM system.runtime.queries JOIN system.runtime.tasks USING (query_id)
                        WHERE source = 'weft' AND query LIKE '%%%s%%' GROUP BY query_id
                        """.formatted(partOfSource)).forEach(each -> megabytes.add((Long) each));
            }
        }
        return megabytes;
    }

    private static String insertEvents(int from, int to) {
        return """
                INSERT INTO events SELECT if(n %% 3 = 0, 0, n), if(n %% 3 = 0, 0, sin(n)), if(n %% 3 = 0, 0, CAST(n * 4 / %d AS INTEGER))
                FROM TABLE(sequence(%d, %d)) AS numbers(n)
                """.formatted(ROWS + 1, from, to);
    }

    private static void create(String model, String source) {
        sql.execute(
                "CREATE MODEL %s WITH (label = 'label', id = 'id', hidden = ARRAY[4], batch_size = 3000, seed = 5) AS %s"
                        .formatted(model, source));
    }

    private static Object fingerprint(String model) {
        return sql.value("SELECT fingerprint FROM %s.versions ORDER BY version DESC LIMIT 1".formatted(model));
    }
}
