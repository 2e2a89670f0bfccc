package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The held-out split and early stopping, on a cluster where nothing fails. */
final class HoldoutTest {
    private static final int ROWS = 1000;
    private static final String OPTIONS =
            "label = 'label', id = 'id', hidden = ARRAY[64], learning_rate = 0.01, batch_size = 50, seed = 3, holdout = 0.2";

    private static Sql sql;

    @BeforeAll
    static void makeExamples() {
        sql = LocalCluster.shared().connectToNewSchema("holdout");
        sql.execute(
                "CREATE TABLE examples AS SELECT id, signal, label FROM TABLE(generate_examples(rows => %d, inputs => 16, classes => 3))"
                        .formatted(ROWS));
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void theLossIsThatOfTheRowsThatNoBatchHas() {
        sql.execute(
                "CREATE MODEL split WITH (label = 'label', id = 'id', batch_size = 500, holdout = 0.2, validate_every = 3) AS SELECT * FROM examples");
        sql.execute("TRAIN MODEL split TO VERSION 6");

        // Any two batches in a row hold more than a pass, and so, without a holdout, would leave no row out.
        sql.execute("CREATE TABLE seen AS "
                + IntStream.rangeClosed(1, 6)
                        .mapToObj("SELECT id FROM TABLE(training_batch(model => 'split', iteration => %d))"::formatted)
                        .collect(Collectors.joining(" UNION ")));
        String unseen = "SELECT * FROM examples WHERE id NOT IN (SELECT id FROM seen)";
        assertThat(sql.rows(unseen)).hasSizeBetween(150, 250);
        double evaluated = sql.doubleValue(
                "SELECT log_loss FROM TABLE(evaluate(model => 'split', input => TABLE(%s)))".formatted(unseen));
        assertThat(sql.column("SELECT iteration FROM split.history WHERE holdout_loss IS NOT NULL ORDER BY 1"))
                .containsExactly(3L, 6L);
        assertThat(sql.doubleValue("SELECT holdout_loss FROM split.history WHERE iteration = 6"))
                .isEqualTo((float) evaluated);
    }

    /** The second job ends between two checks, and compares its result with the first's on two sets of rows. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        hidden = ARRAY[520, 520], precision = 'int8'                |
        hidden = ARRAY[32], embed = ARRAY['shop', 'tags']           |
        hidden = ARRAY[], max_categories = 1000, batch_size = 2000  |
        optimizer = 'adam' | USING RECURSIVE w[0] AS (random_blocks(feature_width, label_width)), z[i:1...] AS (matmul(features[i], w[i-1]) * (1 + 1e0 / i)), cost[i:1...] AS (mean(cross_entropy(z[i], labels[i]))) MINIMIZE cost[i] OVER w PREDICT z[i]""")
    void aJobsOwnNodesFindTheLossThatEvaluateDoes(String options, String program) {
        String name = "own_nodes_" + Integer.toHexString(options.hashCode());
        String rows = """
                CREATE OR REPLACE TABLE visits AS SELECT n AS id, sin(n) AS x, 'shop ' || CAST(n %% 300 AS varchar) AS shop,
                    ARRAY['tag ' || CAST(n %% 7 AS varchar), 'tag ' || CAST(n %% 11 AS varchar)] AS tags, sin(n) + sin(n %% 300) > 0 AS y
                FROM TABLE(sequence(1, %d)) t(n)""";
        sql.execute(rows.formatted(4500));
        sql.execute(
                "CREATE MODEL %s WITH (label = 'y', id = 'id', holdout = 'id > 3000', validate_every = 20, %s) AS TABLE visits %s"
                        .formatted(name, options, Objects.requireNonNullElse(program, "")));
        for (int night = 1; night <= 2; night++) {
            Map<String, Object> result = row(
                    sql,
                    "TRAIN MODEL %s FOR %d ITERATIONS WITH (nodes = %d)".formatted(name, 50 - 10 * night, 1 + night));
            double evaluated = sql.doubleValue(
                    "SELECT log_loss FROM TABLE(evaluate(model => '%s', version => %s, input => TABLE(SELECT * FROM visits WHERE id > 3000)))"
                            .formatted(name, result.get("version")));
            assertThat(((Number) result.get("holdout_loss")).floatValue()).isEqualTo((float) evaluated);
            sql.execute(rows.formatted(4700));
        }
        String logs = LocalCluster.shared().nodes().stream().map(LocalNode::log).collect(Collectors.joining());
        assertThat(logs.lines().filter(line -> line.contains("'" + name + "'")))
                .anyMatch(line -> line.contains("scored its held-out rows"))
                .noneMatch(line -> line.contains("dealt out"));
        sql.execute("DROP MODEL " + name);
    }

    /** Only an objection shows a result's loss on the earlier rows, so most of the second night's labels are turned round. */
    @Test
    void rowsThatTwoNightsShareAreScoredOnceAndTheOthersAreNotTakenForThem() {
        String rows =
                "CREATE OR REPLACE TABLE turning AS SELECT n AS id, sin(n) AS x, (sin(n) > 0) <> (%s) AS y FROM TABLE(sequence(1, 4000)) t(n)";
        sql.execute(rows.formatted("false"));
        sql.execute("CREATE TABLE first_rows AS SELECT * FROM turning WHERE id > 3000");
        sql.execute(
                "CREATE MODEL twice WITH (label = 'y', id = 'id', holdout = 'id > 3000', hidden = ARRAY[16], learning_rate = 0.05) AS TABLE turning");
        assertThat(row(sql, "TRAIN MODEL twice FOR 60 ITERATIONS")).containsEntry("published", true);

        sql.execute(rows.formatted("n % 10 < 7"));
        Map<String, Object> second = row(sql, "TRAIN MODEL twice FOR 200 ITERATIONS");
        double onFirstRows = sql.doubleValue(
                "SELECT log_loss FROM TABLE(evaluate(model => 'twice', version => 260, input => TABLE(first_rows)))");
        assertThat(second.get("not_published_because"))
                .asString()
                .contains(String.format(
                        Locale.ROOT, "kept with the published version, version 260 has a loss of %.4g", onFirstRows));
        assertThat(passesOf(260, "twice"))
                .map(line -> line.substring(line.lastIndexOf(';')))
                .containsExactly("; 1000 of 1000 were new to it", "; 700 of 1000 were new to it");
    }

    @Test
    void thePublishedVersionIsScoredBeforeTheEndOfAJobThatMakesNoCheck() {
        sql.execute("CREATE TABLE growing AS SELECT * FROM examples WHERE id % 10 > 0");
        sql.execute("CREATE MODEL ahead WITH (%s, validate_every = 1000000) AS TABLE growing".formatted(OPTIONS));
        assertThat(row(sql, "TRAIN MODEL ahead FOR 60 ITERATIONS")).containsEntry("published", true);
        sql.execute("INSERT INTO growing SELECT * FROM examples WHERE id % 10 = 0");

        sql.execute("TRAIN MODEL ahead FOR INTERVAL '1' HOUR WITH (wait = false, commit_every = 100)");
        try {
            Await.until(
                    "version 60 to be scored again", () -> passesOf(60, "ahead").size() == 2);
        } finally {
            sql.execute("STOP TRAINING ahead");
        }
    }

    private static List<String> passesOf(long version, String model) {
        return LocalCluster.shared().nodes().stream()
                .flatMap(node -> node.log().lines())
                .filter(line -> line.contains("Version %d of model '%s' scored".formatted(version, model)))
                .toList();
    }

    @Test
    void trainingStopsWhereTheHistorySaysHoweverItIsDividedIntoRuns() {
        for (String model : List.of("whole", "divided")) {
            sql.execute(
                    "CREATE MODEL %s WITH (%s, validate_every = 40, patience = 4, keep_versions = 1, keep_jobs = 0) AS SELECT * FROM examples"
                            .formatted(model, OPTIONS));
        }
        Map<String, Object> whole = row(sql, "TRAIN MODEL whole TO VERSION 100000");
        long best = sql.longValue("SELECT min_by(iteration, holdout_loss) FROM whole.history");
        long last = best + 4 * 40;
        long restored = last + 1;
        assertThat(whole)
                .containsEntry("version", restored)
                .containsEntry("iterations", last)
                .containsEntry("stopped_early", true)
                .containsEntry("restored_from", best)
                .containsEntry("published", true)
                .containsEntry(
                        "fingerprint", sql.value("SELECT fingerprint FROM whole.versions WHERE version = " + best))
                .containsEntry("holdout_loss", sql.value("SELECT min(holdout_loss) FROM whole.history"));
        assertThat(sql.rows(
                        "SELECT version, best_version, stopped_early, restored_from FROM whole.versions ORDER BY 1"))
                .containsExactly(Arrays.asList(best, best, false, null), List.of(restored, best, true, best));
        assertThat(sql.rows(
                        "SELECT stopped_early, restored_from FROM system.jobs WHERE job_id = " + whole.get("job_id")))
                .containsExactly(List.of(true, best));

        sql.execute("TRAIN MODEL divided TO VERSION %d WITH (nodes = 3)".formatted(last - 50));
        assertThat(row(sql, "TRAIN MODEL divided TO VERSION " + last))
                .as("a restore never passes the target")
                .containsEntry("version", last)
                .containsEntry("stopped_early", true)
                .containsEntry("restored_from", null);
        assertThat(row(sql, "TRAIN MODEL divided TO VERSION 100000"))
                .containsEntry("version", restored)
                .containsEntry("fingerprint", whole.get("fingerprint"));
        String checks = "SELECT iteration, holdout_loss FROM %s.history WHERE holdout_loss IS NOT NULL ORDER BY 1";
        assertThat(sql.rows(checks.formatted("divided")))
                .hasSize((int) last / 40)
                .isEqualTo(sql.rows(checks.formatted("whole")));

        assertThat(row(sql, "TRAIN MODEL whole TO VERSION 100000"))
                .as("sent again")
                .containsEntry("iterations", 0L)
                .containsEntry("stopped_early", true)
                .containsEntry("version", restored);
        sql.execute("ALTER MODEL whole SET (learning_rate = 0.001)");
        assertThat(row(sql, "TRAIN MODEL whole FOR 5 ITERATIONS"))
                .containsEntry("version", restored + 5)
                .containsEntry("stopped_early", false);
        sql.execute("UPDATE examples SET label = label WHERE id = 1");
        assertThat(row(sql, "TRAIN MODEL divided FOR 5 ITERATIONS")).containsEntry("version", restored + 5);
    }

    @Test
    void aBoundedSampleIsTheSameHoweverItsRowsAreStored() {
        // Each row occurs three times, and in the second table its copies are in different files.
        String rows =
                "SELECT id % 300 AS x, id % 300 % 7 < 3 AS y, id / 300 AS copy FROM UNNEST(sequence(0, 899)) t(id)";
        sql.execute("CREATE TABLE together AS " + rows);
        sql.execute("CREATE TABLE apart WITH (bucketed_by = ARRAY['copy'], bucket_count = 8) AS " + rows);
        List<Object> losses = Stream.of("together", "apart")
                .flatMap(table -> Stream.of(20, 500, 0).map(size -> {
                    sql.execute(
                            "CREATE OR REPLACE MODEL sampled WITH (label = 'y', holdout = 0.5, holdout_rows = %d, validate_every = 2) AS SELECT x, y FROM %s"
                                    .formatted(size, table));
                    return row(sql, "TRAIN MODEL sampled TO VERSION 4").get("holdout_loss");
                }))
                .toList();

        assertThat(losses.subList(3, 6)).isEqualTo(losses.subList(0, 3));
        assertThat(losses.get(1))
                .as("a sample of all the rows, against a scan of them")
                .isEqualTo(losses.get(2));
        assertThat(losses.get(0)).as("a sample of 20").isNotEqualTo(losses.get(1));
    }

    /** A uniform sample of 2,000 has about 8 of the rare rows, and misses the loss by a third. */
    @Test
    void aRareClassIsDrawnOftenEnoughToBeJudgedByHoweverItsRowsAreStored() {
        sql.execute(
                "CREATE TABLE claims AS SELECT n AS id, sin(n) AS x, n % 251 = 0 AS claim FROM TABLE(sequence(1, 200000)) t(n)");
        sql.execute("CREATE TABLE claims_apart WITH (partitioned_by = ARRAY['claim']) AS TABLE claims");
        for (String holdout : List.of("0.5", "'id > 100000'")) {
            List<Double> losses = Stream.of(
                            "2000) AS TABLE claims", "2000) AS TABLE claims_apart", "0) AS TABLE claims")
                    .map(rest -> {
                        sql.execute(
                                "CREATE OR REPLACE MODEL rare WITH (label = 'claim', id = 'id', hidden = ARRAY[], learning_rate = 0.3, validate_every = 60, holdout = %s, holdout_rows = %s"
                                        .formatted(holdout, rest));
                        return ((Number) row(sql, "TRAIN MODEL rare TO VERSION 60")
                                        .get("holdout_loss"))
                                .doubleValue();
                    })
                    .toList();
            assertThat(losses.get(0)).isEqualTo(losses.get(1)).isCloseTo(losses.get(2), withinPercentage(0.5));
        }
    }

    /** The published version gives y = x. A night that has learned a slope of 1.1 loses on one heavy row and wins on the others, or else loses on all. */
    @Test
    void aRiseWithinItsStandardErrorIsPublishedAndOneBeyondItIsNot() {
        String rows =
                "CREATE OR REPLACE TABLE doubts AS SELECT n AS id, sin(n) AS x, sin(n) * IF(n > 1000, %s, %s) AS y, IF(n = 1500, 1500, 1) AS w FROM TABLE(sequence(1, 2000)) t(n)";
        for (int size : List.of(4096, 0)) {
            for (String heldOutSlope : List.of("IF(n = 1500, 1, 1.13)", "1")) {
                sql.execute(rows.formatted(heldOutSlope, "1"));
                sql.execute("""
                    CREATE OR REPLACE MODEL doubted WITH (label = 'y', task = 'regression', id = 'id', sample_weight = 'w', holdout = 'id > 1000', holdout_rows = %d,
                        hidden = ARRAY[], optimizer = 'sgd', learning_rate = 0.2, batch_size = 1000) AS TABLE doubts""".formatted(size));
                Map<String, Object> first = row(sql, "TRAIN MODEL doubted FOR 150 ITERATIONS");
                sql.execute(rows.formatted(heldOutSlope, "1.1"));
                Map<String, Object> second = row(sql, "TRAIN MODEL doubted FOR 150 ITERATIONS");

                assertThat(((Number) second.get("holdout_loss")).doubleValue())
                        .isGreaterThan(1.5 * ((Number) first.get("holdout_loss")).doubleValue());
                assertThat(second).containsEntry("published", !heldOutSlope.equals("1"));
            }
        }
    }

    /** The rise on the earlier rows is the one that is published above, but now tonight's held-out rows have changed as well. */
    @Test
    void aRiseWithinItsStandardErrorIsWithheldIfTheDataHasVisiblyChanged() {
        String rows =
                "CREATE OR REPLACE TABLE doubts AS SELECT n AS id, sin(n) AS x, IF(n > 1000, %s, sin(n) * %s) AS y, IF(n = 1500, 1500, 1) AS w FROM TABLE(sequence(1, 2000)) t(n)";
        sql.execute(rows.formatted("sin(n) * IF(n = 1500, 1, 1.13)", "1"));
        sql.execute("""
                CREATE OR REPLACE MODEL doubted WITH (label = 'y', task = 'regression', id = 'id', sample_weight = 'w', holdout = 'id > 1000',
                    hidden = ARRAY[], optimizer = 'sgd', learning_rate = 0.2, batch_size = 1000) AS TABLE doubts""");
        sql.run("TRAIN MODEL doubted FOR 150 ITERATIONS");
        sql.execute(rows.formatted("sin(n) * 1.6", "1.1"));

        assertThat((String) row(sql, "TRAIN MODEL doubted FOR 150 ITERATIONS").get("not_published_because"))
                .contains("kept with the published version");
    }

    @Test
    void duplicatesOfNoiseAreHeldOutTogetherAndSoNotPublished() {
        String noise = "SELECT %s, sin(n * n + 0.5) > 0 AS y FROM TABLE(sequence(1, 300)) t(n), TABLE(sequence(1, %d))";
        String numbers = "sin(n * 7919) AS a, cos(n * n * 31) AS b, sin(n * n * 17) AS c, cos(n * 104729) AS d";
        String create = "CREATE OR REPLACE MODEL noisy WITH (label = 'y', holdout = 0.2) AS TABLE noise";
        String categories = IntStream.of(7, 11, 13, 17)
                .mapToObj("CAST(n * n * n / 97 %% %d AS varchar) AS c%<d"::formatted)
                .collect(Collectors.joining(", "));
        for (String features : List.of(numbers, categories)) {
            for (int copiesAtFirst : List.of(10, 1)) {
                sql.execute("CREATE OR REPLACE TABLE noise AS " + noise.formatted(features, copiesAtFirst));
                sql.execute(create);
                sql.execute("CREATE OR REPLACE TABLE noise AS " + noise.formatted(features, 10));
                assertThat((String)
                                row(sql, "TRAIN MODEL noisy FOR 200 ITERATIONS").get("not_published_because"))
                        .contains("no better than");
            }
        }

        sql.execute("CREATE OR REPLACE TABLE noise AS " + noise.formatted("'key ' || CAST(n AS varchar) AS k", 10));
        assertThat(sql.rows(create).toString()).contains("the holdout divides their copies");
    }

    /** Each row has ten copies, and one of weight 0 with the other label, which would make them look like separate observations. */
    @Test
    void rowsOfNoWeightDoNotHideDuplicates() {
        sql.execute("""
                CREATE OR REPLACE MODEL noisy WITH (label = 'y', sample_weight = 'w', holdout = 0.2) AS
                SELECT sin(n * 7919) AS a, cos(n * n * 31) AS b, sin(n * n * 17) AS c, cos(n * 104729) AS d, (sin(n * n + 0.5) > 0) = (k > 0) AS y, sign(k) AS w
                FROM TABLE(sequence(1, 300)) t(n), TABLE(sequence(0, 10)) s(k)""");
        assertThat((String) row(sql, "TRAIN MODEL noisy FOR 200 ITERATIONS").get("not_published_because"))
                .contains("no better than");
    }

    @Test
    void aSourceThatHasShrunkStillGivesAFullSample() {
        sql.execute("CREATE TABLE shrinking AS SELECT id AS x, id % 7 < 3 AS y FROM UNNEST(sequence(0, 9999)) t(id)");
        for (int size : List.of(100, 0)) {
            sql.execute(
                    "CREATE MODEL shrunk_%1$d WITH (label = 'y', holdout = 0.5, holdout_rows = %1$d, validate_every = 2) AS SELECT * FROM shrinking"
                            .formatted(size));
        }
        sql.execute("DELETE FROM shrinking WHERE x >= 150");

        assertThat(row(sql, "TRAIN MODEL shrunk_100 TO VERSION 2").get("holdout_loss"))
                .as("a sample that has room for all the rows, against a scan of them")
                .isEqualTo(row(sql, "TRAIN MODEL shrunk_0 TO VERSION 2").get("holdout_loss"));
    }

    @Test
    void theDrawnRowsScoreAsTheSourcesDoWhateverTheirColumnsAre() {
        sql.execute("""
   CREATE TABLE mixed AS SELECT id, id % 13 AS shop, 'c' || CAST(id % 5 AS varchar) AS kind, ARRAY[id % 3, id % 11] AS parts,
       split('a b c', ' ', id % 3 + 1) AS words, MAP(ARRAY['k' || CAST(id % 4 AS varchar)], ARRAY[id / 7e0]) AS weighed,
       ARRAY[CAST(id AS real), NULL] AS pair, DATE '2026-01-01' + id * INTERVAL '1' DAY AS day, nullif(id % 9, 0) / 4.0 AS amount, 100 + id % 17 AS y
   FROM UNNEST(sequence(1, 400)) t(id)""");
        sql.execute("""
   CREATE MODEL mixed WITH (label = 'y', task = 'regression', id = 'id', embed = ARRAY['shop', 'parts', 'words'], holdout = 'id > 300', validate_every = 10)
   AS TABLE mixed""");
        Object drawn = row(sql, "TRAIN MODEL mixed TO VERSION 20").get("holdout_loss");
        sql.execute("ALTER MODEL mixed PUBLISH");
        sql.execute("TRAIN MODEL mixed TO VERSION 25");
        sql.execute("ALTER MODEL mixed RESTORE VERSION 20");

        assertThat(
                        sql.value(
                                "SELECT CAST(CAST(mse AS real) AS double) FROM TABLE(evaluate('mixed', TABLE(SELECT * FROM mixed WHERE id > 300)))"))
                .isEqualTo(drawn);
        sql.execute("TRAIN MODEL mixed FOR 5 ITERATIONS");
        sql.execute("DROP MODEL mixed");
    }
}
