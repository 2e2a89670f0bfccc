package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TextLaneTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, b FROM t WHERE k IN (1, 2) ORDER BY a, b",
                "SELECT layer, max(version) FROM m.weights GROUP BY layer, 2",
                "SELECT * FROM (SELECT a, b FROM system.jobs) WHERE a IS DISTINCT FROM 'join, from'",
                "INSERT INTO t (a, b) VALUES (1, 2), (3, 4)",
                "/* load */ insert INTO t SELECT n, 2 * n FROM UNNEST(sequence(1, 200)) AS u(n)",
                "INSERT INTO t SELECT * FROM TABLE(sequence(start => 1, stop => 200))",
                "CALL system.runtime.kill_query('id', 'why')"
            })
    void oneTableIsALookup(String text) {
        assertThat(TextLane.of(text)).isEqualTo(Lane.LOOKUP);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM a join b USING (k)",
                "SELECT * FROM a, b",
                "INSERT INTO t SELECT * FROM TABLE(predict('m', TABLE(a)))",
                "SELECT * FROM UNNEST(sequence(1, 200))",
                "INSERT INTO t SELECT * FROM a, UNNEST(a.list)",
                "INSERT INTO t SELECT * FROM UNNEST(ARRAY[1]) u(k) JOIN a USING (k)",
                "SELECT * FROM a WHERE k IN (SELECT k FROM b)",
                "SELECT * FROM TABLE (predict('m', TABLE(t)))"
            })
    void severalTablesOrAFunctionAreNot(String text) {
        assertThat(TextLane.of(text)).isEqualTo(Lane.LIGHT);
    }
}
