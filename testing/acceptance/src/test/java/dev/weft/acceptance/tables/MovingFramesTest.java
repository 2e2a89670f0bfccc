package dev.weft.acceptance.tables;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares window functions over seeded rows with the same functions over each frame's rows alone. */
final class MovingFramesTest {
    private static final long SEED = 20_270_110;
    private static final int ROWS = 520;

    private static final List<String> EXACT = List.of(
            "min(odd)",
            "max(odd)",
            "max(CAST(odd AS real))",
            "min(text)",
            "max(ARRAY[ahead, back])",
            "min(wide)",
            "max(sparse)",
            "max_by(text, odd)",
            "min_by(id, ROW(text, whole))",
            "sum(wide)",
            "avg(wide)",
            "avg(CAST(whole AS decimal(9, 2)))",
            "bool_and(whole > -990)",
            "every(sparse > 0)",
            "bool_or(whole > 990)",
            "bitwise_and_agg(sparse)",
            "bitwise_or_agg(sparse)",
            "bitwise_xor_agg(whole)",
            "to_hex(checksum(text))",
            "exact_sum(odd)",
            "exact_avg(far)",
            "exact_stddev(far)",
            "exact_corr(far, CAST(whole AS double))",
            "max_by(id, odd ORDER BY id DESC)",
            "exact_sum(DISTINCT odd)");

    /** These round in another order. */
    private static final List<String> ROUNDED = List.of(
            "stddev(far)",
            "stddev_pop(odd)",
            "stddev_samp(far * 1e200)",
            "variance(whole)",
            "var_samp(sparse)",
            "var_pop(0.1e0 + 0 * whole)",
            "corr(whole, back)",
            "covar_pop(whole, sparse)",
            "covar_samp(whole, back)",
            "regr_slope(whole, back)",
            "regr_intercept(whole, back)",
            "skewness(whole)",
            "kurtosis(whole)",
            "geometric_mean(far)");

    private static Sql sql;

    @BeforeAll
    static void createRows() {
        var random = new Random(SEED);
        sql = LocalCluster.shared().connectToNewSchema("moving_frames");
        sql.execute("CREATE TABLE drawn (id, part, moment, back, ahead, odd, far, whole, sparse, text, wide) AS VALUES "
                + IntStream.range(0, ROWS).mapToObj(id -> row(id, random)).collect(joining(", ")));
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    /** Each column has a long run of NULLs, and {@code odd} has stretches whose extremes are the two zeros. */
    private static String row(int id, Random random) {
        List<String> odd = switch (id / 60 % 4) {
            case 0 -> List.of("0e0", "-0e0", "-1e0", "NULL");
            case 1 -> List.of("0e0", "-0e0", "2.5e0", "nan()");
            case 2 -> List.of("1e300", "3e0", "-7e0", "1e-300");
            default -> List.of("4e0", "infinity()", "-infinity()", "5e0");
        };
        Stream<Object> values = Stream.of(
                odd.get(random.nextInt(odd.size())),
                "1e6 + %de-3".formatted(random.nextInt(1000)),
                random.nextInt(-1000, 1000),
                random.nextInt(30) == 0 ? random.nextInt(-9, 99) : "NULL",
                "VARCHAR '%s'".formatted("ab".repeat(random.nextInt(9)) + random.nextInt(9)),
                "DECIMAL '%d00000000000000.25'".formatted(random.nextLong()));
        boolean isGap = id >= 300 && id < 370;
        return "(%d, %d, %d, %d, %d, %s)"
                .formatted(
                        id,
                        id < 1 ? 0 : id < 440 ? 1 : 2,
                        id - id % (1 + id / 100 * 3),
                        random.nextInt(200),
                        random.nextInt(70),
                        values.map(value -> isGap ? "NULL" : value.toString()).collect(joining(", ")));
    }

    static List<String> frames() {
        return List.of(
                "ORDER BY id ROWS 40 PRECEDING",
                "ORDER BY id DESC ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
                "ORDER BY id ROWS BETWEEN back PRECEDING AND ahead PRECEDING",
                "ORDER BY moment RANGE BETWEEN back PRECEDING AND ahead FOLLOWING",
                "ORDER BY moment GROUPS BETWEEN 2 FOLLOWING AND 21 FOLLOWING");
    }

    @ParameterizedTest
    @MethodSource("frames")
    void anAggregateGivesWhatItsFrameAloneGives(String frame) {
        List<String> calls = Stream.concat(EXACT.stream(), ROUNDED.stream()).toList();
        List<List<Object>> given = sql.rows("""
                SELECT array_join(array_agg(id) OVER w, ' '), %s FROM drawn
                WINDOW w AS (PARTITION BY part %s) ORDER BY id""".formatted(overW(calls), frame));
        // An empty frame has one row of NULLs. A frame that is its whole partition is read once, from first to last.
        List<List<Object>> expected = sql.rows("""
                SELECT * FROM (
                    SELECT row_number() OVER (PARTITION BY owner ORDER BY place) AS place, owner, %s
                    FROM UNNEST(split('%s', ',')) WITH ORDINALITY frames(members, owner)
                    CROSS JOIN UNNEST(split(members, ' ')) WITH ORDINALITY ids(member, place)
                    LEFT JOIN drawn ON id = try_cast(member AS integer)
                    WINDOW w AS (PARTITION BY owner ORDER BY place ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING))
                WHERE place = 1 ORDER BY owner""".formatted(
                overW(calls),
                given.stream().map(row -> Objects.toString(row.getFirst(), "")).collect(joining(","))));

        assertThat(expected).hasSize(ROWS);
        for (int id = 0; id < ROWS; id++) {
            for (int call = 0; call < calls.size(); call++) {
                Object ours = given.get(id).get(call + 1);
                Object naive = expected.get(id).get(call + 2);
                String what = "%s of row %d".formatted(calls.get(call), id);
                if (given.get(id).getFirst() == null) {
                    assertThat(ours).as(what).isNull();
                } else if (call >= EXACT.size() && naive instanceof Double near && Double.isFinite(near) && near != 0) {
                    assertThat((Double) ours).as(what).isCloseTo(near, within(1e-8 * Math.abs(near) + 1e-12));
                } else {
                    assertThat(String.valueOf(ours)).as(what).isEqualTo(String.valueOf(naive));
                }
            }
        }
    }

    private static String overW(List<String> calls) {
        return calls.stream()
                .map(call -> call.startsWith("to_hex(") ? call.replace("))", ") OVER w)") : call + " OVER w")
                .collect(joining(", "));
    }

    @ParameterizedTest
    @MethodSource("frames")
    void ignoringNullsCountsOnlyTheValues(String frame) {
        for (String column : List.of("sparse", "text")) {
            String values = "filter(array_agg(%s) OVER (%%s), v -> v IS NOT NULL)".formatted(column);
            assertThat(sql.rows("""
                    SELECT first_value(%1$s) IGNORE NULLS OVER w, last_value(%1$s) IGNORE NULLS OVER w,
                        nth_value(%1$s, nullif(ahead %% 4, 0)) IGNORE NULLS OVER w,
                        lag(%1$s) IGNORE NULLS OVER o, lead(%1$s, back %% 5) IGNORE NULLS OVER o,
                        lag(%1$s, ahead + 1, %1$s) IGNORE NULLS OVER o, lead(%1$s, 9223372036854775807) IGNORE NULLS OVER o
                    FROM drawn WINDOW w AS (PARTITION BY part %2$s), o AS (PARTITION BY part ORDER BY id)
                    ORDER BY id""".formatted(column, frame.replace("moment", "id"))))
                    .isEqualTo(
                            sql.rows(
                                    """
                            SELECT element_at(framed, 1), element_at(framed, -1), element_at(framed, nullif(ahead %% 4, 0)),
                                element_at(earlier, -1), IF(back %% 5 = 0, %1$s, element_at(later, nullif(back %% 5, 0))),
                                coalesce(element_at(earlier, -ahead - 1), %1$s), NULL
                            FROM (SELECT *, %2$s AS framed, %3$s AS earlier, %4$s AS later FROM drawn) ORDER BY id""".formatted(
                                            column,
                                            values.formatted("PARTITION BY part " + frame.replace("moment", "id")),
                                            values.formatted(
                                                    "PARTITION BY part ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING"),
                                            values.formatted(
                                                    "PARTITION BY part ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING"))));
        }
    }

    @Test
    void badOffsetsAreRefused() {
        String query = "SELECT %s IGNORE NULLS OVER (ORDER BY id) FROM drawn";
        assertThatThrownBy(() -> sql.rows(query.formatted("nth_value(text, ahead)")))
                .hasMessageContaining("at least 1");
        assertThatThrownBy(() -> sql.rows(query.formatted("lag(text, ahead - 1)")))
                .hasMessageContaining("at least 0");
        assertThatThrownBy(() -> sql.rows(query.formatted("lead(text, nullif(ahead, 0))")))
                .hasMessageContaining("not be null");
    }

    /** Reading each frame anew would take hours. */
    @Test
    void longFramesAndLongRunsOfNullsEnd() {
        assertThat(sql.rows("""
                SELECT count_if(filled = 0), count_if(previous = 0), count(next), count_if(least = greatest(n - 300000, 0)),
                    count_if(abs(spread / (least(n, 300000) + 1e0) / (least(n, 300000) + 2e0) * 12 - 1) < 1e-9), count_if(tie = 999999)
                FROM (SELECT n, last_value(rare) IGNORE NULLS OVER o AS filled, lag(rare) IGNORE NULLS OVER o AS previous,
                        lead(rare) IGNORE NULLS OVER o AS next, min(n) OVER w AS least, variance(n) OVER w AS spread,
                        max_by(n, n % 2 ORDER BY n DESC) OVER (o ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS tie
                    FROM (SELECT n, IF(n = 0, n) AS rare FROM TABLE(sequence(0, 999999)) t(n))
                    WINDOW o AS (ORDER BY n), w AS (o ROWS 300000 PRECEDING))""")).containsExactly(List.of(1_000_000L, 999_999L, 0L, 1_000_000L, 999_999L, 1_000_000L));
    }

    @Test
    void theStatesOfLongFramesCountAsTheMemoryOfTheirQuery() {
        try (Sql small = LocalCluster.shared().connectToNewSchema("frame_memory")) {
            small.execute("SET SESSION query_max_memory_per_node = '40MB'");
            String query = """
                    SELECT count(x) FROM (SELECT exact_variance(n) OVER (ORDER BY n ROWS BETWEEN CURRENT ROW AND %d FOLLOWING) AS x
                        FROM TABLE(sequence(1, 500000)) t(n) LIMIT 10)""";
            assertThat(small.longValue(query.formatted(100))).isEqualTo(10);
            assertThatThrownBy(() -> small.rows(query.formatted(500_000))).hasMessageContaining("memory");
            assertThatThrownBy(() -> small.rows("""
                    SELECT count(x) FROM (SELECT exact_sum(n * 1e0) OVER (ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS x
                        FROM TABLE(sequence(1, 530000)) t(n) LIMIT 10)""")).hasMessageContaining("memory");
        }
    }
}
