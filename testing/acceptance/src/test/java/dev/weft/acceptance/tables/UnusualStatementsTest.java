package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement gets its answer, or an error that says what is wrong with it. */
final class UnusualStatementsTest {
    @Test
    void aViewOfDistinctRowsOutlastsANewColumn() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("distinct_star")) {
            sql.execute("CREATE TABLE t AS SELECT * FROM (VALUES 1, 1, 2) t(x)");
            sql.execute("CREATE VIEW v AS SELECT DISTINCT * FROM t");
            sql.execute("ALTER TABLE t ADD COLUMN y integer");

            assertThat(sql.longValue("SELECT count(*) FROM v")).isEqualTo(2);
        }
    }

    @Test
    void aModelFindsAColumnWhoseNameGrowsWhenItIsLowered() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("dotted_names")) {
            sql.execute("CREATE TABLE t AS SELECT n AS \"İl\", n > 99 AS y FROM UNNEST(sequence(1, 300)) t(n)");
            sql.run("CREATE MODEL dotted WITH (label = 'y') AS SELECT \"İl\", y FROM t");

            assertThat(sql.column("SELECT DISTINCT column_name FROM dotted.inputs"))
                    .hasSize(1);
        }
    }

    /** To the engine, a lowered İ is no i. So the second model has two columns, and the third finds its own as Turkish spells them. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        `` | label = 'İş', id = 'İd', embed = ARRAY['İl'] | n AS "İd", n % 7 AS "İl", sin(n) AS x, n % 7 > 3 AS "İş" | 1 AS "İl", 0 AS x | true
        `` | label = 'y', embed = ARRAY['İl'] | n % 7 AS "İl", sin(n) AS il, n % 7 > 3 AS y | 1 AS "İl", 0 AS il | true
        `` | label = 'İŞ' | n % 7 AS il, CAST(n % 2 AS varchar) AS k, n % 7 > 3 AS "iş" | 1 AS "İL", '0' AS k | false
        TRANSFORM (-n AS "İl", y) | label = 'y' | n, n > 99 AS y | 1 AS n | false""")
    void soDoAllItsOptionsAndStatements(
            String transform, String options, String columns, String input, boolean embeds) {
        try (Sql sql = LocalCluster.shared().connect()) {
            sql.run(
                    "CREATE OR REPLACE MODEL dotted_too %s WITH (%s, batch_size = 50) AS SELECT %s FROM UNNEST(sequence(1, 300)) t(n)"
                            .formatted(transform, options, columns));
            sql.run("TRAIN MODEL dotted_too TO VERSION 20");
            String predict =
                    "SELECT probabilities FROM TABLE(predict('dotted_too', TABLE(SELECT %s)))".formatted(input);
            Object before = sql.value(predict);

            assertThat(sql.rows("ALTER MODEL dotted_too REFIT").getFirst()).endsWith(true, List.of());
            assertThat(sql.value(predict)).isEqualTo(before);
            if (embeds) {
                assertThat(
                                sql.rows(
                                        "SELECT embedding FROM TABLE(embeddings('dotted_too', 'İl', TABLE(SELECT 1 AS \"İl\")))"))
                        .hasSize(1);
            }
            sql.execute("DROP MODEL dotted_too");
        }
    }

    @Test
    void numbersFarApartHaveAFiniteDeviation() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("far_apart")) {
            assertThat(sql.doubleValue("SELECT stddev_pop(x) FROM (VALUES 1e200, -1e200) t(x)"))
                    .isBetween(0.999e200, 1.001e200);
        }
    }

    @Test
    void aViewIsStaleOnceItsSubqueryHasLostAColumn() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("lost_inner_column")) {
            sql.execute("CREATE TABLE shops AS SELECT * FROM (VALUES 1, 2) t(id)");
            sql.execute("CREATE TABLE permits AS SELECT 1 AS id");
            sql.execute(
                    "CREATE VIEW permitted AS SELECT id FROM shops WHERE EXISTS (SELECT 1 FROM permits WHERE id = shops.id)");
            sql.execute("ALTER TABLE permits RENAME COLUMN id TO shop");

            assertThat(catchThrowable(() -> sql.rows("TABLE permitted")))
                    .as("the view that lost a column")
                    .hasMessageContaining("stale");
        }
    }

    @Test
    void aKeyOfJsonIsConvertedAfterATablesName() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("long_json_path")) {
            assertThat(sql.longValue("SELECT t.j.a.bigint() FROM (VALUES JSON '{\"a\": 9}') t(j)"))
                    .isEqualTo(9);
        }
    }

    @Test
    void aWindowIsOrderedByAMethodOfAColumn() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("method_in_window")) {
            String rows =
                    "(VALUES ('zz', JSON '{\"k\": 1}'), ('a', JSON '{\"k\": 2}'), ('bbb', JSON '{\"k\": 2}')) t(s, j)";
            assertThat(sql.column("SELECT rank() OVER (ORDER BY s.length()) FROM %s ORDER BY s".formatted(rows)))
                    .containsExactly(1L, 3L, 2L);
            assertThat(sql.column("SELECT count(*) OVER w FROM %s WINDOW w AS (PARTITION BY j.k.bigint()) ORDER BY s"
                            .formatted(rows)))
                    .containsExactly(2L, 2L, 1L);
        }
    }

    @Test
    void aCorrelatedSubqueryDrawsForEachOuterRow() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("correlated_draws")) {
            assertThat(sql.longValue("""
                    SELECT count(DISTINCT (SELECT max(random()) FROM (VALUES 0, 1) s(k) WHERE s.k = o.k))
                    FROM (SELECT i % 2 AS k FROM UNNEST(sequence(1, 200)) t(i)) o""")).as("different draws").isEqualTo(200);
        }
    }

    @Test
    void aMethodOfAnUngroupedColumnIsRefusedAsSuch() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("ungrouped_method")) {
            assertThatThrownBy(() -> sql.run("SELECT s.length(), count(*) FROM (VALUES ('a', 1)) t(s, g) GROUP BY g"))
                    .hasMessageContaining("must be an aggregate expression");
        }
    }
}
