package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the manifests say of whole files is what reading those files would have found. */
final class ManifestAnswersTest {
    private static final String ANSWERED = "without the files that manifests answer for";

    /** No manifest knows that this is true, so every file is read. */
    private static final String BY_READING = " AND random() < 2";

    private static Sql sql;

    /** Each day is one file. Day 1 has zeros and long texts, day 2 a NaN, day 3 only NULLs, and only day 6 has the column added later. */
    @BeforeAll
    static void load() {
        sql = LocalCluster.shared().connectToNewSchema("manifest_answers");
        sql.execute("""
                CREATE TABLE odd WITH (partitioned_by = ARRAY['day']) AS
                SELECT day, n, x, text, CAST(x AS real) r, n > 3 flag, CAST(n AS decimal(30, 2)) money, CAST(text AS char(3)) code,
                    DATE '2026-01-01' + n * INTERVAL '1' DAY due, TIMESTAMP '2026-01-01 0:00:00.123456789' + n * INTERVAL '1' DAY fine,
                    TIMESTAMP '2026-01-01 0:00 Asia/Tokyo' + n * INTERVAL '1' DAY zoned,
                    TIMESTAMP '2026-01-01 0:00:00.123456 Asia/Tokyo' + n * INTERVAL '1' DAY fine_zoned
                FROM (VALUES (1, -5, 0e0, rpad('a', 60, 'é')), (1, 2, 1e0, rpad('z', 60, 'z')), (2, 3, nan(), 'm'), (2, NULL, 9e0, 'n'),
                    (3, NULL, NULL, NULL), (4, 7, -2e0, ''), (4, 8, -0e0, 'k'), (5, 9, infinity(), 'p')) t(day, n, x, text)""");
        sql.execute("ALTER TABLE odd ADD COLUMN later bigint");
        sql.execute("INSERT INTO odd (day, n, later) VALUES (6, 10, 4), (6, 11, NULL)");
    }

    @AfterAll
    static void close() {
        sql.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"n", "x", "r", "text", "flag", "money", "code", "due", "fine", "zoned", "fine_zoned", "later"})
    void theFiguresOfAColumnAreExact(String column) {
        for (String days : List.of("day > 0", "day IN (1, 3, 5)", "day IN (3, 4)")) {
            String query =
                    "SELECT count(*), count(%1$s), CAST(min(%1$s) AS varchar), CAST(max(%1$s) AS varchar) FROM odd WHERE %2$s"
                            .formatted(column, days);

            assertThat(sql.rows(query)).as(days).isEqualTo(sql.rows(query + BY_READING));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n >= 2",
                "n IS NULL",
                "n IS NOT NULL",
                "n <> 7",
                "n IN (-5, 2, 9)",
                "n % 2 = 0",
                "x > 0",
                "x >= 0",
                "x < 0",
                "x <> 1",
                "x < 1 OR x >= 1",
                "NOT r > 5",
                "text >= 'm'",
                "text LIKE 'm%'",
                "text < rpad('z', 50, 'z')",
                "later IS NULL",
                "later = 4",
                "n = 9 OR x = 1",
                "day > 1 AND flag"
            })
    void soAreThoseUnderACondition(String condition) {
        String query = "SELECT count(*), min(n), max(n) FROM odd WHERE (%s)".formatted(condition);

        assertThat(sql.rows(query)).isEqualTo(sql.rows(query + BY_READING));
    }

    @Test
    void onlyTheFilesAtTheEdgeOfAConditionAreRead() {
        createDays("counted");

        assertThat(Footprint.of(sql, "SELECT count(*) + max(n) FROM counted WHERE n >= 250"))
                .isEqualTo(new Footprint(750L + 999, 1, 1, 100));
        assertThat((String) sql.value("EXPLAIN ANALYZE SELECT count(*), min(n) FROM counted"))
                .contains(ANSWERED)
                .doesNotContain("Physical input");
    }

    @Test
    void aDeletionDropsWholeFilesAndRewritesThoseAtItsEdge() {
        createDays("aging");

        assertThat((String) sql.value("EXPLAIN DELETE FROM aging WHERE day < 2"))
                .contains(ANSWERED);
        assertThat(sql.execute("DELETE FROM aging WHERE day < 2")).isEqualTo(200);
        assertThat(sql.execute("DELETE FROM aging WHERE n BETWEEN 350 AND 619")).isEqualTo(270);
        assertThat(sql.execute("UPDATE aging SET n = 0 WHERE day = 9")).isEqualTo(100);
        assertThat(sql.execute("MERGE INTO aging USING (VALUES 8) t(d) ON day = 8 WHEN MATCHED THEN UPDATE SET n = 0"))
                .isEqualTo(100);

        assertThat(sql.rows("SELECT count(*), sum(n) FROM aging"))
                .containsExactly(List.of(530L, (200L + 349) * 75 + (620 + 799) * 90));
        assertThat(sql.longValue("SELECT count(*) FROM aging")).isEqualTo(530);
        assertThat(sql.longValue("SELECT count(*) FROM aging FOR VERSION AS OF 2"))
                .isEqualTo(800);
    }

    private static void createDays(String table) {
        sql.execute(
                "CREATE TABLE %s WITH (partitioned_by = ARRAY['day']) AS SELECT n / 100 AS day, n FROM UNNEST(sequence(0, 999)) t(n)"
                        .formatted(table));
    }
}
