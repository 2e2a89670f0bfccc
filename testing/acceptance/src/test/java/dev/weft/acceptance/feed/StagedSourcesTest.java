package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A cluster that draws or partitions even small tables before their joins must train what one does that joins all rows first. */
@TestMethodOrder(MethodOrderer.MethodName.class)
final class StagedSourcesTest {
    private static final String SMALL_SAMPLES = "-Dweft.sample-rows=512";
    private static final int SOURCES = 7;
    private static final int WHOLE_BATCH = 6400;
    private static final String LARGE_BATCHES = ", class_chances = 'equal', batch_size = " + WHOLE_BATCH;
    private static final int WEIGHTED_SOURCES = 3;

    private static final String OF_SHIPMENT = " JOIN (SELECT id, max(t) AS t FROM readings GROUP BY id) r USING (id)";
    private static final String NATURAL =
            ", id = 'id', holdout = 'day > 100', holdout_rows = 200) AS SELECT id, day, x, v, t, late FROM shipments"
                    + OF_SHIPMENT;

    private static LocalCluster staged;
    private static LocalCluster whole;

    @BeforeAll
    static void start() {
        var other = CompletableFuture.supplyAsync(() -> start(2, SMALL_SAMPLES + " -Dweft.stage-buckets=0"));
        staged = start(3, SMALL_SAMPLES + " -Dweft.stage-buckets=2 -Dweft.scan-pieces=3");
        whole = other.join();
    }

    private static LocalCluster start(int nodes, String options) {
        LocalCluster cluster = LocalCluster.of(nodes)
                .gateways(1)
                .coresPerNode(1)
                .javaOptions(options)
                .start();
        try (Sql sql = cluster.connect()) {
            RandomJoins.TABLES.forEach(sql::execute);
        }
        return cluster;
    }

    @AfterAll
    static void stop() {
        staged.close();
        whole.close();
    }

    static Stream<String> models() {
        var joins = new RandomJoins(70);
        return Stream.concat(
                IntStream.range(0, SOURCES).mapToObj(joins::model),
                IntStream.range(0, WEIGHTED_SOURCES).mapToObj(new RandomJoins(71)::weightedModel));
    }

    @ParameterizedTest
    @MethodSource("models")
    void anySourceGivesTheSameBatches(String model) {
        var expected = CompletableFuture.supplyAsync(() -> trained(whole, model));
        assertThat(trained(staged, model)).as(model).isEqualTo(expected.join());
    }

    /** The condition rules out most of the files, and the deleted rows would double the sample's stride. */
    @Test
    void attachedTablesGiveTheBitsOfTheirStoredCopies(@TempDir Path lake) throws IOException {
        try (Sql sql = staged.connect()) {
            for (String kind : List.of("iceberg", "parquet")) {
                sql.execute("CREATE CATALOG %1$s USING %1$s WITH (location = '%2$s')"
                        .formatted(kind, Files.createDirectory(lake.resolve(kind))));
            }
            sql.execute("""
                    CREATE TABLE iceberg.main.hampers WITH (partitioning = ARRAY['part']) AS
                    SELECT id, sin(id) AS x, sin(id) > 0.1 AS late, id % 4 AS part FROM UNNEST(sequence(1, 9000)) t(id)""");
            sql.execute("DELETE FROM iceberg.main.hampers WHERE id % 3 = 0");
            sql.execute("CREATE TABLE iceberg.main.heats AS SELECT id, cos(id) AS t FROM iceberg.main.hampers");
            for (String schema : List.of("main", "parquet.main")) {
                for (String table : List.of("hampers", "heats")) {
                    sql.execute("CREATE TABLE %s.%s AS TABLE iceberg.main.%2$s".formatted(schema, table));
                }
            }
            String model =
                    ", id = 'id', holdout = 0.2) AS SELECT id, x, t, late FROM %1$s.hampers JOIN %1$s.heats USING (id) WHERE part = 1";
            List<Object> stored = trained(staged, model.formatted("main"));
            assertThat(stored.toString()).contains("estimated from a sample");
            for (String kind : List.of("iceberg", "parquet")) {
                assertThat(trained(staged, model.formatted(kind + ".main")))
                        .as(kind)
                        .isEqualTo(stored);
            }
            sql.execute("DROP MODEL m");
            sql.execute("DROP CATALOG iceberg");
            sql.execute("DROP CATALOG parquet");
        }
    }

    @Test
    void aTableThatIsReadAtTwoVersionsGivesTheBitsOfTheirCopies(@TempDir Path lake) {
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE CATALOG grown USING iceberg WITH (location = '%s')".formatted(lake));
            String rows = "SELECT id, sin(id) AS x, sin(id) > 0.1 AS late FROM UNNEST(sequence(%d, %d)) t(id)";
            sql.execute("CREATE TABLE grown.main.flasks AS " + rows.formatted(1, 3000));
            sql.execute("CREATE TABLE old_flasks AS TABLE grown.main.flasks");
            Object first = sql.value("SELECT snapshot_id FROM grown.main.\"flasks$refs\"");
            sql.execute("INSERT INTO grown.main.flasks " + rows.formatted(3001, 9000));
            sql.execute("CREATE TABLE flasks AS TABLE grown.main.flasks");

            String model =
                    ", id = 'id', holdout = 0.2) AS SELECT id, n.x, o.x AS was, n.late FROM %s n LEFT JOIN %s o USING (id)";
            List<Object> stored = trained(staged, model.formatted("flasks", "old_flasks"));
            String older = "grown.main.flasks FOR VERSION AS OF " + first;
            assertThat(trained(staged, model.formatted("grown.main.flasks", older)))
                    .isEqualTo(stored);
            sql.execute("DROP MODEL m");
            sql.execute("DROP CATALOG grown");
        }
    }

    @Test
    void explainSaysWhichWayIsTaken() {
        try (Sql sql = staged.connect()) {
            create(sql, NATURAL);
            assertThat((String) sql.value("EXPLAIN TRAIN MODEL m FOR 6 ITERATIONS"))
                    .contains("rows of main.shipments are drawn by their id, with their partners in main.readings");
            create(sql, ") AS SELECT x, t, late FROM shipments" + OF_SHIPMENT);
            assertThat((String) sql.value("EXPLAIN TRAIN MODEL m FOR 6 ITERATIONS"))
                    .contains("all rows of main.shipments and main.readings are copied into 2 partitions");
        }
    }

    /** The second job begins in the midst of a pass, of whose start it reads nothing. */
    @Test
    void jobsGoOnFromEachOtherAsOneWould() {
        try (Sql sql = staged.connect();
                Sql other = whole.connect()) {
            create(sql, NATURAL);
            for (int version : new int[] {70, 76}) {
                sql.execute("TRAIN MODEL m TO VERSION " + version);
            }
            create(other, NATURAL);
            other.execute("TRAIN MODEL m TO VERSION 76");
            assertThat(resultIn(sql, 76)).isEqualTo(resultIn(other, 76));
            String batch = "SELECT * FROM TABLE(training_batch(model => 'm', iteration => 73)) ORDER BY 1, 2";
            assertThat(sql.rows(batch)).hasSize(64).isEqualTo(other.rows(batch));
        }
    }

    /** One row has half of the weight, and so 1,500 of about 13,500 examples. */
    @Test
    void aHeavyRowIsFittedToAndHasItsShareOfEachBatch() {
        String model =
                ", id = 'id', sample_weight = 'w', class_chances = 'equal') AS SELECT id, IF(day = 77 AND customer = 2708, 12000, 1) AS w, x, t, late FROM shipments LEFT"
                        + OF_SHIPMENT;
        assertThat(trained(staged, model)).isEqualTo(trained(whole, model));
        try (Sql sql = staged.connect()) {
            assertThat((String) sql.value("EXPLAIN TRAIN MODEL m FOR 6 ITERATIONS"))
                    .contains("rows of main.shipments are drawn by their id");
            assertThat((Double) sql.value("SELECT mean - sin(7711) / 2 FROM m.inputs WHERE position = 0"))
                    .isBetween(-0.01, 0.01);
            for (int iteration : new int[] {2, 5}) {
                assertThat(sql.longValue(
                                "SELECT count_if(id = to_base(7711 * 7919, 36)) FROM TABLE(training_batch(model => 'm', iteration => %d))"
                                        .formatted(iteration)))
                        .isBetween(3L, 13L);
            }
        }
    }

    @Test
    void mildWeightsAreFittedToASampleAndBadOnesFailAJobWhereverTheyAre() {
        String model = ", id = 'id', sample_weight = '%s') AS SELECT id, w, x, t, late FROM loads LEFT" + OF_SHIPMENT;
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE loads AS SELECT id, 1e0 + day % 3 AS w, x, late FROM shipments");
            assertThat(create(sql, model.formatted("t")).toString()).doesNotContain("from a sample");
            assertThat(create(sql, model.formatted("w")).toString()).contains("all figures are estimated");
            sql.execute("INSERT INTO loads VALUES ('new', -1, 0, false)");
            assertThatThrownBy(() -> sql.execute("TRAIN MODEL m TO VERSION 1")).hasMessageContaining("at least 0");
        }
    }

    /** The one row that stays heavy has nine tenths of the weight, and is in no pilot. */
    @Test
    void weightsOrRowsThatShrinkFarAreCountedWhole() {
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE crates AS SELECT DISTINCT id, 1e0 AS w, x, day FROM shipments WHERE id > ''");
            String model =
                    ", id = 'id', sample_weight = 'w', holdout = 'day > 100') AS SELECT id, w, day, t, x > 0 AS late FROM crates LEFT";
            assertThat(create(sql, model + OF_SHIPMENT).toString()).contains("estimated from a sample");

            sql.execute("UPDATE crates SET w = 1e-5 WHERE id <> to_base(7711 * 7919, 36)");
            sql.execute("TRAIN MODEL m TO VERSION 1");
            assertThat(resultIn(sql, 1).getFirst()).endsWith(sql.value("SELECT count(*) FROM crates"));
            assertThat(
                            sql.longValue(
                                    "SELECT count_if(id = to_base(7711 * 7919, 36)) FROM TABLE(training_batch(model => 'm', iteration => 1))"))
                    .isBetween(4L, 24L);

            sql.execute("UPDATE crates SET w = IF(x > 0.9999, 1, 0)");
            long rows = sql.longValue("SELECT count(*) FROM crates WHERE w > 0");
            sql.execute("TRAIN MODEL m TO VERSION 2");
            assertThat(resultIn(sql, 2).getFirst()).doesNotContainNull().endsWith(rows);
        }
    }

    @Test
    void aRefitChecksItsPredictionsOnTheRowsThatItsFitHasDrawn() {
        for (String model : List.of(NATURAL, NATURAL.replace("'day > 100'", "0.2"))) {
            List<List<Object>> results = new ArrayList<>();
            int before = 0;
            for (LocalCluster cluster : List.of(whole, staged)) {
                try (Sql sql = cluster.connect()) {
                    create(sql, model);
                    sql.execute("TRAIN MODEL m TO VERSION 6");
                    sql.execute("ALTER MODEL m PUBLISH VERSION 6");
                    before = cluster.node(0).log().length();
                    results.addAll(sql.rows("ALTER MODEL m REFIT"));
                }
            }
            assertThat(results.getLast()).isEqualTo(results.getFirst()).contains(true);
            assertThat(staged.node(0).log().substring(before)).containsOnlyOnce("Reading a source in");
        }
    }

    @Test
    void aFitToASampleFindsAClassOfOneRow() {
        try (Sql sql = staged.connect()) {
            assertThat(create(
                                    sql,
                                    ", id = 'id') AS SELECT id, x, t, IF(day = 77 AND customer = 2708, 'lost', IF(code = 'n/a', 'unseen', code)) AS late FROM shipments"
                                            + OF_SHIPMENT)
                            .toString())
                    .contains("estimated from a sample", "one of 4 classes");
        }
    }

    @Test
    void aClassThatTheSampleLacksStartsAsARareOne() {
        try (Sql sql = staged.connect()) {
            create(
                    sql,
                    ", id = 'id') AS SELECT id, x, t, day = 77 AND customer = 2708 AS late FROM shipments"
                            + OF_SHIPMENT);
            sql.execute("TRAIN MODEL m TO VERSION 1");
            assertThat(
                            sql.longValue(
                                    "SELECT count_if(probabilities[1] > 0.95) FROM TABLE(predict(model => 'm', version => 1, input => TABLE(SELECT 0e0 AS x, 44 AS t)))"))
                    .isEqualTo(1);
        }
    }

    @Test
    void aLabelIsNotComputedForRowsThatTheJoinDrops() {
        String model =
                ", id = 'id') AS SELECT id, x, t, CAST(code AS integer) > 1 AS late FROM shipments" + OF_SHIPMENT;
        assertThat(trained(staged, model)).isEqualTo(trained(whole, model));
    }

    @Test
    void idsThatManyRowsShareAreNotDrawnBy() {
        String model = LARGE_BATCHES + ", id = 'id') AS SELECT id, x, t, late FROM parcels LEFT" + OF_SHIPMENT;
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE parcels AS SELECT * FROM shipments");
            assertThat(create(sql, model).toString()).contains("estimated from a sample");
            sql.execute("UPDATE parcels SET id = '' WHERE day < 20");
            assertFeedsWholePass(sql, "parcels", "''");
            assertThat(sql.rows("ALTER MODEL m REFIT").toString()).doesNotContain("estimated from a sample");
            sql.execute("TRAIN MODEL m FOR 1 ITERATION");
        }
    }

    /** One customer gets a twentieth of the orders, before one model is created and after another. */
    @Test
    void anIdThatAJoinMultipliesIsFedWhole() {
        String source = "(SELECT customer AS id, size, x, late FROM customers JOIN orders USING (customer))";
        String model =
                LARGE_BATCHES + ", id = 'id', holdout = 'x > 0.99', holdout_rows = 50) AS SELECT * FROM " + source;
        String trainedOn = "(SELECT * FROM %s WHERE x <= 0.99)".formatted(source);
        for (LocalCluster cluster : List.of(staged, whole)) {
            try (Sql sql = cluster.connect()) {
                sql.execute("CREATE TABLE orders AS SELECT customer, x, late FROM shipments");
                assertThat(create(sql, model).toString()).contains("estimated from a sample");
                sql.execute("INSERT INTO orders SELECT 107, cos(n), true FROM TABLE(sequence(1, 600)) t(n)");
                assertFeedsWholePass(sql, trainedOn, "107");
                assertThat(create(sql, model).toString()).doesNotContain("estimated from a sample");
            }
        }
    }

    @Test
    void aBusyIdThatHasLostItsLabelsIsCounted() {
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE returns AS SELECT customer, x, late FROM shipments");
            create(
                    sql,
                    ", id = 'customer', max_skipped_share = 0.02) AS SELECT customer, size, x, late FROM customers JOIN returns USING (customer)");
            sql.execute("INSERT INTO returns SELECT 107, cos(n), NULL FROM TABLE(sequence(1, 600)) t(n)");
            sql.execute("TRAIN MODEL m TO VERSION 1");
            assertThat(objection(sql)).contains("for a NULL label");
        }
    }

    @Test
    void anIdThatAnArrayMultipliesIsCounted() {
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE pallets AS SELECT id, x, late, 1 AS pieces FROM shipments");
            create(
                    sql,
                    ", id = 'id') AS SELECT id, x, t, piece, late FROM pallets LEFT%s CROSS JOIN UNNEST(sequence(1, pieces)) u(piece)"
                            .formatted(OF_SHIPMENT));
            sql.execute("INSERT INTO pallets VALUES ('huge', 0, NULL, 3000)");
            sql.execute("TRAIN MODEL m TO VERSION 1");
            assertThat(objection(sql)).contains("20.0% of the rows for a NULL label");
        }
    }

    /** No table has over 60 rows of the new id, and the source has 3,600. */
    @Test
    @KnownBug(value = "id-that-two-joins-make-busy-is-not-counted", failsWith = "the objection to the unlabelled rows")
    void anIdThatTwoJoinsMultiplyIsCounted() {
        try (Sql sql = staged.connect()) {
            sql.execute(
                    "CREATE TABLE kegs AS SELECT n AS id, sin(n) AS x, n % 3 = 0 AS late FROM TABLE(sequence(1, 16000)) t(n)");
            sql.execute("CREATE TABLE scans AS SELECT id, cos(id) AS t FROM kegs");
            sql.execute("CREATE TABLE stops AS SELECT id, cos(3 * id) AS wait FROM kegs");
            assertThat(create(
                                    sql,
                                    ", id = 'id') AS SELECT id, x, t, wait, late FROM kegs JOIN scans USING (id) JOIN stops USING (id)")
                            .toString())
                    .contains("estimated from a sample");
            sql.execute("INSERT INTO kegs VALUES (0, 0, NULL)");
            for (String table : List.of("scans", "stops")) {
                sql.execute("INSERT INTO %s SELECT 0, cos(n) FROM TABLE(sequence(1, 60)) t(n)".formatted(table));
            }
            sql.execute("TRAIN MODEL m TO VERSION 1");
            assertThat(objection(sql))
                    .as("the objection to the unlabelled rows")
                    .contains("for a NULL label");
        }
    }

    @Test
    void equalRowsWithoutAnIdAreFedWhole() {
        String source = "(SELECT id, x, t, late FROM visits LEFT%s)".formatted(OF_SHIPMENT);
        String model = LARGE_BATCHES + ", id = 'id') AS SELECT * FROM " + source;
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE visits AS SELECT id, x, late FROM shipments");
            assertThat(create(sql, model).toString()).contains("estimated from a sample");
            sql.execute("INSERT INTO visits SELECT NULL, 0, false FROM TABLE(sequence(1, 600))");
            assertFeedsWholePass(sql, source, "NULL");
            assertThat(create(sql, model).toString()).doesNotContain("estimated from a sample");
        }
    }

    /** Every depot has a history, so nothing is divided by zero unless that is thinned and the depots are not. */
    @Test
    void theOptionalSideOfAnOuterJoinIsNotThinnedAlone() {
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE depots AS SELECT n AS depot FROM TABLE(sequence(0, 299)) t(n)");
            sql.execute(
                    "CREATE TABLE history AS SELECT n % 300 AS depot, sin(n) AS wait FROM TABLE(sequence(1, 30000)) t(n)");
            create(sql, """
        , id = 'id') AS SELECT id, x, v, rate, late FROM shipments s LEFT JOIN (
          SELECT d.depot, 1.0 * count_if(wait > 0) / count(wait) AS rate FROM depots d LEFT JOIN history h ON h.depot = d.depot GROUP BY 1) r
        ON r.depot = s.day""");
            sql.execute("TRAIN MODEL m TO VERSION 1");
        }
    }

    @Test
    void aStrictLimitAllowsForTheErrorOfTheFitsSample() {
        try (Sql sql = staged.connect()) {
            // The sample has too few NULL labels by one of the two conditions.
            for (String unknown : List.of("x > 0", "x <= 0")) {
                create(
                        sql,
                        ", id = 'id', max_skipped_share = 0) AS SELECT id, x, t, IF(%s, NULL, late) AS late FROM shipments"
                                        .formatted(unknown)
                                + OF_SHIPMENT);
                sql.execute("TRAIN MODEL m TO VERSION 1");
                assertThat(objection(sql)).doesNotContain("NULL label");
            }
        }
    }

    private static String objection(Sql sql) {
        return (String)
                sql.value("SELECT coalesce(not_published_because, '') FROM system.jobs ORDER BY job_id DESC LIMIT 1");
    }

    /** Trains for a whole pass, in which an id must have its share of the rows. */
    private static void assertFeedsWholePass(Sql sql, String source, String id) {
        long rows = sql.longValue("SELECT count(*) FROM " + source);
        long batches = Math.ceilDiv(rows, WHOLE_BATCH);
        sql.execute("TRAIN MODEL m TO VERSION " + batches);
        String ofId = "count_if(id IS NOT DISTINCT FROM %s)".formatted(id);
        long fed = 0;
        for (long batch = 1; batch <= batches; batch++) {
            fed += sql.longValue(
                    "SELECT %s FROM TABLE(training_batch(model => 'm', iteration => %d))".formatted(ofId, batch));
        }
        long all = sql.longValue("SELECT %s FROM %s".formatted(ofId, source));
        assertThat((double) fed).isCloseTo((double) all * batches * WHOLE_BATCH / rows, withinPercentage(10));
    }

    @Test
    void anIdWithManyReadingsIsNotSharedOnceTheyAreGrouped() {
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE pings AS SELECT * FROM readings WHERE id IS NOT NULL");
            assertThat(create(
                                    sql,
                                    ", id = 'id') AS SELECT id, avg(t) AS t, max(day) > 60 AS late FROM pings GROUP BY id")
                            .toString())
                    .contains("estimated from a sample");
            sql.execute("INSERT INTO pings SELECT 'chatty', day, t FROM readings WHERE t < 20");
            sql.execute("TRAIN MODEL m TO VERSION 1");
        }
    }

    @Test
    void aStrictLimitOnSkippedRowsSeesOneThatNoSampleHas() {
        try (Sql sql = staged.connect()) {
            sql.execute("CREATE TABLE claims AS SELECT id, x, IF(late, 'yes', 'no') AS late FROM shipments");
            assertThat(create(
                                    sql,
                                    ", id = 'id', max_skipped_share = 0) AS SELECT id, x, t, late FROM claims LEFT"
                                            + OF_SHIPMENT)
                            .toString())
                    .contains("estimated from a sample");
            sql.execute("INSERT INTO claims VALUES ('new', 0, 'odd')");
            sql.execute("TRAIN MODEL m TO VERSION 1");
            List<Object> job = sql.rows(
                            "SELECT source_rows, unknown_labels, not_published_because FROM system.jobs ORDER BY job_id DESC LIMIT 1")
                    .getFirst();
            assertThat(job.subList(0, 2)).containsExactly(12_001L, 1L);
            assertThat((String) job.getLast()).contains("whose class the model lacks");
        }
    }

    /** The sample has one in 16 of the rows, and so lacks most of the 2,000 keys. */
    @Test
    void keysAreCountedForTheWholeSource() {
        try (Sql sql = staged.connect()) {
            String report = create(
                            sql,
                            ", id = 'id', embed = ARRAY['depot']) AS SELECT id, from_big_endian_64(xxhash64(to_ieee754_64(x))) % 1000 AS depot, t, late FROM shipments LEFT"
                                    + OF_SHIPMENT)
                    .toString();
            assertThat(report).contains("estimated from a sample").doesNotContain("Nearly every key");
            assertThat(Long.parseLong(report.replaceAll("(?s).*of about (\\d+) keys.*", "$1")))
                    .isBetween(1400L, 2800L);
        }
    }

    /** It comes last, and leaves a node down. */
    @Test
    void whenANodeIsKilledOnlyTheMissingPiecesAreReadAgain() {
        String slow = NATURAL.replace(
                "FROM readings",
                "FROM readings WHERE reduce(sequence(1, 300), t * 1e0, (s, k) -> sin(s + t), s -> s) < 2");
        try (Sql sql = staged.connect()) {
            create(sql, slow);
            int before = staged.node(0).log().length();
            sql.execute("TRAIN MODEL m TO VERSION 6 WITH (wait = false)");
            Await.until(
                    "the shipments are kept",
                    () -> staged.node(0).log().indexOf("of main.shipments aside", before) >= 0);
            staged.node(2).kill();
            Await.until(
                    "the job ends",
                    () -> sql.longValue("SELECT count(*) FROM system.jobs WHERE ended_at IS NULL") == 0);

            assertThat(resultIn(sql, 6)).isEqualTo(trained(whole, slow).getLast());
            assertThat(staged.node(0).log().substring(before))
                    .as("a scan that starts anew plans anew")
                    .containsOnlyOnce("Reading a source in");
        }
    }

    private static List<Object> trained(LocalCluster cluster, String model) {
        try (Sql sql = cluster.connect()) {
            List<List<Object>> report = create(sql, model);
            sql.execute("TRAIN MODEL m TO VERSION 6");
            return List.of(report, resultIn(sql, 6));
        }
    }

    private static List<List<Object>> create(Sql sql, String model) {
        sql.execute("DROP MODEL IF EXISTS m");
        return sql.rows("CREATE MODEL m WITH (label = 'late', hidden = ARRAY[4]"
                + (model.contains("batch_size") ? "" : ", batch_size = 64") + model);
    }

    private static List<List<Object>> resultIn(Sql sql, int version) {
        return sql.rows(
                "SELECT fingerprint, v.holdout_loss, source_rows FROM m.versions v JOIN system.jobs USING (job_id) WHERE v.version = "
                        + version);
    }
}
