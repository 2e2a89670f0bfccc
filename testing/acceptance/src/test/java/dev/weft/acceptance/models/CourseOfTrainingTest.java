package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.digest;
import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore, a clone, a changed option and the printed form do to the course that training takes. */
final class CourseOfTrainingTest {
    /** No check improves by that much, so the first one is the best and training stops at the fourth. */
    private static final String STOPPING = "holdout = 0.2, validate_every = 10, patience = 3, min_delta = 1";

    private static Sql sql;

    @BeforeAll
    static void makeExamples() {
        sql = LocalCluster.shared().connectToNewSchema("course");
        sql.execute(
                "CREATE TABLE examples AS SELECT id, signal, label FROM TABLE(generate_examples(rows => 1000, inputs => 8, classes => 2))");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    /** At a rate of 0, further iterations only finish the step that is under way. */
    @ParameterizedTest
    @ValueSource(ints = {10, 11})
    void aRestoreKeepsItsPlaceInAProvisionalStep(int version) {
        create("halved", "provisional_update = true");
        sql.execute("TRAIN MODEL halved TO VERSION " + version);
        sql.execute("ALTER MODEL halved SET (learning_rate = 0)");
        sql.execute("TRAIN MODEL halved FOR 6 ITERATIONS");
        Object settled = digest(sql, "halved");
        for (int restores = 0; restores < 2; restores++) {
            sql.execute("ALTER MODEL halved RESTORE VERSION " + version);
            sql.execute("TRAIN MODEL halved FOR %d ITERATIONS".formatted(6 + restores));
            assertThat(digest(sql, "halved")).isEqualTo(settled);
        }
    }

    @Test
    void earlyStoppingKeepsThatPlaceToo() {
        create("halved_early", STOPPING + ", provisional_update = true");
        assertThat(row(sql, "TRAIN MODEL halved_early TO VERSION 100"))
                .containsEntry("version", 42L)
                .containsEntry("iterations", 40L)
                .containsEntry("restored_from", 10L);
        create("halved_early", STOPPING + ", provisional_update = true");
        assertThat(row(sql, "TRAIN MODEL halved_early TO VERSION 41"))
                .as("a restore never passes the target")
                .containsEntry("version", 40L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "p[i:1...30] AS (matmul(features[i], w[i-1])), p[i:31...] AS (-matmul(features[i], w[i-1]))",
                "p[i:1...] AS (matmul(features[i], w[i-1]) * if(i <= 30, 1.0, -1.0))"
            })
    void aVersionIsNotRestoredUnderANumberAtWhichItWouldPredictOtherwise(String prediction) {
        sql.execute("""
                CREATE OR REPLACE MODEL turning WITH (label = 'label', id = 'id', %s) AS TABLE examples USING RECURSIVE
                    w[0] AS (zero_blocks(feature_width, 2)), cost[i:1...] AS (mean(cross_entropy(matmul(features[i], w[i-1]), labels[i]))), %s
                MINIMIZE cost[i] OVER w PREDICT p[i]""".formatted(STOPPING, prediction));
        String refusal = "Version 10 cannot be restored: as version 41 it would predict otherwise";
        Map<String, Object> end = row(sql, "TRAIN MODEL turning TO VERSION 100");
        assertThat(end).containsEntry("version", 40L).containsEntry("published", false);
        assertThat((String) end.get("not_published_because")).contains(refusal);
        assertThatThrownBy(() -> sql.execute("ALTER MODEL turning RESTORE VERSION 10"))
                .hasMessageContaining(refusal);

        sql.execute("ALTER MODEL turning PUBLISH VERSION 10");
        sql.execute("ALTER MODEL turning RESTORE VERSION 40");
    }

    @Test
    void everyOptionOfTheOptimizerStartsTheCountAfresh() {
        create("altered", STOPPING);
        for (String option :
                new String[] {"weight_decay = 0.1", "clip_norm = 1", "decay_iterations = 900", "precision = 'mixed'"}) {
            assertThat(row(sql, "TRAIN MODEL altered FOR 100 ITERATIONS")).containsEntry("stopped_early", true);
            sql.execute("ALTER MODEL altered SET (%s)".formatted(option));
            assertThat(row(sql, "TRAIN MODEL altered FOR 5 ITERATIONS"))
                    .as(option)
                    .containsEntry("iterations", 5L);
        }
    }

    @Test
    void aCloneStopsWhereItsOriginalDoes() {
        create("elder", STOPPING);
        sql.execute("TRAIN MODEL elder TO VERSION 25");
        sql.execute("CREATE MODEL younger CLONE elder");
        Map<String, Object> end = row(sql, "TRAIN MODEL elder TO VERSION 100");
        sql.execute("CREATE MODEL stopped_too CLONE elder");
        sql.execute("CREATE MODEL going_on CLONE elder WITH (learning_rate = 0.001)");
        sql.execute("DROP MODEL elder");
        assertThat(row(sql, "TRAIN MODEL younger TO VERSION 100"))
                .containsEntry("version", 41L)
                .containsEntry("restored_from", 10L)
                .containsEntry("published", true)
                .containsEntry("fingerprint", end.get("fingerprint"));
        assertThat(row(sql, "TRAIN MODEL stopped_too TO VERSION 100")).containsEntry("iterations", 0L);
        assertThat(row(sql, "TRAIN MODEL going_on FOR 5 ITERATIONS")).containsEntry("iterations", 5L);
    }

    @Test
    void thePrintedFormOfAQuantileModelIsJudgedAlike() {
        sql.execute("""
                CREATE MODEL upper WITH (label = 'y', task = 'regression', quantile = 0.9, id = 'id', holdout = 0.2, hidden = ARRAY[4])
                AS SELECT id, signal, sin(id) AS y FROM examples""");
        sql.execute(((String) sql.value("EXPLAIN (TYPE LOGICAL) TRAIN MODEL upper"))
                .replace("MODEL upper", "MODEL upper_printed"));
        Map<String, Object> end = row(sql, "TRAIN MODEL upper TO VERSION 10");
        assertThat(row(sql, "TRAIN MODEL upper_printed TO VERSION 10"))
                .containsEntry("fingerprint", end.get("fingerprint"))
                .containsEntry("holdout_loss", end.get("holdout_loss"));
    }

    @Test
    void aShareDividesTheCopiesOfRowsThatBeginToRepeatAfterTheModelWasCreated() {
        String shipments =
                "SELECT 'carrier ' || CAST(n %% 20 AS varchar) AS carrier, %s AS kg, n / 20 %% 10 < 3 AS late FROM TABLE(sequence(1, 40000)) t(n)";
        sql.execute("CREATE TABLE shipments AS " + shipments.formatted("sin(n)"));
        sql.execute(
                "CREATE MODEL repeating_later WITH (label = 'late', holdout = 0.3, batch_size = 2048, hidden = ARRAY[], learning_rate = 0.03) AS TABLE shipments");
        sql.execute("DELETE FROM shipments");
        sql.execute("INSERT INTO shipments " + shipments.formatted("0e0"));
        sql.execute("TRAIN MODEL repeating_later TO VERSION 200");
        assertThat(
                        sql.doubleValue(
                                "SELECT max(abs(probabilities[2] - 0.3)) FROM TABLE(predict('repeating_later', TABLE(shipments), 200))"))
                .as("the largest error of a risk")
                .isLessThan(0.15);
        assertThat(sql.doubleValue("SELECT holdout_loss FROM repeating_later.versions WHERE version = 200"))
                .as("the loss of a fair sample, of which 30% are late")
                .isBetween(0.58, 0.64);
    }

    /** Only 50 rows with four copies each have a weight, and the model does not move, so its loss tells which of them are held out. */
    @Test
    void copiesKeepTheirSidesWhenAnotherRowBeginsToRepeat() {
        sql.execute("""
                CREATE TABLE sides AS SELECT sin(IF(n > 4000, 4001 + n % 50, n)) AS x, IF(n > 4000, n % 50, 0) AS y, IF(n > 4000, 1, 0) AS trust
                FROM TABLE(sequence(1, 4200)) t(n)""");
        sql.execute("""
                CREATE MODEL sided WITH (label = 'y', task = 'regression', sample_weight = 'trust', holdout = 0.5, holdout_rows = 0,
                    validate_every = 1, batch_size = 1024, hidden = ARRAY[], optimizer = 'sgd', learning_rate = 1e-30) AS TABLE sides""");
        Object first = row(sql, "TRAIN MODEL sided TO VERSION 1").get("holdout_loss");

        sql.execute("INSERT INTO sides SELECT n + 2, 0, 0 FROM TABLE(sequence(1, 100)) t(n)");
        assertThat(row(sql, "TRAIN MODEL sided TO VERSION 2").get("holdout_loss"))
                .isEqualTo(first);

        sql.execute("INSERT INTO sides SELECT 2, 0, 0 FROM TABLE(sequence(1, 100))");
        assertThat(row(sql, "TRAIN MODEL sided TO VERSION 3").get("holdout_loss"))
                .as("the loss once another row repeats")
                .isEqualTo(first);
    }

    /**
     * Only the copies of a row with y = 0 and as many of one with y = 1 have a weight to speak of. The model predicts 0 for them, so its loss is the
     * share of the latter among those held out, which is 0, 1/2 or 1 if copies stay together. Without an id, a few among rows that count would be taken for duplicates.
     */
    @ParameterizedTest
    @CsvSource({"false, 10, 0", "true, 10, 0", "false, 60, 1e-30", "true, 10, 1e-30"})
    void aFewCopiesAmongManySingleRowsAreDividedToo(boolean hasId, int copies, String weightOfOthers) {
        sql.execute("""
                CREATE OR REPLACE TABLE few AS SELECT IF(n > 2 * %d, n, 0) AS x, IF(n <= %<d, 1, 0) AS y, IF(n > 2 * %<d, %s, 1) AS trust, CAST(NULL AS bigint) AS id
                FROM TABLE(sequence(1, 40000)) t(n)""".formatted(copies, weightOfOthers));
        sql.execute("""
                CREATE OR REPLACE MODEL divided WITH (label = 'y', task = 'regression', sample_weight = 'trust', holdout = 0.5, holdout_rows = 0, %s
                    validate_every = 1, standardize = false, standardize_label = false, hidden = ARRAY[], optimizer = 'sgd', learning_rate = 1e-30)
                AS SELECT x, y, trust %s FROM few""".formatted(hasId ? "id = 'id'," : "", hasId ? ", id" : ""));
        assertThat(((Number) row(sql, "TRAIN MODEL divided TO VERSION 1").get("holdout_loss")).doubleValue())
                .isStrictlyBetween(0.05, 0.95)
                .isNotCloseTo(0.5, within(0.01));
    }

    private static void create(String model, String options) {
        sql.execute(
                "CREATE OR REPLACE MODEL %s WITH (label = 'label', id = 'id', hidden = ARRAY[4], learning_rate = 0.1, %s) AS TABLE examples"
                        .formatted(model, options));
    }
}
