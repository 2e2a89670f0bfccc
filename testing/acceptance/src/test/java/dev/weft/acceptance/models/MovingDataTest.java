package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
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

/** What the measures say, and what a refit does, when the rows are no longer like the fitted ones. */
final class MovingDataTest {
    private static Sql sql;

    @BeforeAll
    static void makeRows() {
        sql = LocalCluster.shared().connectToNewSchema("moving_data");
        sql.execute("CREATE TABLE ids AS SELECT id FROM UNNEST(sequence(1, 2100)) t(id)");
    }

    @AfterAll
    static void dropAll() {
        sql.execute("DROP MODEL IF EXISTS outdated");
        sql.execute("DROP SCHEMA moving_data CASCADE");
        sql.close();
    }

    /** The hashes of MO and WI share a bucket. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        MAP(ARRAY['degrees'], ARRAY[10 + 9 * sin(id)]) | MAP(ARRAY['degrees'], ARRAY[50 + 16 * sin(id)]) | true
        MAP(ARRAY['degrees'], ARRAY[10 + 9 * sin(id)]) | MAP(ARRAY['degrees'], ARRAY[10 + 9 * cos(id)])  | false
        IF(id % 5 = 0, 'MO', 'WI')                     | IF(id % 5 = 0, 'WI', 'MO')                      | true
        CAST((1 + id % 3) * 0.1 AS real)               | CAST((1 + id % 3) * 0.1 AS double)              | false
        (1 + id % 3) * 0.1                             | CAST((1 + id % 3) * 0.1 AS real)                | false""")
    void driftGoesByTheValues(String fitted, String later, boolean drifted) {
        train(fitted + " AS x, id % 2 = 0 AS y");
        assertThat(sql.value("SELECT drifted FROM TABLE(drift('outdated', TABLE(SELECT %s AS x FROM ids)))"
                        .formatted(later)))
                .isEqualTo(drifted);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        true  | ARRAY[sin(id), cos(id)]                  | CAST(ARRAY[NULL, NULL] AS array(double))  | true
        true  | ARRAY[sin(id), cos(id)]                  | ARRAY[sin(id), IF(id % 3 > 0, cos(id))]   | true
        true  | ARRAY[sin(id), IF(id % 3 > 0, cos(id))]  | ARRAY[cos(id), IF(id % 3 < 2, sin(id))]   | false
        true  | ARRAY[sin(id), IF(id % 3 > 0, cos(id))]  | ARRAY[sin(id), cos(id)]                   | true
        true  | ARRAY[sin(id), cos(id)]                  | ARRAY[sin(id), 0]                         | true
        true  | ARRAY[sin(id), cos(id)]                  | ARRAY[10 * sin(id), cos(id)]              | true
        false | ARRAY[sin(id), cos(id)]                  | ARRAY[sin(id), 2 * cos(id)]               | true
        true  | ARRAY[sin(id), IF(id = 7, 1e9, cos(id))] | ARRAY[cos(id), IF(id = 9, 1e9, sin(id))]  | false
        true  | ARRAY[sin(id), 0]                        | ARRAY[sin(id), 7]                         | true
        true  | ARRAY[sin(id), 0.1]                      | CAST(ARRAY[cos(id), 0.1] AS array(real))  | false
        false | ARRAY[sin(id), 10 + cos(id)]             | ARRAY[sin(id), 50 + 1.8 * cos(id)]        | true
        false | ARRAY[sin(id), 10 + cos(id)]             | ARRAY[nan(), 10 + cos(id)]                | true
        false | ARRAY[sin(id), 10 + cos(id)]             | ARRAY[cos(id), 10 + sin(id)]              | false
        true  | date_add('day', id, DATE '2026-01-01')   | DATE '1999-01-01'                         |
        true  | date_add('day', id, DATE '2026-01-01')   | CAST(NULL AS date)                        | true""")
    void driftSeesEachElementOfAnArrayAndIsNullWhereItDidNotMeasure(
            boolean standardize, String fitted, String later, Boolean drifted) {
        sql.run(
                "CREATE OR REPLACE MODEL outdated WITH (label = 'y', hidden = ARRAY[], standardize = %s) AS SELECT %s AS x, id %% 2 AS y FROM ids"
                        .formatted(standardize, fitted));
        sql.run("TRAIN MODEL outdated FOR 1 ITERATION");
        Map<String, Object> found =
                row(sql, "SELECT * FROM TABLE(drift('outdated', TABLE(SELECT %s AS x FROM ids), 1))".formatted(later));
        assertThat(found.get("drifted")).isEqualTo(drifted);
        assertThat(found.get("drift") == null).isEqualTo(drifted == null);
    }

    /** Each of 20,000 keys has three rows, unless every row has its own. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        n % 20000        | n % 20000 + 20000                     | true
        n % 20000        | n % 20000 + IF(n % 5 = 0, 20000, 0)   | true
        ARRAY[n % 20000] | ARRAY[n % 20000 + 20000]              | true
        n % 20000        | n * 7 % 20000                         | false
        n                | n + 60000                             | false
        n                | n                                     | false""")
    void driftSeesKeysThatAreNew(String fitted, String later, boolean drifted) {
        String rows = "SELECT %s AS x, n %% 2 AS y FROM TABLE(sequence(1, 60000)) t(n)";
        sql.run("CREATE OR REPLACE MODEL outdated WITH (label = 'y', hidden = ARRAY[], embed = ARRAY['x']) AS "
                + rows.formatted(fitted));
        sql.run("TRAIN MODEL outdated FOR 1 ITERATION");
        assertThat(sql.value(
                        "SELECT drifted FROM TABLE(drift('outdated', TABLE(%s), 1))".formatted(rows.formatted(later))))
                .isEqualTo(drifted);
    }

    @Test
    void anEmptyArrayAmongVectorsCountsAsNull() {
        String create =
                "CREATE OR REPLACE MODEL outdated WITH (label = 'y', hidden = ARRAY[4]) AS SELECT IF(id = 7, %s, ARRAY[sin(id), cos(id)]) AS x, id %% 2 AS y FROM ids";
        Object withNull = sql.rows(create.formatted("NULL")).getFirst();
        assertThat(sql.rows(create.formatted("ARRAY[]")).getFirst()).isEqualTo(withNull);
        sql.run("TRAIN MODEL outdated FOR 1 EPOCH WITH (publish = false)");
        String input = "'outdated', TABLE(SELECT * FROM (VALUES CAST(ARRAY[] AS array(double)), NULL) t(x)), 9";
        assertThat(sql.longValue("SELECT count(DISTINCT prediction) FROM TABLE(predict(%s))".formatted(input)))
                .isOne();
        assertThat(sql.longValue("SELECT row_count FROM TABLE(drift(%s))".formatted(input)))
                .isEqualTo(2);
    }

    @Test
    void anArrayWithoutAKnownElementIsUnknown() {
        train("ARRAY[sin(id), cos(id)] AS x, sin(id) > 0 AS y");
        assertThat(sql.doubleValue("""
                SELECT unknown_shares['x'] FROM TABLE(evaluate('outdated', TABLE(
                    SELECT IF(id % 4 > 0, ARRAY[IF(id % 4 = 1, sin(id)), IF(id % 4 = 2, 1e9)]) AS x, true AS y FROM ids)))""")).isEqualTo(0.75);
    }

    @Test
    void aClaimForARowOfAnUnknownClassIsWrong() {
        train("CAST(id % 3 AS varchar) AS x, CAST(id % 3 AS varchar) AS y");
        String arguments =
                "('outdated', TABLE(SELECT CAST(id % 3 AS varchar) AS x, IF(id > 700, CAST(id % 3 AS varchar), 'new') AS y FROM ids))";
        assertThat(sql.doubleValue(
                        "SELECT precision FROM TABLE(thresholds%s) WHERE threshold = 0.5".formatted(arguments)))
                .isCloseTo(2 / 3.0, within(1e-9));
        assertThat(sql.doubleValue("SELECT calibration_error FROM TABLE(evaluate%s)".formatted(arguments)))
                .isGreaterThan(0.2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "date_add('day', %s, DATE '2026-03-02')",
                "ARRAY[sin(id), %s]",
                "IF(id % 11 > 0, %s)",
                "MAP(ARRAY['day'], ARRAY[1 + %s])"
            })
    void aRefitLetsAColumnBeLearnedThatWasConstant(String column) {
        train(column.replace("%s", "0") + " AS x, id % 7 > 4 AS y");
        load(column.replace("%s", "id % 7") + " AS x, id % 7 > 4 AS y");
        assertThat(row(sql, "ALTER MODEL outdated REFIT")).containsEntry("published", true);
        sql.run("TRAIN MODEL outdated FOR 200 ITERATIONS");
        assertThat(sql.doubleValue(
                        "SELECT accuracy FROM TABLE(evaluate('outdated', TABLE(SELECT %s AS x, id %% 7 > 4 AS y FROM ids)))"
                                .formatted(column.replace("%s", "id % 7"))))
                .isGreaterThan(0.95);
    }

    @Test
    void aRefitWarnsOfNumbersBeyondTheBoundsThatStay() {
        train("sin(id) AS x, id % 2 = 0 AS y");
        load("50 * sin(id) AS x, id % 2 = 0 AS y");
        sql.run("ALTER MODEL outdated REFIT");
        assertThat(sql.value("SELECT warning FROM outdated.input_columns WHERE column_name = 'x'"))
                .asString()
                .contains("beyond the bounds of its first fit");
    }

    /** Each time that a key is fed, its vector of one number grows by 1. Keys below 10,000 have one row, and the next 1,000 have eight. */
    @Test
    void keysAreRareInASourceOfManySegmentsToo() {
        sql.run("""
        CREATE OR REPLACE MODEL outdated WITH (label = 'y', embed = ARRAY['customer'], optimizer = 'sgd', learning_rate = 1, batch_size = 20000, max_bins = 0)
        AS SELECT id AS x, id % 2 = 0 AS y, CASE WHEN id < 10000 THEN id WHEN id < 18000 THEN 10000 + id % 1000 ELSE -1 END AS customer
        FROM TABLE(sequence(0, 2199999)) t(id)
        USING RECURSIVE fed[0] AS (zero_blocks(key_space, 1)), cost[i:1...] AS (-total(matmul(keys[i][1], fed[i-1]))) MINIMIZE cost[i] OVER fed""");
        sql.run("TRAIN MODEL outdated TO VERSION 110");
        sql.run("TRAIN MODEL outdated TO VERSION 220");
        String fed = "SELECT sum(norm(block)) FROM outdated.fed FOR VERSION AS OF %d WHERE key_id %s";
        Map.of("BETWEEN 0 AND 9999", 0.015, ">= 10000", 0.5)
                .forEach((keys, share) -> assertThat(
                                sql.doubleValue(fed.formatted(220, keys)) / sql.doubleValue(fed.formatted(110, keys))
                                        - 1)
                        .isCloseTo(share, within(0.04)));
    }

    private static void load(String columns) {
        sql.execute("CREATE OR REPLACE TABLE readings AS SELECT %s FROM ids".formatted(columns));
    }

    private static void train(String columns) {
        load(columns);
        sql.run(
                "CREATE OR REPLACE MODEL outdated WITH (label = 'y', hidden = ARRAY[], learning_rate = 0.1, optimizer = 'adam', batch_size = 100) AS TABLE readings");
        sql.run("TRAIN MODEL outdated TO VERSION 50");
    }
}
