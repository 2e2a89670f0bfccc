package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.number;
import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SearchTest {
    private static Sql sql;

    @BeforeAll
    static void makeSource() {
        sql = LocalCluster.shared().connectToNewSchema("searching");
        sql.execute("""
                CREATE TABLE waves AS
                SELECT i AS id, sin(i) AS x, cos(3 * i) AS y, sin(i) * cos(3 * i) AS height
                FROM UNNEST(sequence(1, 5000)) t(i)""");
    }

    @BeforeEach
    void createModel() {
        create("sought", "");
    }

    @AfterAll
    static void dropAll() {
        sql.execute("DROP MODEL sought");
        sql.execute("DROP MODEL IF EXISTS alone");
        sql.execute("DROP SCHEMA searching CASCADE");
        sql.close();
    }

    private static void create(String model, String moreOptions) {
        sql.execute(
                "CREATE OR REPLACE MODEL %s WITH (label = 'height', id = 'id', task = 'regression', holdout = 0.1, optimizer = 'adam'%s) AS SELECT * FROM waves"
                        .formatted(model, moreOptions));
    }

    private static List<List<Object>> trials(Map<String, Object> search, String columns) {
        return sql.rows("SELECT %s FROM system.trials WHERE job_id = %s ORDER BY holdout_loss"
                .formatted(columns, search.get("job_id")));
    }

    private static long logged(String text) {
        return LocalCluster.shared().nodes().stream()
                .flatMap(node -> node.log().lines())
                .filter(line -> line.contains(text))
                .count();
    }

    @Test
    void trialsShareTheirScansAndHaveTheBitsThatTheyWouldHaveAlone() {
        long spools = logged("Spooled ");
        long draws = logged("were drawn");
        Map<String, Object> result = row(sql, """
                TRAIN MODEL sought FOR 80 ITERATIONS
                SEARCH (learning_rate = ARRAY[0.001, 0.01], hidden = ARRAY[ARRAY[8], ARRAY[24, 16]], batch_size = ARRAY[100, 256])
                WITH (trials = 5)""");
        assertThat(List.of(logged("Spooled ") - spools, logged("were drawn") - draws))
                .containsOnly(1L);
        assertThat(result).containsEntry("published", true).containsEntry("restored_from", null);
        assertThat(trials(result, "state"))
                .extracting(List::getFirst)
                .containsExactly("best", "dropped", "dropped", "dropped", "dropped");
        List<List<Object>> trials = trials(result, "options, best_iteration, fingerprint, holdout_loss");
        assertThat(trials.getFirst())
                .endsWith(result.get("version"), result.get("fingerprint"), result.get("holdout_loss"));

        for (List<Object> trial : trials.reversed()) {
            create("alone", ", " + trial.getFirst());
            assertThat(row(sql, "TRAIN MODEL alone TO VERSION " + trial.get(1)))
                    .containsEntry("fingerprint", trial.get(2))
                    .containsEntry("holdout_loss", trial.get(3));
        }
        assertThat(row(sql, "TRAIN MODEL sought FOR 5 ITERATIONS"))
                .containsEntry(
                        "fingerprint",
                        row(sql, "TRAIN MODEL alone FOR 5 ITERATIONS").get("fingerprint"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            publish_margin = 0.02            | true
            publish_margin = 1000000         | true
            keep_versions = 1, keep_jobs = 1 | false
            """)
    void aModelGoesOnFromItsOwnWeightsUnlessATrialBeatsThem(String options, boolean publish) {
        sql.execute("ALTER MODEL sought SET (%s)".formatted(options));
        Object trained = row(sql, "TRAIN MODEL sought TO VERSION 200 WITH (publish = %s)".formatted(publish))
                .get("fingerprint");
        sql.execute("ALTER MODEL sought SET (learning_rate = 0.02)");
        Object definition = sql.value("SHOW CREATE MODEL sought");

        Map<String, Object> result = row(
                sql,
                "TRAIN MODEL sought FOR 20 ITERATIONS SEARCH (hidden = ARRAY[ARRAY[8], ARRAY[6, 6]]) WITH (publish = %s)"
                        .formatted(publish));
        assertThat(result).containsEntry("version", 201L).containsEntry("published", false);
        assertThat((String) result.get("not_published_because")).contains("for version 200", "as version 202");
        assertThat(sql.value("SELECT published_version FROM system.models WHERE model = 'sought'"))
                .isEqualTo(publish ? 200L : null);
        assertThat(row(sql, "SELECT * FROM sought.versions ORDER BY version DESC LIMIT 1"))
                .containsEntry("restored_from", 200L)
                .containsEntry("fingerprint", trained);
        assertThat(sql.value("SHOW CREATE MODEL sought")).isEqualTo(definition);
        assertThat(sql.value("SELECT count(prediction) FROM TABLE(predict(model => 'sought', input => TABLE(waves)))"))
                .isEqualTo(5000L);
        assertThat(row(sql, "TRAIN MODEL sought FOR 1 ITERATIONS")).containsEntry("version", 203L);
    }

    @Test
    void thePrecisionFollowsTheWidthUntilSomeoneNamesIt() {
        String precision = "SELECT options['precision'] FROM system.models WHERE model = 'sought'";
        sql.execute("ALTER MODEL sought SET (hidden = ARRAY[512, 512])");
        assertThat(sql.value(precision)).isEqualTo("int8");
        sql.execute("ALTER MODEL sought SET (precision = 'float32')");
        sql.execute("ALTER MODEL sought SET (hidden = ARRAY[640, 640])");
        assertThat(sql.value(precision)).isEqualTo("float32");

        Map.of("", "int8", ", precision = 'float32'", "float32").forEach((named, expected) -> {
            create("sought", named);
            sql.run("TRAIN MODEL sought FOR 1 ITERATIONS SEARCH (hidden = ARRAY[ARRAY[512, 512]])");
            assertThat(sql.value(precision)).isEqualTo(expected);
        });
    }

    @Test
    void aSearchFailsOnlyIfAllItsTrialsDo() {
        assertThatThrownBy(() ->
                        sql.run("TRAIN MODEL sought FOR 20 ITERATIONS SEARCH (learning_rate = ARRAY[1e30, 1e31])"))
                .hasMessageContaining("No trial gave a result")
                .hasMessageContaining("has no version");
        Map<String, Object> result = row(
                sql,
                "TRAIN MODEL sought FOR 1 EPOCH SEARCH (learning_rate = ARRAY[1e30, 0.01], hidden = ARRAY[ARRAY[8], ARRAY[900000, 900000]])");
        assertThat(trials(result, "state"))
                .extracting(List::getFirst)
                .containsExactly("best", "failed", "failed", "failed");
    }

    @Test
    void aSearchThatIsStoppedCommitsTheBestSoFar() {
        Map<String, Object> started = row(sql, "TRAIN MODEL sought FOR INTERVAL '1' HOUR SEARCH WITH (wait = false)");
        Await.until(
                "a trial to be scored",
                () -> trials(started, "holdout_loss").getFirst().getFirst() != null);
        assertThatThrownBy(() -> sql.execute("DROP MODEL sought")).hasMessageContaining("is being trained");
        assertThat(sql.column("SELECT job_id FROM system.jobs WHERE job_id >= " + started.get("job_id")))
                .hasSize(1);

        assertThat(number(row(sql, "STOP TRAINING sought"), "version")).isPositive();
        assertThat(trials(started, "state"))
                .extracting(List::getFirst)
                .startsWith("best")
                .doesNotContain("running", "waiting");
    }

    @Test
    void toVersionDoesNotTakeASearchForItsOwnJob() {
        sql.run("TRAIN MODEL sought FOR 100000000 ITERATIONS SEARCH WITH (wait = false)");
        try {
            assertThatThrownBy(() -> sql.run("TRAIN MODEL sought TO VERSION 100000000 WITH (wait = false)"))
                    .hasMessageContaining("is being trained");
        } finally {
            sql.run("STOP TRAINING sought");
        }
    }

    @ParameterizedTest
    @CsvSource({"'least(1, i / 20.0)', false", "0.5, true"})
    void aTrainedProgramIsRefusedAtOnceIfItsTrialsCannotBeRenumbered(String factor, boolean searchable) {
        sql.execute("""
                CREATE OR REPLACE MODEL sought WITH (label = 'height', id = 'id', task = 'regression', holdout = 0.1) AS SELECT * FROM waves
                USING RECURSIVE w[0] AS (zero_blocks(feature_width, 1)), z[i:1...] AS (matmul(features[i], w[i-1]) * %s),
                    cost[i:1...] AS (mean(pow(z[i] - labels[i], 2))) MINIMIZE cost[i] OVER w PREDICT z[i]""".formatted(factor));
        String search = "TRAIN MODEL sought FOR 5 ITERATIONS SEARCH (learning_rate = ARRAY[0.1])";
        sql.run(search);
        sql.run("TRAIN MODEL sought TO VERSION 30");
        if (searchable) {
            assertThat(number(row(sql, search), "version")).isGreaterThan(30);
        } else {
            assertThatThrownBy(() -> sql.run(search)).hasMessageContaining("cannot be searched once it is trained");
        }
    }

    @Test
    void refusesWhatItCannotSearch() {
        Map.of(
                        "FOR 1 EPOCH SEARCH (seed = ARRAY[1, 2])",
                        "'seed' cannot be searched",
                        "FOR 1 EPOCH SEARCH (hidden = ARRAY[8, 16])",
                        "needs an array of the values",
                        "FOR 1 EPOCH SEARCH (dropout = ARRAY[0, 2])",
                        "'dropout' must be",
                        "FOR 1 EPOCH WITH (trials = 3)",
                        "needs a search",
                        "TO VERSION 9 SEARCH",
                        "needs a budget")
                .forEach((rest, reason) -> assertThatThrownBy(() -> sql.run("TRAIN MODEL sought " + rest))
                        .hasMessageContaining(reason));
        sql.execute(
                "CREATE OR REPLACE MODEL sought WITH (label = 'height', task = 'regression') AS SELECT * FROM waves");
        assertThatThrownBy(() -> sql.run("TRAIN MODEL sought FOR 1 EPOCH SEARCH"))
                .hasMessageContaining("holdout = 0.1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2", "'id % 5 = 0'"})
    void modelsOfAnySeedAreMeasuredOnTheSameRows(String holdout) {
        Set<Object> losses = new HashSet<>();
        for (int seed = 1; seed <= 2; seed++) {
            sql.execute("""
                    CREATE OR REPLACE MODEL alone WITH (label = 'height', task = 'regression', holdout = %s, holdout_rows = 100, seed = %d)
                    AS SELECT * FROM waves
                    USING RECURSIVE
                        w[0] AS (zero_blocks(feature_width, 1)),
                        w[i:1...] AS (w[i-1] * 2),
                        p[i:1...] AS (matmul(features[i], w[i-1])),
                        cost[i:1...] AS (mean(p[i] - labels[i]))
                    LOSS cost[i] PREDICT p[i]""".formatted(holdout, seed));
            losses.add(row(sql, "TRAIN MODEL alone TO VERSION 1").get("holdout_loss"));
        }
        assertThat(losses).hasSize(1).doesNotContainNull();
    }
}
