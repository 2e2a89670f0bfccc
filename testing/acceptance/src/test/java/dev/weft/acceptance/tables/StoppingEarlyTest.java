package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that stops early answers as one that reads every row. */
final class StoppingEarlyTest {
    /** Nothing stops early under a condition that is not deterministic. */
    private static final String BY_READING = " AND random() < 2";

    private static final int GROUP_ROWS = 1 << 17;
    private static final int QUERIES = Integer.getInteger("weft.queries", 25);
    private static final List<String> KEYS =
            List.of("id", "tied", "holes", "x", "text", "second", "zoned", "money", "later");
    private static final List<String> CONDITIONS = List.of(
            "true",
            "true",
            "id % 1000 = 7",
            "id < 200000",
            "tied = 3",
            "holes IS NULL",
            "x > 0",
            "text LIKE '%77'",
            "second >= TIMESTAMP '2026-01-03 00:00:00'",
            "id IN (5, 150000, 300001)");

    private static Sql sql;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("stopping_early");
    }

    @AfterAll
    static void close() {
        sql.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void randomQueriesOfARandomTable(long seed) {
        var random = new Random(seed + Long.getLong("weft.seed", 0));
        String table = "random" + seed;
        fill(table, random);

        for (int round = 0; round < QUERIES; round++) {
            String query = query(random);
            String rows = "%s WHERE %s".formatted(table, pick(CONDITIONS, random));

            assertThat(sql.rows(query.formatted(rows)))
                    .as(query.formatted(rows))
                    .isEqualTo(sql.rows(query.formatted(rows + BY_READING)));
        }
    }

    @Test
    void onlyTheRowGroupsThatDecideAreRead() {
        sql.execute("CREATE TABLE ordered (id bigint, second timestamp(0), zoned timestamp(3) with time zone)");
        for (int part = 0; part < 2; part++) {
            sql.execute("""
                    INSERT INTO ordered SELECT id, TIMESTAMP '2026-01-01 00:00:00' + id * INTERVAL '1' SECOND, from_unixtime(id)
                    FROM (SELECT %d + 1000 * a + b AS id FROM UNNEST(sequence(0, 499)) s(a), UNNEST(sequence(0, 999)) t(b))""".formatted(500_000 * part));
        }
        sql.execute("DELETE FROM ordered WHERE id % 1000 = 999");

        for (String query : List.of(
                "SELECT id FROM ordered ORDER BY id DESC OFFSET 1 LIMIT 1",
                "SELECT id FROM ordered ORDER BY second DESC OFFSET 1 LIMIT 1",
                "SELECT id FROM ordered WHERE id % 2 = 1 ORDER BY zoned DESC LIMIT 1",
                "SELECT max(id) - 1 FROM ordered")) {
            Footprint read = Footprint.of(sql, query);

            assertThat(read.answer()).as(query).isEqualTo(999_997L);
            assertThat(read.rowsRead()).as(query).isLessThanOrEqualTo(3 * GROUP_ROWS);
        }
        assertThat(Footprint.of(sql, "SELECT id FROM ordered LIMIT 1").splits()).isEqualTo(1);
    }

    @Test
    void deletedRowsAreNotAmongTheFirst() {
        createNumbers("thinned", 600);
        sql.execute("DELETE FROM thinned WHERE id BETWEEN 1 AND 139999 OR id BETWEEN 460001 AND 599998");

        assertThat(sql.rows("SELECT id FROM thinned ORDER BY id LIMIT 2"))
                .containsExactly(List.of(0L), List.of(140_000L));
        assertThat(sql.rows("SELECT id FROM thinned ORDER BY id DESC LIMIT 2"))
                .containsExactly(List.of(599_999L), List.of(460_000L));
        assertThat(sql.value("SELECT max(id) FROM thinned WHERE id < 599999")).isEqualTo(460_000L);
        assertThat(sql.value("SELECT count(*) FROM (SELECT id FROM thinned LIMIT 10)"))
                .isEqualTo(10L);
    }

    @Test
    void aCostlyConditionIsLeftToTheWorkers() {
        createNumbers("costly", 250);
        String plan = "EXPLAIN SELECT id FROM costly WHERE %s LIMIT 1";
        // This takes about a millisecond for each row, and holds for the same one.
        String costly = "levenshtein_distance(lpad(CAST(id AS varchar), 700, 'a'), lpad('100000', 700, 'a')) = 0";

        assertThat((String) sql.value(plan.formatted("id % 200000 = 100000"))).contains("up to its first rows");
        assertThat((String) sql.value(plan.formatted(costly))).doesNotContain("up to its first rows");

        // All costly rows are in one page, with the match at its end.
        String sines =
                "reduce(sequence(1, 9000), id * 1e0, (s, j) -> reduce(sequence(1, 9), s, (u, i) -> sin(u + i), u -> u), s -> s)";
        assertThat((String) sql.value(plan.formatted("IF(id < 8200, false, %s + id > 16300)".formatted(sines))))
                .doesNotContain("up to its first rows");
    }

    private static void createNumbers(String table, int thousands) {
        sql.execute("""
                CREATE TABLE %s AS SELECT 1000 * a + b AS id
                FROM UNNEST(sequence(0, %d)) s(a), UNNEST(sequence(0, 999)) t(b) ORDER BY 1""".formatted(table, thousands - 1));
    }

    /** Its parts overlap in some columns. Texts differ only beyond their bounds, one part has NaN, and the rows at both ends are deleted. */
    private static void fill(String table, Random random) {
        sql.execute("""
                CREATE TABLE %s (id bigint, tied integer, holes integer, x double, text varchar, second timestamp(0),
                    zoned timestamp(3) with time zone, money decimal(30, 2), part integer) WITH (partitioned_by = ARRAY['part'])""".formatted(table));
        int first = 0;
        for (int part = 0; part < 4; part++) {
            int thousands = part == 1 ? 200 : 10 + random.nextInt(100);
            if (part == 2) {
                sql.execute("ALTER TABLE %s ADD COLUMN later bigint".formatted(table));
                sql.execute("ALTER TABLE %s ALTER COLUMN holes SET DATA TYPE bigint".formatted(table));
            }
            sql.execute("""
                    INSERT INTO %s SELECT id, id / 40000, IF(id %% %d > 0, n), IF(id %% 50000 = %d, nan(), (n - 200000) / 10 * 1e0),
                        rpad(format('%%03d', id / 100000), %d, 'é') || CAST(n AS varchar),
                        TIMESTAMP '2026-01-01 00:00:00' + n * INTERVAL '1' SECOND,
                        from_unixtime(n / 2, IF(id %% 3 = 0, 'Asia/Tokyo', 'UTC')), -n * 0.25, %d %s
                    FROM (SELECT id, id + id * 7919 %% %d AS n FROM (
                        SELECT %d + 1000 * a + b AS id FROM UNNEST(sequence(0, %d)) s(a), UNNEST(sequence(0, 999)) t(b)))""".formatted(
                            table,
                            pick(List.of(1, 9, 1_000_000), random),
                            part == 2 ? 5 : -1,
                            pick(List.of(3, 30), random),
                            part,
                            part < 2 ? "" : ", -id",
                            pick(List.of(1, 500, 200_000), random),
                            first,
                            thousands - 1));
            first += 1000 * thousands;
        }
        sql.execute("DELETE FROM %s WHERE id %% 97 = 1 OR id < %d OR id > %d"
                .formatted(table, random.nextInt(9000), first - random.nextInt(9000)));
    }

    private static String query(Random random) {
        String key = pick(KEYS, random);
        String order = key + pick(List.of("", " DESC"), random) + pick(List.of("", " NULLS FIRST"), random);
        String limit = pick(List.of("", "OFFSET 70 "), random) + "LIMIT " + pick(List.of(1, 10, 3000), random);
        String shown = key.equals("zoned") ? "to_unixtime(%s(zoned))" : "%s(" + key + ")";
        return switch (random.nextInt(6)) {
            case 0 ->
                "SELECT count(*), count(DISTINCT id) FROM (SELECT id FROM %s LIMIT "
                        + pick(List.of(1, 5000, 140_000), random) + ")";
            case 1 -> "SELECT " + shown.formatted(pick(List.of("min", "max"), random)) + " FROM %s";
            case 2 ->
                "SELECT count(*), max(id), " + shown.formatted("min") + ", " + shown.formatted("max") + " FROM %s";
            default -> "SELECT id, id + 1 FROM %s ORDER BY " + order + ", id * 31 %% 7, id " + limit;
        };
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
