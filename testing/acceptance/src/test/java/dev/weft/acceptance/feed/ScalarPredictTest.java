package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Collections2;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Models in expressions, the plans that score, and what explains a prediction or watches its inputs. */
final class ScalarPredictTest {
    private static final String CALL = "predict('calls', ROW(x, p.y, carrier))";
    private static final String ROWS = """
            SELECT id, sin(id) AS x, IF(id %% 11 > 0, exp(2 * sin(7919e0 * id))) AS y, 'c' || CAST(id %% 4 AS varchar) AS carrier,
                id * 7717 %% 1009 AS customer, ARRAY['t' || CAST(id %% 5 AS varchar), 'all'] AS tags,
                ARRAY[cos(id), sin(31e0 * id)] AS signal, date_add('day', id / 10, DATE '2020-01-01') AS day,
                sin(id) * sin(7919e0 * id) + id %% 4 / 8e0 > 0.2 AS late
            FROM TABLE(sequence(%d, %d)) t(id)""";

    private static Sql sql;

    @BeforeAll
    static void train() {
        sql = LocalCluster.shared().connectToNewSchema("scalar_calls");
        sql.execute("CREATE TABLE p AS " + ROWS.formatted(1, 3000));
        sql.execute("CREATE TABLE later AS " + ROWS.formatted(3001, 6000));
        sql.execute(
                "CREATE MODEL calls WITH (label = 'late', hidden = ARRAY[16]) AS SELECT x, y, carrier, late FROM p");
        sql.execute("TRAIN MODEL calls FOR 100 ITERATIONS");
        sql.execute("TRAIN MODEL calls FOR 100 ITERATIONS");
        sql.execute("""
                CREATE TABLE expected AS SELECT id, x, y, carrier, late, ROW(prediction AS "prediction", probabilities AS "probabilities") AS r
                FROM TABLE(predict('calls', TABLE(p)))""");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, $.prediction, $.probabilities[2] FROM # ORDER BY id",
                "SELECT id FROM # WHERE $.prediction AND id % 3 = 0 ORDER BY $.probabilities[2], id LIMIT 40",
                "SELECT id, $.probabilities[2] FROM # ORDER BY y DESC NULLS FIRST, id OFFSET 3 LIMIT 400",
                "SELECT id FROM # WHERE $.prediction ORDER BY id LIMIT 40",
                "SELECT id FROM # ORDER BY carrier, $.probabilities[2], id LIMIT 40",
                "SELECT count(c) FROM (SELECT $.prediction AS c FROM # LIMIT 40)",
                "SELECT $.prediction, count(*), max($.probabilities[1]) FROM # GROUP BY $.prediction ORDER BY 1",
                "SELECT $.probabilities[2] FROM # GROUP BY x, y, carrier, $ HAVING $.prediction ORDER BY 1",
                "SELECT id, rank() OVER (ORDER BY $.probabilities[2]) FROM # ORDER BY id",
                "SELECT sum(CASE WHEN id > 9 AND $.prediction THEN id END) FROM #",
                "SELECT count(*) FROM # JOIN (VALUES true) v(wanted) ON $.prediction = wanted",
                "SELECT count(*) FROM later WHERE id - 3000 IN (SELECT id FROM # WHERE $.probabilities[2] BETWEEN 0.2 AND 0.7)",
                "SELECT count(*) FROM later l WHERE EXISTS (SELECT 1 FROM # WHERE p.id + 3000 = l.id AND $.prediction)",
                "WITH s AS (SELECT id, $.prediction AS c FROM #) SELECT count(*) FROM s a JOIN s b ON a.id = b.id + 1 AND a.c = b.c"
            })
    void anExpressionGetsWhatTheTableFunctionGives(String query) {
        assertThat(sql.rows(query.replace("$", CALL).replace("#", "p")))
                .isNotEmpty()
                .isEqualTo(sql.rows(query.replace("$", "r").replace("#", "expected p")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT predict(?, ROW(? AS x, ? AS y, ? AS carrier)).probabilities[2]",
                "SELECT predict(?, CAST(ROW(?, ?, ?) AS ROW(x double, y double, carrier varchar)), tag => 'published').probabilities[2]",
                "SELECT probabilities[2] FROM TABLE(predict(?, TABLE(SELECT ? AS x, ? AS y, ? AS carrier)))"
            })
    void bothFormsTakeParameters(String query) throws SQLException {
        List<Object> row = sql.rows("SELECT 'calls', x, y, carrier, r.probabilities[2] FROM expected WHERE id = 7")
                .getFirst();
        try (PreparedStatement statement = sql.connection().prepareStatement(query)) {
            for (int parameter = 1; parameter < row.size(); parameter++) {
                statement.setObject(parameter, row.get(parameter - 1));
            }
            ResultSet result = statement.executeQuery();
            assertThat(result.next()).isTrue();
            assertThat(result.getObject(1)).isEqualTo(row.getLast());
        }
    }

    @Test
    void equalCallsAreMadeOnceAndOthersAreNot() {
        assertThat(plan("SELECT %s.prediction, %1$s.model_version FROM p WHERE %1$s.probabilities[2] > 0.1"
                        .formatted(CALL)))
                .containsOnlyOnce("TableFunctionProcessor");
        assertThat(sql.rows(
                        "SELECT DISTINCT %s.model_version, predict('calls', ROW(x, p.y, carrier), version => 100).model_version FROM p"
                                .formatted(CALL)))
                .containsExactly(List.of(200L, 100L));
    }

    @Test
    void aLookupInAViewScoresOnlyItsRow() {
        sql.execute(
                "CREATE VIEW scored AS SELECT id, predict('calls', ROW(IF(id = 7, x, fail('scored')) AS x, y, carrier)).probabilities[2] AS risk FROM p");
        assertThat(sql.value("SELECT risk FROM scored WHERE id = 7"))
                .isEqualTo(sql.value("SELECT r.probabilities[2] FROM expected WHERE id = 7"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT prediction FROM TABLE(predict('calls', TABLE(p))) LIMIT 5                       | count = 5
            SELECT score FROM TABLE(explain_prediction('calls', TABLE(p))) LIMIT 5                 | count = 5
            SELECT predict('calls', ROW(x, y, carrier)).prediction FROM p OFFSET 2 LIMIT 5         | count = 7
            SELECT prediction FROM TABLE(predict('calls', TABLE(p))) ORDER BY day DESC, id LIMIT 5 | count = 5
            SELECT predict('calls', ROW(x, y, carrier)) FROM p WHERE x > 0 ORDER BY id LIMIT 5     | count = 5
            SELECT prediction FROM TABLE(predict('calls', TABLE(p))) WHERE id % 977 = 0            | 977""")
    void rowsThatWouldBeDroppedAreNotScored(String query, String cut) {
        assertThat(plan(query)).containsSubsequence("TableFunctionProcessor", cut);
    }

    @Test
    void rowsAreChangedByTheirScores() {
        sql.execute("CREATE TABLE changed AS SELECT id, x, y, carrier, 0e0 AS risk FROM p");
        sql.execute("UPDATE changed SET risk = predict('calls', ROW(x, y, carrier)).probabilities[2]");
        sql.execute("DELETE FROM changed WHERE predict('calls', ROW(x, y, carrier)).prediction");
        assertThat(sql.rows("SELECT id, risk FROM changed ORDER BY id"))
                .isEqualTo(sql.rows("SELECT id, r.probabilities[2] FROM expected WHERE NOT r.prediction ORDER BY id"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT predict('calls', x) FROM p                                    | as one row
            SELECT predict('calls') FROM p                                       | needs its argument input
            SELECT predict('calls', ROW(x, y)) FROM p                            | needs a column 'carrier'
            SELECT predict('calls', ROW(x, y, carrier), tga => 'published') FROM p | model, input, version, tag
            SELECT predict('calls', ROW(x, y, carrier)) OVER () FROM p           | no window function
            SELECT transform(ARRAY[x], x -> predict('calls', ROW(x, y, carrier))) FROM p | in a lambda
            SELECT * FROM p MATCH_RECOGNIZE (ORDER BY id MEASURES count(*) AS n PATTERN (a) DEFINE a AS predict('calls', ROW(x, y, carrier)).prediction) | select list of a subquery
            SELECT * FROM p MATCH_RECOGNIZE (ORDER BY id MEASURES count_if(predict('calls', ROW(x, y, carrier)).prediction) AS n PATTERN (a) DEFINE a AS true) | select list of a subquery
            SELECT count(*) OVER w FROM p WINDOW w AS (ORDER BY id ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING PATTERN (a) DEFINE a AS predict('calls', ROW(x, y, carrier)).prediction) | select list of a subquery
            CREATE MODEL stacked WITH (label = 'late') AS SELECT predict('calls', ROW(x, y, carrier)).prediction AS a, late FROM p | predict()
            CREATE MODEL stacked TRANSFORM (predict('calls', ROW(x, y, carrier)).prediction AS a, late) WITH (label = 'late') AS TABLE p | 'predict'
            """)
    void aMistakenCallIsRefused(String statement, String complaint) {
        assertThatThrownBy(() -> sql.run(statement)).hasMessageContaining(complaint);
    }

    @Test
    void theRowsOfACostlyModelAreDealtOutUnlessTheyAreFew() {
        sql.execute(
                "CREATE MODEL costly WITH (label = 'late', hidden = ARRAY[1024, 1024], batch_size = 8) AS SELECT x, y, carrier, late FROM p");
        sql.execute("TRAIN MODEL costly FOR 1 ITERATIONS");
        String query = "SELECT id, explain_prediction('costly', ROW(x, y, carrier)).score FROM p WHERE %s";
        assertThat(plan(query.formatted("id = 7"))).doesNotContain("dealt");
        assertThat(plan(query.formatted("true"))).contains("dealt");
        assertThat(sql.rows(query.formatted("true UNION ALL SELECT id, 0 FROM later ORDER BY id")))
                .isEqualTo(
                        sql.rows(
                                "SELECT id, probabilities[2] FROM TABLE(predict('costly', TABLE(p))) UNION ALL SELECT id, 0 FROM later ORDER BY id"));
    }

    @Test
    void contributionsAreWhatEachColumnAddsOnAverageOverAllOrders() {
        List<String> columns = List.of("x", "y", "carrier");
        List<Object> scores = sql.column("""
                SELECT predict('calls', ROW(IF(s % 2 = 1, x, mean_x) AS x, IF(s / 2 % 2 = 1, y, mean_y) AS y, IF(s >= 4, carrier, '?') AS carrier)).probabilities[2]
                FROM p, UNNEST(sequence(0, 7)) t(s), (SELECT avg(x) AS mean_x, avg(y) AS mean_y FROM p) WHERE id = 7 ORDER BY s""");
        double[] expected = new double[columns.size()];
        for (List<Integer> order : Collections2.permutations(List.of(0, 1, 2))) {
            int given = 0;
            for (int column : order) {
                expected[column] += ((double) scores.get(given | (1 << column)) - (double) scores.get(given)) / 6;
                given |= 1 << column;
            }
        }
        List<Object> found = sql.rows("""
                SELECT contributions['x'], contributions['y'], contributions['carrier'], baseline, score
                FROM TABLE(explain_prediction('calls', TABLE(p))) WHERE id = 7""").getFirst();
        for (int column = 0; column < columns.size(); column++) {
            assertThat((double) found.get(column)).isNotZero().isCloseTo(expected[column], within(1e-6));
        }
        assertThat((double) found.get(3)).isCloseTo((double) scores.getFirst(), within(1e-6));
        assertThat(found.getLast()).isEqualTo(scores.getLast());
    }

    @Test
    void theContributionsOfManyColumnsOfAllKindsAddUpAndAreThoseOfALinearModel() {
        String more = IntStream.range(2, 6)
                .mapToObj(n -> "sin(%d * id) AS x%1$d".formatted(n))
                .collect(Collectors.joining(", "));
        sql.execute(
                "CREATE VIEW many AS SELECT x, y, carrier, customer, tags, signal, day, %s, 3 * x + id %% 4 AS amount FROM p"
                        .formatted(more));
        sql.execute(
                "CREATE MODEL of_many WITH (label = 'amount', task = 'regression', hidden = ARRAY[], embed = ARRAY['customer']) AS TABLE many");
        sql.execute("TRAIN MODEL of_many FOR 100 ITERATIONS");
        String row = "ROW(x, y, %s AS carrier, customer, tags, signal, day, x2, x3, x4, x5)";
        assertThat(sql.rows("""
                SELECT max(abs(e.baseline + reduce(map_values(e.contributions), 0e0, (a, b) -> a + b, a -> a) - whole)),
                    max(abs(e.contributions['carrier'] - (whole - without)))
                FROM (SELECT explain_prediction('of_many', %s) AS e, predict('of_many', %1$s).prediction AS whole,
                    predict('of_many', %s).prediction AS without FROM many WHERE x > 0.9)""".formatted(row.formatted("carrier"), row.formatted("'?'")))
                        .getFirst())
                .allSatisfy(error -> assertThat((double) error).isLessThan(1e-5));
    }

    @Test
    void driftIsNamedByItsColumnsAndLikeRowsGiveNoAlarm() {
        sql.execute("CREATE TABLE nightly AS TABLE p");
        sql.execute(
                "CREATE MODEL watched WITH (label = 'late', id = 'id', hidden = ARRAY[], embed = ARRAY['customer']) AS TABLE nightly");
        assertThat(driftOfANight()).isEqualTo("");
        assertThat(drifted("TABLE later")).isEmpty();
        assertThat(drifted("SELECT * FROM later WHERE id < 3020")).isEmpty();
        assertThat(sql.doubleValue("SELECT max(drift) FROM TABLE(drift('watched', TABLE(p)))"))
                .isLessThan(1e-6);
        String changed =
                "SELECT id, x, %s AS y, %s AS carrier, %s AS customer, %s AS tags, %s AS signal, %s AS day, late FROM later";
        assertThat(drifted(changed.formatted(
                        "y",
                        "carrier",
                        "customer % 50",
                        "ARRAY['all']",
                        "ARRAY[signal[1], signal[2] + 1]",
                        "IF(id % 2 = 0, day)")))
                .containsExactlyInAnyOrder("customer", "tags", "signal", "day");

        String inPounds =
                changed.formatted("y * 2.2", "IF(id % 6 = 0, 'new', carrier)", "customer", "tags", "signal", "day");
        assertThat(drifted(inPounds)).containsExactlyInAnyOrder("y", "carrier");
        sql.execute("DELETE FROM nightly");
        sql.execute("INSERT INTO nightly " + inPounds);
        sql.execute("INSERT INTO nightly (id) SELECT id FROM p");
        assertThat(driftOfANight()).isEqualTo("carrier y");
    }

    private static Object driftOfANight() {
        assertThat(sql.run("TRAIN MODEL watched FOR 1 ITERATIONS").columns()).contains("drifted_columns");
        return sql.value(
                "SELECT array_join(array_sort(max_by(drifted_columns, job_id)), ' ') FROM system.jobs WHERE model = 'watched'");
    }

    private static List<Object> drifted(String rows) {
        return sql.column("SELECT column_name FROM TABLE(drift('watched', TABLE(%s))) WHERE drifted".formatted(rows));
    }

    private static String plan(String query) {
        return (String) sql.value("EXPLAIN " + query);
    }
}
