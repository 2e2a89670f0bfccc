package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

final class ScoringTest {
    private static Sql sql;

    @BeforeAll
    static void train() {
        sql = LocalCluster.shared().connectToNewSchema("scoring");
        sql.execute("CREATE TABLE points (id BIGINT, x DOUBLE, y DOUBLE, height DOUBLE, high BOOLEAN, band VARCHAR)");
        for (int from = 0; from < 3000; from += 1000) {
            sql.execute("""
                    INSERT INTO points SELECT n, x, y, height, height > 5, CASE WHEN height < 3 THEN 'low' WHEN height < 6 THEN 'mid' ELSE 'top' END
                    FROM (SELECT n, 10 * sin(n) AS x, cos(3 * n) AS y, 4 + 2 * sin(n) + cos(3 * n) + sin(n * n) AS height
                        FROM TABLE(sequence(%d, %d)) AS numbers(n))
                    """.formatted(from + 1, from + 1000));
        }
        String options = "hidden = ARRAY[150, 9], max_bins = 0, batch_size = 64, learning_rate = 0.01";
        sql.execute("CREATE MODEL sc_band WITH (label = 'band', dropout = 0.2, %s) AS SELECT x, y, band FROM points"
                .formatted(options));
        sql.execute(
                "CREATE MODEL sc_high WITH (label = 'high', %s) AS SELECT x, y, high FROM points".formatted(options));
        sql.execute(
                "CREATE MODEL sc_height WITH (label = 'height', task = 'regression', standardize_label = false, %s) AS SELECT x, y, height FROM points"
                        .formatted(options));
        for (String model : List.of("sc_band", "sc_high", "sc_height")) {
            sql.execute("TRAIN MODEL %s TO VERSION 60 WITH (commit_every = 30)".formatted(model));
        }
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void aRegressionHasTheBitsOfItsStoredWeightsAtTheVersionAskedFor() {
        for (long version : List.of(30L, 60L)) {
            StoredNetwork network = new StoredNetwork(sql, "sc_height", version, 2, 150, 9, 1);
            List<List<Object>> rows = sql.rows(
                    "SELECT x, y, prediction, model_version FROM TABLE(predict(model => 'sc_height', input => TABLE(points)%s))"
                            .formatted(version == 60 ? "" : ", version => 30"));
            assertThat(rows)
                    .hasSize(3000)
                    .allSatisfy(row -> assertThat(row.subList(2, 4))
                            .containsExactly(
                                    (double) network.outputs((double) row.get(0), (double) row.get(1))[0], version));
        }
    }

    @Test
    void aClassifierGivesTheSoftmaxWithDropoutOff() {
        StoredNetwork network = new StoredNetwork(sql, "sc_band", 60, 2, 150, 9, 3);
        List<List<Object>> rows =
                sql.rows("SELECT x, y, probabilities, prediction FROM TABLE(predict('sc_band', TABLE(points)))");
        assertThat(rows).hasSize(3000).allSatisfy(row -> {
            float[] logits = network.outputs((double) row.get(0), (double) row.get(1));
            double mass = IntStream.range(0, 3)
                    .mapToDouble(label -> Math.exp(logits[label]))
                    .sum();
            for (int label = 0; label < 3; label++) {
                assertThat((double) ((List<?>) row.get(2)).get(label))
                        .isCloseTo(Math.exp(logits[label]) / mass, within(1e-6));
                assertThat(logits[List.of("low", "mid", "top").indexOf(row.get(3))])
                        .isGreaterThanOrEqualTo(logits[label]);
            }
        });
    }

    @Test
    void binaryMetricsAreThoseThatSqlComputesFromThePredictions() {
        assertClose(
                "SELECT accuracy, log_loss, auc, precision, recall FROM TABLE(evaluate('sc_high', TABLE(points)))",
                """
                WITH scored AS (SELECT high, prediction, probabilities[2] AS p, probabilities[1] AS q FROM TABLE(predict('sc_high', TABLE(points))))
                SELECT avg(if(high = prediction, 1e0, 0)), avg(-ln(if(high, p, q))),
                    (SELECT avg((sign(yes.p - other.p) + 1) / 2) FROM scored yes, scored other WHERE yes.high AND NOT other.high),
                    1e0 * count_if(high AND prediction) / count_if(prediction), 1e0 * count_if(high AND prediction) / count_if(high)
                FROM scored
                """);
    }

    @Test
    void precisionAgainstRecallAndCalibrationAreThoseThatSqlComputes() {
        String scored =
                "WITH scored AS (SELECT high, probabilities[2] AS p FROM TABLE(predict('sc_high', TABLE(points)))) ";
        assertClose("SELECT pr_auc, calibration_error FROM TABLE(evaluate('sc_high', TABLE(points)))", scored + """
                SELECT (SELECT avg(precision) FROM (SELECT high, avg(if(high, 1e0, 0)) OVER (ORDER BY p DESC) AS precision FROM scored) WHERE high),
                    (SELECT sum(gap) / sum(n) FROM (SELECT abs(sum(p) - count_if(high)) AS gap, count(*) AS n FROM scored GROUP BY least(9, floor(p * 10))))
                """);
        assertClose("""
                SELECT threshold, share, mean_probability, precision, recall, false_positive_rate
                FROM TABLE(thresholds('sc_high', TABLE(points))) WHERE share > 0 ORDER BY 1""", scored + """
                SELECT k / 100e0, 1e0 * count(*) / (SELECT count(*) FROM scored), avg(p), avg(if(high, 1e0, 0)),
                    1e0 * count_if(high) / (SELECT count_if(high) FROM scored), 1e0 * count_if(NOT high) / (SELECT count_if(NOT high) FROM scored)
                FROM scored, UNNEST(sequence(0, 99)) AS steps(k) WHERE p >= k / 100e0 GROUP BY k ORDER BY k
                """);
    }

    @Test
    void withManyClassesAThresholdIsOnTheLikeliest() {
        assertClose(
                "SELECT precision FROM TABLE(thresholds('sc_band', TABLE(points) PARTITION BY high)) WHERE threshold = 0.4 ORDER BY high",
                """
                SELECT avg(if(band = prediction, 1e0, 0)) FROM TABLE(predict('sc_band', TABLE(points)))
                WHERE array_max(probabilities) >= 0.4 GROUP BY high ORDER BY high""");
        assertThatThrownBy(() -> sql.rows("SELECT * FROM TABLE(thresholds('sc_height', TABLE(points)))"))
                .hasMessageContaining("only a classifier has thresholds");
    }

    @Test
    void manyClassesAreAveragedAndTheirConfusionIsByActualClass() {
        String scored = "TABLE(predict('sc_band', TABLE(points)))";
        String evaluated = "TABLE(evaluate('sc_band', TABLE(points)))";
        assertClose("SELECT precision, recall FROM " + evaluated, """
                SELECT avg(precision), avg(recall) FROM (
                    SELECT 1e0 * count_if(band = class AND prediction = class) / greatest(1, count_if(prediction = class)) AS precision,
                        1e0 * count_if(band = class AND prediction = class) / count_if(band = class) AS recall
                    FROM %s, UNNEST(ARRAY['low', 'mid', 'top']) AS classes(class) GROUP BY class)
                """.formatted(scored));
        assertThat(sql.value("SELECT confusion_matrix FROM " + evaluated)).isEqualTo(sql.column("""
                SELECT ARRAY[count_if(prediction = 'low'), count_if(prediction = 'mid'), count_if(prediction = 'top')]
                FROM %s GROUP BY band ORDER BY band
                """.formatted(scored)));
    }

    @Test
    void regressionErrorsCanBeHadForEachPartition() {
        String errors =
                "sqrt(avg(pow(prediction - height, 2))), avg(abs(prediction - height)), 1 - avg(pow(prediction - height, 2)) / var_pop(height)";
        String scored = " FROM TABLE(predict('sc_height', TABLE(points)))";
        assertClose(
                "SELECT rmse, mae, r2 FROM TABLE(evaluate('sc_height', TABLE(points)))", "SELECT " + errors + scored);
        assertClose(
                "SELECT rmse, mae, r2 FROM TABLE(evaluate('sc_height', TABLE(points) PARTITION BY band)) ORDER BY band",
                "SELECT " + errors + scored + " GROUP BY band ORDER BY band");
    }

    private static void assertClose(String actualSql, String expectedSql) {
        double[] expected = numbers(expectedSql);
        assertThat(expected).isNotEmpty();
        assertThat(numbers(actualSql)).containsExactly(expected, within(1e-9));
    }

    private static double[] numbers(String query) {
        return sql.rows(query).stream()
                .flatMap(List::stream)
                .mapToDouble(value -> (double) value)
                .toArray();
    }
}
