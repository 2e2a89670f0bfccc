package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A source is repeatable even where it tells apart values that SQL holds equal, such as 0 and -0. */
final class EqualValuesTest {
    /** Each takes a table t(x), and yields one column. These need only equality. */
    private static final List<String> GROUPINGS = List.of(
            "SELECT x FROM t GROUP BY x HAVING count(*) > 1",
            "SELECT x FROM t GROUP BY ROLLUP (x)",
            "SELECT x FROM t UNION SELECT x FROM t",
            "SELECT x FROM t INTERSECT SELECT x FROM t",
            "SELECT x FROM t EXCEPT SELECT x FROM t WHERE k = 2");

    private static final List<String> ORDERINGS = List.of(
            "SELECT x FROM t EXCEPT ALL SELECT x FROM (SELECT DISTINCT x FROM t)",
            "SELECT x FROM t INTERSECT ALL SELECT DISTINCT x FROM t",
            "SELECT x FROM (SELECT x, row_number() OVER (PARTITION BY x) AS n FROM t) WHERE n = 1",
            "SELECT min(x) FROM t GROUP BY k UNION ALL SELECT max(DISTINCT x) FROM t WHERE k < 2",
            "SELECT max(x, 3)[3] FROM t UNION ALL SELECT min(x, 1)[1] FROM t",
            "SELECT min(x) OVER (ORDER BY k) FROM t",
            "SELECT x FROM t ORDER BY x LIMIT 1",
            "SELECT x FROM t ORDER BY k OFFSET 1",
            "SELECT first_value(x) OVER (ORDER BY k) FROM t",
            "SELECT array_agg(x ORDER BY k)[1] FROM t",
            "SELECT a[1] FROM (SELECT array_agg(DISTINCT x ORDER BY x) a, count(DISTINCT k) n FROM t) WHERE n > 0",
            "SELECT array_agg(DISTINCT x ORDER BY x) OVER ()[1] FROM t",
            "SELECT x FROM (SELECT map_agg(x, k ORDER BY k) m FROM t) CROSS JOIN UNNEST(m) u(x, n) WHERE n = 1",
            "SELECT x FROM (SELECT histogram(x) h FROM t) CROSS JOIN UNNEST(h) u(x, n) WHERE n = 2",
            "SELECT (SELECT max(x) FROM t WHERE t.k = o.k) FROM t o");

    private static Sql ordinary;
    private static Sql repeatable;

    /** Rows with the same k have equal values, which {@code other} makes differ, and {@code shown} tells apart. */
    private record Kind(String value, String shown, boolean orderable) {}

    @BeforeAll
    static void connect() {
        ordinary = LocalCluster.shared().connectToNewSchema("equal_values");
        repeatable = LocalCluster.shared().connect(0);
        repeatable.execute("USE weft.equal_values");
        repeatable.execute("SET SESSION repeatable_results = true");
    }

    @AfterAll
    static void disconnect() {
        ordinary.close();
        repeatable.close();
    }

    static Stream<Kind> kinds() {
        return Stream.of(
                new Kind("if(other AND k = 1, -0e0, k - 1)", "CAST(v AS varchar)", true),
                new Kind(
                        "from_ieee754_32(if(k = 2, x'3f800000', if(other, x'7fc00001', x'7fc00000')))",
                        "to_hex(to_ieee754_32(v))",
                        true),
                new Kind("from_unixtime(k, if(other, 'Asia/Tokyo', 'UTC'))", "CAST(v AS varchar)", true),
                new Kind(
                        "ROW(1, ARRAY[CAST(from_unixtime(k, if(other, '+02:00', 'UTC')) AS timestamp(9) with time zone)])",
                        "CAST(v[2][1] AS varchar)",
                        true),
                new Kind(
                        "if(other, MAP(ARRAY[k, 9], ARRAY[1, 1]), MAP(ARRAY[9, k], ARRAY[1, 1]))",
                        "map_keys(v)[1]",
                        false));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void theOrderOfRowsDoesNotDecideWhichOfTwoEqualValuesIsKept(Kind kind) {
        List<String> queries = kind.orderable()
                ? Stream.concat(GROUPINGS.stream(), ORDERINGS.stream()).toList()
                : GROUPINGS;
        SoftAssertions.assertSoftly(softly -> queries.forEach(query -> {
            softly.assertThat(run(repeatable, kind, query, "(1, false), (1, true), (2, false), (2, true)"))
                    .as(query)
                    .isEqualTo(run(repeatable, kind, query, "(2, true), (2, false), (1, true), (1, false)"));
            String alike = "(1, true), (1, true), (2, true)";
            softly.assertThat(run(repeatable, kind, query, alike))
                    .as("with nothing to choose, " + query)
                    .isEqualTo(run(ordinary, kind, query, alike));
        }));
    }

    @Test
    void theOrderOfJoinsDoesNotDecideWhichSideOfAnEqualityIsSeen() {
        ordinary.execute("CREATE TABLE few AS SELECT n, -0e0 * n AS x FROM TABLE(sequence(1, 2)) s(n)");
        ordinary.execute("CREATE TABLE many AS SELECT n, if(n = 1, 0e0, n) AS x FROM TABLE(sequence(1, 9000)) s(n)");
        for (String query : List.of(
                "SELECT CAST(x AS varchar) FROM few JOIN many USING (x)",
                "SELECT CAST(few.x AS varchar) || CAST(many.x AS varchar) FROM few, many WHERE few.x = many.x",
                "SELECT CAST(x AS varchar) FROM few WHERE x IN (SELECT x FROM many)")) {
            repeatable.execute("SET SESSION join_reordering_strategy = 'NONE'");
            List<Object> asWritten = repeatable.column(query);
            repeatable.execute("RESET SESSION join_reordering_strategy");
            assertThat(repeatable.column(query)).as(query).hasSize(2).isEqualTo(asWritten);
        }
    }

    @Test
    void modelsOfRoundedKeysGetTheSameBitsFromRowsInAnotherOrder() {
        List<Object> fingerprints = Stream.of("n", "20001 - n")
                .map(order -> {
                    String name = order.equals("n") ? "rising" : "falling";
                    ordinary.execute("""
                            CREATE TABLE %s_rows AS SELECT n %% 500 AS g, sin(n) AS z, n %% 7 AS y
                            FROM (SELECT %s AS n FROM TABLE(sequence(1, 20000)) s(n))
                            """.formatted(name, order));
                    ordinary.execute("""
                            CREATE MODEL %s WITH (label = 'y', task = 'regression', hidden = ARRAY[4], seed = 1) AS
                            SELECT CAST(z AS VARCHAR) z, n, y
                            FROM (SELECT round(z) z, count(*) n, max(y) y FROM %1$s_rows GROUP BY g, 1)
                            """.formatted(name));
                    ordinary.execute("TRAIN MODEL %s FOR 3 ITERATIONS".formatted(name));
                    return ordinary.value("SELECT fingerprint FROM %s.versions WHERE version = 3".formatted(name));
                })
                .toList();
        assertThat(fingerprints.getLast()).isEqualTo(fingerprints.getFirst());
    }

    private static List<Object> run(Sql sql, Kind kind, String query, String rows) {
        return sql.column("""
                WITH t AS (SELECT k, %s AS x FROM (VALUES %s) given(k, other))
                SELECT %s FROM (%s) result(v) ORDER BY 1
                """.formatted(kind.value(), rows, kind.shown(), query));
    }
}
