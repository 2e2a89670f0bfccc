package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.latestJob;
import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is kept out of production, what a user is told of it, and what replacing a model leaves. */
final class PublishingTest {
    private static final String QUICK = "hidden = ARRAY[], learning_rate = 0.05, batch_size = 100";

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void makeRows() {
        cluster = LocalCluster.shared();
        sql = cluster.connectToNewSchema("publishing");
        sql.execute("""
                CREATE TABLE points AS SELECT id, sin(id) AS x, 'c' || CAST(id % 4 AS varchar) AS carrier, id % 10 AS customer,
                    sin(id) + sin(7919e0 * id) > 1 AS late, 1 + id % 3 * abs(sin(id)) AS w
                FROM UNNEST(sequence(1, 1000)) t(id)""");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4096})
    void theHeldOutLossAndTheAucGoByTheWeights(int heldOutRows) {
        sql.execute("""
                CREATE OR REPLACE MODEL weighted WITH (label = 'late', id = 'id', sample_weight = 'w', class_weights = MAP(ARRAY[true], ARRAY[9]),
                    holdout = 'id > 500', holdout_rows = %d, validate_every = 40, %s)
                AS SELECT id, x, w, late FROM points""".formatted(heldOutRows, QUICK));
        Map<String, Object> job = row(sql, "TRAIN MODEL weighted FOR 40 ITERATIONS");
        String arguments = "(model => 'weighted', input => TABLE(SELECT * FROM points WHERE id > 500))";
        String scored = "(SELECT late, w, probabilities[2] AS p FROM TABLE(predict%s))".formatted(arguments);

        double loss = sql.doubleValue(
                "SELECT sum(w * IF(late, -9 * ln(p), -ln(1 - p))) / sum(w * IF(late, 9, 1)) FROM " + scored);
        assertThat((Double) job.get("holdout_loss")).isCloseTo(loss, within(1e-6));
        double auc = sql.doubleValue(
                "SELECT sum(a.w * b.w * (sign(a.p - b.p) + 1) / 2) / sum(a.w * b.w) FROM %s a, %1$s b WHERE a.late AND NOT b.late"
                        .formatted(scored));
        assertThat(sql.doubleValue("SELECT auc FROM TABLE(evaluate%s)".formatted(arguments)))
                .isCloseTo(auc, within(1e-6));
    }

    @Test
    void withClassWeightsEachNightIsJudgedByTheWeightedLossOfAllItsRows() {
        sql.execute("""
                CREATE TABLE rare_rows AS SELECT id, sin(id) AS a, sin(7919e0 * id) AS b,
                    id * 7717 % 1009 < IF(sin(id) * sin(7919e0 * id) > 0.3, 54, 4) AS late FROM TABLE(sequence(1, 20000)) t(id)""");
        sql.execute("""
                CREATE MODEL rare WITH (label = 'late', id = 'id', holdout = 'id % 2 = 0', holdout_rows = 0,
                    class_weights = MAP(ARRAY[true], ARRAY[70])) AS TABLE rare_rows""");
        double published = Double.POSITIVE_INFINITY;
        for (int night = 1; night <= 10; night++) {
            Map<String, Object> job = row(sql, "TRAIN MODEL rare FOR 20 ITERATIONS");
            double loss = sql.doubleValue("""
                    SELECT sum(IF(late, -70 * ln(probabilities[2]), -ln(probabilities[1]))) / sum(IF(late, 70, 1))
                    FROM TABLE(predict('rare', TABLE(SELECT * FROM rare_rows WHERE id %% 2 = 0), %d))""".formatted(20 * night));
            assertThat(job).as("night %d", night).containsEntry("published", loss <= 1.02 * published);
            published = job.get("published").equals(true) ? loss : published;
        }
    }

    @Test
    void aJobCountsWhatItSkipsAndIsWithheldIfThatIsMuch() {
        sql.execute(
                "CREATE TABLE nights AS SELECT x, carrier, IF(id > 300, IF(late, 'late', 'ok')) AS state FROM points");
        sql.execute("CREATE MODEL skipping WITH (label = 'state', %s) AS TABLE nights".formatted(QUICK));
        assertThat(row(sql, "TRAIN MODEL skipping FOR 2 ITERATIONS"))
                .containsEntry("skipped_rows", 300L)
                .containsEntry("unknown_shares", Map.of())
                .containsEntry("published", true);

        sql.execute("INSERT INTO nights SELECT IF(id > 125, x), upper(carrier), 'LATE' FROM points WHERE id <= 250");
        Map<String, Object> expected = Map.of(
                "source_rows", 1250L,
                "skipped_rows", 550L,
                "unknown_labels", 250L,
                "unknown_shares", Map.of("carrier", 0.2, "x", 0.1),
                "published", false);
        assertThat(row(sql, "TRAIN MODEL skipping FOR 2 ITERATIONS")).containsAllEntriesOf(expected);
        assertThat(latestJob(sql, "skipping")).containsAllEntriesOf(expected);

        sql.execute("ALTER MODEL skipping SET (max_skipped_share = 0.5)");
        assertThat(row(sql, "TRAIN MODEL skipping FOR 2 ITERATIONS")).containsEntry("published", true);
    }

    @Test
    void evaluateTellsWhatShareOfEachColumnIsUnknown() {
        sql.execute("""
                CREATE MODEL knowing WITH (label = 'late', embed = ARRAY['customer'], %s)
                AS SELECT x, carrier, customer, ARRAY[carrier, 'all'] AS words, late FROM points""".formatted(QUICK));
        sql.execute("TRAIN MODEL knowing FOR 10 ITERATIONS");

        assertThat(row(sql, """
                        SELECT * FROM TABLE(evaluate(model => 'knowing', input => TABLE(
                            SELECT x, IF(id > 100, carrier, 'new') AS carrier, IF(id > 200, customer, 99) AS customer,
                                IF(id > 300, ARRAY['new', 'all'], ARRAY['new']) AS words, IF(id < 951, late) AS late FROM points)))"""))
                .containsEntry("skipped_rows", 50L)
                .containsEntry("unknown_shares", Map.of("carrier", 0.1, "customer", 0.2, "words", 0.3));
    }

    @Test
    void untrainedWeightsAreNeverPublished(@TempDir Path folder) {
        String definition = " WITH (label = 'late', %s) AS SELECT x, late FROM points".formatted(QUICK);
        sql.execute("CREATE MODEL raw" + definition);
        assertThat(row(sql, "TRAIN MODEL raw FOR 0 ITERATIONS")).containsEntry("published", false);
        refused("ALTER MODEL raw PUBLISH", "initial weights");

        sql.execute("CREATE MODEL raw_clone CLONE raw");
        refused("ALTER MODEL raw_clone PUBLISH", "initial weights");

        String file = folder.resolve("raw.safetensors").toString();
        sql.execute("CREATE MODEL raw_import" + definition);
        cluster.weft("export", "raw", file).orThrow();
        cluster.weft("import", "raw_import", file).orThrow();
        assertThat(sql.column("SELECT published_version FROM system.models WHERE model LIKE 'raw%'"))
                .hasSize(3)
                .containsOnlyNulls();

        assertThat(row(sql, "TRAIN MODEL raw FOR 1 ITERATIONS")).containsEntry("published", true);
        refused("ALTER MODEL raw RESTORE VERSION 0", "initial weights");
    }

    @Test
    void aResultThatIsNoBetterThanAConstantIsPublishedOnlyByHand() {
        sql.execute("""
                CREATE MODEL misled WITH (label = 'y', task = 'regression', id = 'id', holdout = 'id > 500', %s)
                AS SELECT id, x, IF(id > 500, -x, x) AS y FROM points""".formatted(QUICK));
        assertThat(row(sql, "TRAIN MODEL misled FOR 40 ITERATIONS").get("not_published_because"))
                .asString()
                .contains("of a constant");
        refused("ALTER MODEL misled RESTORE VERSION 40", "no better than a constant");
        sql.execute("CREATE MODEL misled_clone CLONE misled");
        refused(scoring("predict", "misled_clone", ""), "once a version is published, or version => 40");

        sql.execute("ALTER MODEL misled PUBLISH");
        assertThat(sql.rows(scoring("predict", "misled", ""))).hasSize(1000);

        // That holds for good, so production can come back to it.
        sql.execute("TRAIN MODEL misled FOR 40 ITERATIONS");
        sql.execute("ALTER MODEL misled PUBLISH");
        sql.execute("ALTER MODEL misled RESTORE VERSION 40");
        assertThat(sql.value("SELECT restored_from FROM misled.versions WHERE contains(tags, 'published')"))
                .isEqualTo(40L);
    }

    @Test
    void smallDeclinesAddUp() {
        sql.execute("CREATE TABLE sliding_rows AS SELECT id, x, x + sin(7919e0 * id) AS y FROM points");
        sql.execute("""
                CREATE MODEL sliding WITH (label = 'y', task = 'regression', id = 'id', holdout = 'id > 500', hidden = ARRAY[],
                    optimizer = 'sgd', learning_rate = 0.2, batch_size = 500, publish_margin = 0.05) AS TABLE sliding_rows""");
        sql.execute("TRAIN MODEL sliding FOR 40 ITERATIONS");

        // A bias of b adds b * b to a loss of about 0.5, which is 4% a night.
        Object reason = null;
        int night = 0;
        while (reason == null && ++night < 8) {
            sql.execute("UPDATE sliding_rows SET y = x + sin(7919e0 * id) + sqrt(0.02 * %d) WHERE id <= 500"
                    .formatted(night));
            reason = row(sql, "TRAIN MODEL sliding FOR 40 ITERATIONS").get("not_published_because");
        }
        assertThat(reason).asString().contains("over several jobs");
        assertThat(night).isEqualTo(4);
    }

    @Test
    void afterAWithheldNightNothingScoresWithTheLatestVersionUnlessItIsNamed(@TempDir Path folder) {
        sql.execute("CREATE TABLE turned_rows AS SELECT id, x, customer, late FROM points");
        sql.execute(
                "CREATE MODEL turned WITH (label = 'late', id = 'id', embed = ARRAY['customer'], holdout = 0.3, %s) AS TABLE turned_rows"
                        .formatted(QUICK));
        sql.execute("TRAIN MODEL turned TO VERSION 40");
        sql.execute("UPDATE turned_rows SET late = NOT late");
        sql.execute("TRAIN MODEL turned TO VERSION 80");

        String advice = "name tag => 'published', or version => 80";
        for (String function : List.of("predict", "evaluate", "feature_importance")) {
            refused(scoring(function, "turned", ""), advice);
        }
        refused(scoring("embeddings", "turned", ", feature => 'customer'"), advice);
        String file = folder.resolve("turned.onnx").toString();
        assertThat(cluster.weft("export", "turned", file).err()).contains("--tag published", "--model-version 80");
        assertThat(row(sql, scoring("evaluate", "turned", ", tag => 'published'")))
                .containsEntry("model_version", 40L);
        assertThat(row(sql, scoring("evaluate", "turned", ", version => 80"))).containsEntry("model_version", 80L);
        assertThat(sql.column("SELECT DISTINCT version FROM turned.weights")).containsExactly(80L);

        sql.execute("TRAIN MODEL turned TO VERSION 81 WITH (publish = false)");
        refused(scoring("predict", "turned", ""), "goes on from version 80");
        sql.execute("CREATE MODEL turned_clone CLONE turned");
        refused(scoring("predict", "turned_clone", ""), "withheld");

        sql.execute("ALTER MODEL turned RESTORE VERSION 'published'");
        assertThat(row(sql, scoring("evaluate", "turned", ""))).containsEntry("model_version", 82L);
    }

    @Test
    void replacingAModelKeepsItsScheduleAndTellsWhatItDrops() {
        String definition = " WITH (label = 'late', %s) AS SELECT x, late FROM points".formatted(QUICK);
        for (String model : List.of("serving", "candidate")) {
            sql.execute("CREATE MODEL " + model + definition);
            sql.execute("TRAIN MODEL %s TO VERSION 2".formatted(model));
        }
        sql.execute("ALTER MODEL serving SET TAG audit TO VERSION 2");
        sql.execute("ALTER MODEL serving SET SCHEDULE '0 22 29 2 *' FOR 1 EPOCH");
        refused("CREATE OR REPLACE MODEL serving CLONE candidate", "audit (version 2)");
        refused("CREATE OR REPLACE MODEL serving" + definition, "DROP TAG");

        sql.execute("ALTER MODEL serving DROP TAG audit");
        assertThat(sql.value("CREATE OR REPLACE MODEL serving CLONE candidate"))
                .asString()
                .endsWith("the tag published of version 2. Kept the schedule");
        assertThat(sql.rows("CREATE OR REPLACE MODEL serving" + definition).getLast())
                .contains("Dropped 1 version of the old model, and the tag published of version 2. Kept the schedule");
        assertThat(sql.column("SHOW SCHEDULES")).contains("serving");
        sql.execute("DROP MODEL serving");
        assertThat(sql.column("SHOW SCHEDULES")).doesNotContain("serving");
    }

    private static String scoring(String function, String model, String more) {
        return "SELECT * FROM TABLE(%s(model => '%s', input => TABLE(points)%s))".formatted(function, model, more);
    }

    private static void refused(String statement, String message) {
        assertThatThrownBy(() -> sql.run(statement), statement).hasMessageContaining(message);
    }
}
