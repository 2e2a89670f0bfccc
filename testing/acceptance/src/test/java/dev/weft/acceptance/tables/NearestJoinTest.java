package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares {@code NEAREST} with a ranking of all pairs, on random tables. {@code -Dnearest.seeds=50} tries more of them. */
final class NearestJoinTest {
    private static final String SEARCH = "$in_range";

    /** The moments of a candidate and of a left row. */
    private static final List<List<String>> MOMENTS = List.of(
            List.of("r.n", "l.n"),
            List.of("r.x", "l.x"),
            List.of("r.n", "l.x"),
            List.of("r.x", "l.n"),
            List.of("CAST(r.x AS real)", "l.x"),
            List.of("r.n * 0.5", "l.n"),
            List.of("nullif(abs(r.n), 3)", "l.n + 1"),
            List.of("r.word", "l.word"),
            List.of("r.at", "l.at"),
            List.of("CAST(r.at AS date)", "l.at"),
            List.of("r.at", "CAST(l.at AS timestamp(9))"),
            List.of("with_timezone(r.at, 'Europe/Berlin')", "with_timezone(l.at, 'UTC')"),
            List.of("r.at", "with_timezone(l.at, 'UTC')"));

    private static final List<String> KEYS = List.of(
            "true",
            "r.k = l.k",
            "r.k = l.k",
            "r.k = l.k AND r.word = l.word",
            "r.k + 1 = l.id % 4",
            "r.k = l.k AND l.k = 0",
            "r.k = l.k AND r.k = l.id % 2",
            "with_timezone(r.at, 'UTC') = with_timezone(l.at, 'Europe/Berlin')",
            "r.x = l.x",
            "r.k IS NOT DISTINCT FROM l.k");

    private static final List<String> CONDITIONS = List.of(
            "true",
            "true",
            "r.id % 3 > 0",
            "l.id % 3 > 0",
            "{moment} >= {value}",
            "{moment} < {value}",
            "r.n > l.n - 3",
            "r.n BETWEEN l.n - 4 AND l.n + 2",
            "r.word <> l.word");

    private static final List<String> FILTERS = List.of("true", "true", "k = 1", "moment IS NULL", "moment > own");

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("nearest.seeds", 1));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void givesTheBestOfAllPairs(long seed) {
        var random = new Random(seed);
        try (Sql sql = LocalCluster.shared().connectToNewSchema("nearest_" + seed)) {
            createTables(sql, random);
            int searches = 0;
            for (int count = 0; count < 2 * MOMENTS.size(); count++) {
                List<String> moments = MOMENTS.get(count % MOMENTS.size());
                String moment = moments.getFirst();
                String operator = any(random, List.of("<", "<=", ">", ">="));
                String match = String.join(" ", moment, operator, moments.getLast());
                String where = any(random, KEYS) + " AND "
                        + any(random, CONDITIONS).replace("{moment}", moment).replace("{value}", moments.getLast());
                String kind = any(random, List.of("LEFT", "INNER"));
                String columns =
                        "l.id, l.k, %s moment, %s own, r.id found, r.load".formatted(moment, moments.getLast());
                // Any of the tied candidates will do, but the load must be that candidate's.
                String outer = "SELECT id, moment, load[found][1].id = found FROM (%%s) WHERE %s ORDER BY id"
                        .formatted(any(random, FILTERS));
                String nearest = outer.formatted("SELECT %s FROM l %s JOIN NEAREST (FROM r WHERE %s MATCH %s) ON true"
                        .formatted(columns, kind, where, match));
                String pairs = outer.formatted(
                        """
                        SELECT * FROM (SELECT %s, row_number() OVER (PARTITION BY l.id ORDER BY %s %s) place
                        FROM l %s JOIN r ON %s AND %s) WHERE place = 1""".formatted(columns, moment, operator.startsWith("<") ? "DESC" : "ASC", kind, where, match));
                sql.execute("SET SESSION join_distribution_type = '%s'"
                        .formatted(any(random, List.of("AUTOMATIC", "PARTITIONED", "BROADCAST"))));

                assertThat(answer(sql, nearest)).as(nearest).isEqualTo(answer(sql, pairs));
                searches += plan(sql, nearest).contains(SEARCH) ? 1 : 0;
            }
            assertThat(searches).isPositive();
        }
    }

    /** All pairs would be 45 billion. */
    @Test
    void searchesALongHistory() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("nearest_history")) {
            sql.execute("CREATE TABLE history AS SELECT 1 k, n FROM TABLE(sequence(1, 300000)) t(n)");
            for (String where : List.of("r.k = l.k", "r.n > l.n - 200000")) {
                String query = """
                        SELECT sum(l.n - r.n) FROM history l CROSS JOIN NEAREST (FROM history r WHERE %s MATCH r.n < l.n)
                        """.formatted(where);

                assertThat(plan(sql, query)).contains(SEARCH).doesNotContain("TopNRanking");
                assertThat(sql.longValue(query)).isEqualTo(299_999);
            }
            String join =
                    "SELECT r.n FROM (SELECT * FROM history WHERE %s) l, NEAREST (FROM history r WHERE r.k = l.k MATCH r.n < l.n)";
            assertThat(plan(sql, join.formatted("n % 2 = 0"))).contains(SEARCH);
            assertThat(plan(sql, join.formatted("n BETWEEN 5 AND 9"))).doesNotContain(SEARCH);
        }
    }

    @Test
    void pairsFewRowsWithAHistoryThatFitsOnNoNode() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("nearest_memory")) {
            sql.execute("CREATE TABLE history AS SELECT 1 k, n FROM TABLE(sequence(1, 2000000)) t(n)");
            sql.execute("CREATE TABLE few AS SELECT 1 k, n * 1000 n FROM TABLE(sequence(1, 40)) t(n)");
            sql.execute("SET SESSION query_max_memory_per_node = '32MB'");
            String join = "SELECT sum(l.n - r.n) FROM %s l, NEAREST (FROM history r WHERE %s MATCH r.n > l.n)";

            for (String where : List.of("true", "r.k = l.k", "abs(r.k) = l.k")) {
                assertThat(sql.longValue(join.formatted("few", where)))
                        .as(where)
                        .isEqualTo(-40);
            }
            assertThat(sql.longValue(join.formatted("(SELECT * FROM few WHERE n % 2000 = 0)", "true")))
                    .isEqualTo(-20);
        }
    }

    @Test
    void pairsTheFewRowsThatAComputedConditionLeavesWithABusyKey() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("nearest_busy_key")) {
            String join = withABusyKey(sql);

            for (String few : List.of(
                    "WHERE n % 2000 = 1",
                    "WHERE n < 16 AND reverse(word) <> ''", "WHERE reverse(word) <> '' LIMIT 15")) {
                assertThat(sql.longValue(join.formatted(few))).as(few).isEqualTo(15);
            }
            assertThat((String) sql.value("EXPLAIN " + join.formatted("WHERE n % 2 = 1")))
                    .as("many rows are still searched for")
                    .contains("Window");
        }
    }

    @Test
    @KnownBug(value = "nearest-of-uncounted-rows-fails-for-a-busy-key", failsWith = "memory limit")
    void pairsFewRowsThatNoEstimateFindsWithABusyKey() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("nearest_uncounted")) {
            assertThat(sql.longValue(withABusyKey(sql).formatted("WHERE reverse(word) = '1'")))
                    .isEqualTo(1);
        }
    }

    /** Returns a join with a place for the end of its left side. */
    private static String withABusyKey(Sql sql) {
        sql.execute(
                "CREATE TABLE history AS SELECT IF(n % 20 = 0, n / 20 % 5000, 0) k, n FROM TABLE(sequence(1, 2000000)) t(n)");
        sql.execute("CREATE TABLE asked AS SELECT 0 k, n, CAST(n AS varchar) word FROM TABLE(sequence(1, 30000)) t(n)");
        sql.execute("SET SESSION query_max_memory_per_node = '32MB'");
        return "SELECT count(r.n) FROM (SELECT * FROM asked %s) l, NEAREST (FROM history r WHERE r.k = l.k MATCH r.n <= l.n)";
    }

    /** The second source has a condition that is always true, and with which all pairs are ranked. */
    @Test
    void aSourceTakesTheSameTiedRowsAsARankingDoes() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("nearest_source")) {
            createTables(sql, new Random(0));
            List<Object> fingerprints = List.of("true", "r.n + l.id > -100").stream()
                    .map(condition -> {
                        sql.execute("""
                                CREATE OR REPLACE MODEL m WITH (label = 'y', task = 'regression', hidden = ARRAY[4], batch_size = 64) AS
                                SELECT CAST(l.id AS double) y, sign(atan2(r.x, -1)) side, r.word, CAST(r.id AS double) weight
                                FROM l LEFT JOIN NEAREST (FROM r WHERE r.k = l.k AND %s MATCH r.n <= l.n) ON true""".formatted(condition));
                        sql.execute("TRAIN MODEL m FOR 5 ITERATIONS");
                        return sql.value("SELECT max_by(fingerprint, version) FROM m.versions");
                    })
                    .toList();

            assertThat(fingerprints.getFirst()).isNotNull().isEqualTo(fingerprints.getLast());
        }
    }

    private static void createTables(Sql sql, Random random) {
        for (String table : List.of("l", "r")) {
            String rows = IntStream.range(0, 200)
                    .mapToObj(id -> "(%d, %s, %s, %s, %s, %s)"
                            .formatted(
                                    id,
                                    any(random, List.of("0", "0", "0", "0", "1", "1", "2", "NULL", String.valueOf(id))),
                                    orNull(random, random.nextInt(-15, 15)),
                                    random.nextInt(3) == 0
                                            ? any(random, List.of("nan()", "infinity()", "-infinity()", "0e0", "-0e0"))
                                            : orNull(random, random.nextInt(-30, 30) / 2.0 + "e0"),
                                    orNull(random, any(random, List.of("''", "'a'", "'ab'", "'b'", "'é'"))),
                                    orNull(random, random.nextInt(100))))
                    .collect(Collectors.joining(", "));
            sql.execute("""
                    CREATE TABLE %s AS SELECT id, k, n, x, word, date_add('hour', hours, TIMESTAMP '2026-03-27 00:30:00.000') at,
                        map(ARRAY[id], ARRAY[ARRAY[CAST(ROW(id) AS ROW(id integer))]]) load
                    FROM (VALUES %s) t(id, k, n, x, word, hours)""".formatted(table, rows));
        }
    }

    /** The two zeros tie. */
    private static String answer(Sql sql, String query) {
        return sql.rows(query).toString().replace("-0.0,", "0.0,");
    }

    private static String plan(Sql sql, String query) {
        return (String) sql.value("EXPLAIN " + query);
    }

    private static Object orNull(Random random, Object value) {
        return random.nextInt(10) == 0 ? "NULL" : value;
    }

    private static String any(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
