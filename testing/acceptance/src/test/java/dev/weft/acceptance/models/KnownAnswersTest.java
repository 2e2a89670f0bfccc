package dev.weft.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The default model must find what SQL can compute: the label's weighted mean in each cell of a few categories. A seed draws each
 * problem, and training is repeatable, so a seed that passes once always does. {@code -Danswers.seeds=20} tries more.
 */
final class KnownAnswersTest {
    private static final String REGRESSION = "task = 'regression'";
    private static final String WEIGHTED = REGRESSION + ", sample_weight = 'w'";
    private static Sql sql;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("answers.seeds", 2));
    }

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("known_answers");
    }

    @AfterAll
    static void dropAll() {
        sql.execute("DROP MODEL IF EXISTS answering");
        sql.execute("DROP SCHEMA known_answers CASCADE");
        sql.close();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aStrongSignalIsLearnedInAnyUnits(int seed) {
        var problem = new Problem(seed);
        double unit = Math.pow(10, problem.between(-6, 9));
        problem.rows(20_000, "%s * (50 + a * (2 * b - 1) + u)".formatted(unit), "1");
        problem.create(REGRESSION, "SELECT kind, side, y FROM problem");
        assertThat(worstMissAfter(500, "prediction")).isLessThan(0.1 * unit);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWeakSignalLeavesTheModelAbleToLearnAStrongOne(int seed) {
        var problem = new Problem(seed);
        String noise = seed % 2 == 0 ? "IF(u < 0.05, -1000 * ln(v), 0)" : "1000 * u";
        problem.rows(50_000, "%s + %d * a".formatted(noise, problem.between(0, 3)), "1");
        problem.create(REGRESSION, "SELECT kind, side, y FROM problem");
        assertThat(worstMissAfter(2000, "prediction")).isLessThan(25);
        sql.execute("UPDATE problem SET y = y + 500 WHERE kind = 'kind 0'");
        assertThat(worstMissAfter(1500, "prediction")).isLessThan(60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFewHeavyRowsCountInFull(int seed) {
        var problem = new Problem(seed);
        int oneIn = problem.between(500, 1000);
        String heavy = "id / 100 %% %d = 0".formatted(oneIn);
        problem.rows(50_000, "10 * a + u + IF(%s, 100, 0)".formatted(heavy), "IF(%s, %d, 1)".formatted(heavy, oneIn));
        problem.create(WEIGHTED, "SELECT kind, side, y, w FROM problem");
        assertThat(worstMissAfter(2000, "prediction")).isLessThan(15);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void groupedRowsAreScaledAndLearnedAsTheirRowsAre(int seed) {
        var problem = new Problem(seed);
        problem.rows(problem.between(20, 60) * 1000, "IF(u < 0.7, 0, round((100 + 20 * a) * v, 2))", "1");
        problem.create(WEIGHTED, "SELECT kind, side, y, count(*) AS w FROM problem GROUP BY 1, 2, 3");
        assertThat(worstMissAfter(2000, "prediction")).isLessThan(8);

        String columns = "SELECT y + 1 AS x, ARRAY[y, 1 - y * y] AS xs, MAP(ARRAY[kind], ARRAY[y]) AS amounts, y";
        String scales =
                "SELECT mean, scale FROM answering.inputs WHERE scale <> 1 AND coalesce(category, '') NOT LIKE 'near %' ORDER BY 1, 2";
        problem.create(REGRESSION, columns + " FROM problem");
        List<List<Object>> ungrouped = sql.rows(scales);
        problem.create(WEIGHTED, columns + ", count(*) AS w FROM problem GROUP BY kind, y");
        assertThat(sql.rows(scales)).isEqualTo(ungrouped);
        String grouped = columns + " FROM problem GROUP BY kind, y";
        sql.run("TRAIN MODEL answering FOR 1 ITERATION");
        assertThat(sql.doubleValue(
                        "SELECT max(drift) FROM TABLE(drift(model => 'answering', version => 1, input => TABLE(%s)))"
                                .formatted(grouped)))
                .isLessThan(0.01);
    }

    /** Two of the 15,482 groups hold 70% of the weight. A network that has died would miss the regions' difference. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        0 | optimizer = 'muon'
        1 | optimizer = 'adam', average_iterations = 1000
        2 | optimizer = 'sgd', learning_rate = 0.01, clip_norm = 0.5, average_iterations = 1000""")
    void twoRowsWithMostOfTheWeightCountInFull(int seed, String optimizer) {
        sql.execute("""
                CREATE OR REPLACE TABLE problem AS SELECT 'r' || CAST(id % 2 AS varchar) AS kind, true AS side, 1 AS w, IF(id / 2 % 10 < 7, 0,
                    round(100 * (from_big_endian_64(xxhash64(to_big_endian_64(id * 1000 + 1))) / 1.8446744e19 + 0.5), 2) + 30 * (id % 2)) AS y
                FROM (SELECT 1000 * p + q AS id FROM UNNEST(sequence(0, 99)) t(p), UNNEST(sequence(0, 999)) s(q))""");
        new Problem(seed)
                .create(WEIGHTED + ", " + optimizer, "SELECT kind, y, count(*) AS w FROM problem GROUP BY 1, 2");
        assertThat(worstMissAfter(1000, "prediction")).isLessThan(2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRareClassGetsItsWeightedProbability(int seed) {
        var problem = new Problem(seed);
        int oneIn = problem.between(500, 1000);
        String rare = "u < (1 + a) / 2e0 / " + oneIn;
        problem.rows(200_000, rare, "IF(%s, %d, 1)".formatted(rare, oneIn));
        problem.create(
                "class_weights = MAP(ARRAY[true], ARRAY[%d])".formatted(oneIn), "SELECT kind, side, y FROM problem");
        assertThat(worstMissAfter(2000, "probabilities[2]")).isLessThan(0.15);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void rowsOfNoWeightAreAsIfLeftOut(int seed) {
        var problem = new Problem(seed);
        String unknown = "v < %d / 100e0".formatted(problem.between(5, 95));
        problem.rows(20_000, "IF(%s, -9999, a * b + u)".formatted(unknown), "IF(%s, 0, 1 + b)".formatted(unknown));
        String source = "SELECT IF(w = 0, 'unknown', kind) AS kind, side, y, w FROM problem";
        problem.create(WEIGHTED, source + " WHERE w > 0");
        double leftOut = worstMissAfter(300, "prediction");
        problem.create(WEIGHTED, source);
        assertThat(worstMissAfter(300, "prediction"))
                .isCloseTo(leftOut, within(1e-9))
                .isLessThan(0.2);
        assertThat(Models.latestJob(sql, "answering")).containsEntry("not_published_because", null);
    }

    /** So high a rate leaves no unit of a narrow layer alive. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        task = 'regression'                | 10 * a + u        | 1       | predicts nearly the same
        embed = ARRAY['kind']              | u < a / 10e0      | 1       | predicts nearly the same
        task = 'regression'                | u                 | 1 + 9 * b |
        task = 'regression', holdout = 0.2 | 10 * a + u        | 1       | no better than""")
    void aConstantIsPublishedOnlyIfTheLabelsDependOnNoInput(
            String options, String label, String weight, String objection) {
        var problem = new Problem(0);
        problem.rows(20_000, label, weight);
        problem.create(
                options + ", sample_weight = 'w', hidden = ARRAY[4, 4, 4], optimizer = 'adam', learning_rate = 3",
                "SELECT kind, side, y, w FROM problem");
        Object reason =
                Models.row(sql, "TRAIN MODEL answering FOR 300 ITERATIONS").get("not_published_because");
        assertThat(sql.longValue(
                        "SELECT count(DISTINCT %s) FROM TABLE(predict(model => 'answering', version => 300, input => TABLE(problem)))"
                                .formatted(options.contains("regression") ? "prediction" : "probabilities")))
                .isOne();
        if (objection == null) {
            assertThat(reason).isNull();
        } else {
            assertThat(reason).asString().contains(objection);
        }
    }

    /** Two rare labels in a shop's 49 rows lie eight standard errors out, but chance gives that to one table in thirty. */
    @ParameterizedTest
    @CsvSource({"2, true", "25, false"})
    void aFewRareLabelsInASmallCategoryAreNoPlainEffect(int inFirstShop, boolean published) {
        sql.run("""
                CREATE OR REPLACE MODEL answering WITH (label = 'y', hidden = ARRAY[4, 4, 4], optimizer = 'adam', learning_rate = 3) AS
                SELECT 'shop ' || CAST(least(n / 50, 20) AS varchar) AS shop, n %% 997 = 0 OR n <= %d AS y FROM TABLE(sequence(1, 20000)) t(n)""".formatted(inFirstShop));
        assertThat(Models.row(sql, "TRAIN MODEL answering FOR 300 ITERATIONS")).containsEntry("published", published);
    }

    /** The rows that training masks would hardly ever include a heavy one, and so would have another mean. */
    @Test
    void aFewHeavyRowsOnEachSideAreNoPlainEffect() {
        sql.run("""
                CREATE OR REPLACE MODEL answering WITH (label = 'y', sample_weight = 'w', hidden = ARRAY[4, 4, 4], optimizer = 'adam', learning_rate = 3) AS
                SELECT n % 2 = 0 AS side, n < 12 OR n / 2 % 30 = 0 AS y, IF(n < 12, 20000, 1) AS w FROM TABLE(sequence(0, 29999)) t(n)""");
        assertThat(Models.row(sql, "TRAIN MODEL answering FOR 300 ITERATIONS"))
                .containsEntry("not_published_because", null);
    }

    /** Trains on, and compares the last version with the table {@code problem} in each cell. */
    private static double worstMissAfter(int iterations, String answer) {
        sql.run("TRAIN MODEL answering FOR %d ITERATIONS".formatted(iterations));
        return sql.doubleValue("""
                SELECT max(abs(%s - known)) FROM TABLE(predict(model => 'answering', version => %d, input => TABLE(
                    SELECT kind, side, sum(w * CAST(y AS double)) / sum(w) AS known FROM problem GROUP BY 1, 2)))""".formatted(answer, sql.longValue("SELECT max(version) FROM answering.versions")));
    }

    private record Problem(int seed, Random random) {
        Problem(int seed) {
            this(seed, new Random(seed * 0x9E37_79B9_7F4A_7C15L));
        }

        int between(int least, int most) {
            return random.nextInt(least, most + 1);
        }

        /** The label and the weight may use a row's {@code id}, its cell's numbers {@code a} and {@code b}, and the uniform {@code u} and {@code v}. */
        void rows(int count, String label, String weight) {
            int kinds = between(2, 5);
            sql.execute("""
                    CREATE OR REPLACE TABLE problem AS SELECT 'kind ' || CAST(a AS varchar) AS kind, b = 1 AS side, %s AS y, %s AS w
                    FROM (SELECT id, id / 2 %% %d AS a, id %% 2 AS b, %s AS u, %s AS v
                        FROM (SELECT 1000 * p + q AS id FROM UNNEST(sequence(0, %d)) t(p), UNNEST(sequence(0, 999)) s(q)))""".formatted(label, weight, kinds, uniform(), uniform(), count / 1000 - 1));
        }

        private String uniform() {
            return "(from_big_endian_64(xxhash64(to_big_endian_64(id + %d))) / 1.8446745e19 + 0.5)"
                    .formatted(random.nextLong(1L << 60));
        }

        void create(String options, String source) {
            sql.run("CREATE OR REPLACE MODEL answering WITH (label = 'y', seed = %d, %s) AS %s"
                    .formatted(seed, options, source));
        }
    }
}
