package dev.weft.acceptance.tables;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The aggregates that keep the n least or greatest values return what sorting all the rows would. */
final class ExtremeValuesTest {
    /** Each takes an aggregate, and the sorted array whose start must agree with it. */
    private static final List<String> FORMS = List.of(
            "SELECT %1$s, slice(%2$s, 1, 3) FROM t",
            "SELECT %1$s, slice(%2$s, 1, 3) FROM t GROUP BY k %% 37", """
            SELECT %1$s OVER w, slice(%2$s OVER w, 1, 3) FROM t
            WINDOW w AS (PARTITION BY k %% 37 ORDER BY n)""", """
            SELECT %1$s OVER w, slice(%2$s OVER w, 1, 3) FROM t
            WINDOW w AS (ORDER BY n ROWS 9 PRECEDING)""");

    private static Sql sql;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("extreme_values");
        sql.execute("CREATE TABLE keys AS SELECT n, n * 7919 % 2003 AS k FROM TABLE(sequence(1, 2000)) s(n)");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if(k % 3 > 0, k)",
                "if(k % 3 > 0, rpad('x', k % 40 + 1, 'y'))",
                "sequence(k, k + k % 5)",
                "ROW(if(k % 3 > 0, k), if(k % 4 > 0, 'text'))",
                "MAP(sequence(k, k + k % 5), transform(sequence(k, k + k % 5), v -> if(v % 3 > 0, v)))"
            })
    void aValueShowsNothingOfTheOneThatItDisplaced(String value) {
        check(value, "min_by(x, k, 3)", "max_by(x, k, 3)", "k");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sequence(k, k + k % 5)",
                "ROW(k % 2, transform(sequence(k, k + k % 5), v -> rpad(CAST(v AS varchar), v % 30 + 4, 'y')))"
            })
    void neitherDoesAKey(String value) {
        check(value, "min(x, 3)", "max(x, 3)", "x");
        check(value, "min_by(x, x, 3)", "max_by(x, x, 3)", "x");
    }

    private static void check(String value, String least, String greatest, String key) {
        SoftAssertions.assertSoftly(softly -> FORMS.forEach(form -> {
            for (String query : List.of(
                    form.formatted(least, "array_agg(x ORDER BY %s)".formatted(key)),
                    form.formatted(greatest, "array_agg(x ORDER BY %s DESC)".formatted(key)))) {
                softly.assertThat(sql.value("""
                                WITH t AS (SELECT n, k, %s AS x FROM keys)
                                SELECT count_if(kept IS DISTINCT FROM sorted) FROM (%s) results(kept, sorted)
                                """.formatted(value, query)))
                        .as("wrong rows of %s, where x is %s", query, value)
                        .isEqualTo(0L);
            }
        }));
    }
}
