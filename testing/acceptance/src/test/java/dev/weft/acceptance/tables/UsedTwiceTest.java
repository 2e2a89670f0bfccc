package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A WITH query or a view that a statement uses twice has one result. */
final class UsedTwiceTest {
    private static final String SHARED = "shared_result";

    /** The rows of which two uses of t have different numbers of copies. Each use is compared as text, which shows every bit. */
    private static final String DIFFERENCES = """
            SELECT count(*) FILTER (WHERE balance <> 0), count(*) > 0 FROM (
              SELECT text, sum(side) AS balance FROM (
                SELECT json_format(CAST(ROW(k, v) AS json)) AS text, 1 AS side FROM t
                UNION ALL SELECT json_format(CAST(ROW(k, v) AS json)), -1 FROM t)
              GROUP BY 1)""";

    private static Sql sql;

    @BeforeAll
    static void makeTable() {
        sql = LocalCluster.shared().connectToNewSchema("used_twice");
        sql.execute("SET SESSION small_queries_on_gateway = false");
        sql.execute("""
                CREATE TABLE lines WITH (bucketed_by = ARRAY['id'], bucket_count = 16) AS
                SELECT orderkey * 8 + linenumber AS id, suppkey AS k, extendedprice * (1 - discount) AS x, quantity AS y, tax
                FROM tpch.tiny.lineitem""");
    }

    @AfterAll
    static void close() {
        sql.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k, ROW(sum(x), avg(x), variance(x), stddev_pop(x), sum(CAST(x AS real)), max(x)) FROM lines GROUP BY 1",
                "SELECT k, ROW(sum(x) OVER (PARTITION BY k), avg(x) OVER (PARTITION BY k ORDER BY y), rank() OVER (ORDER BY y)) FROM lines WHERE k < 9",
                "SELECT k, avg(1700000000000000 + id * 7919) OVER (PARTITION BY k) FROM lines WHERE k < 9",
                "SELECT DISTINCT k, CAST(y AS bigint) FROM lines",
                "SELECT k, try(id / (k - 1)) FROM lines WHERE k < 9 ORDER BY y FETCH FIRST 3 ROWS WITH TIES"
            })
    void aSteadyQueryIsComputedByEachUse(String query) {
        String statement = "WITH t(k, v) AS (%s) %s".formatted(query, DIFFERENCES);

        assertThat(sql.rows(statement)).containsExactly(List.of(0L, true));
        assertThat(plan(statement)).doesNotContain(SHARED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k, ROW(corr(x, y), covar_pop(x, y), regr_slope(x, y), skewness(x), geometric_mean(x)) FROM lines GROUP BY 1",
                "SELECT k, ROW(array_agg(id), arbitrary(id), max_by(id, tax), map_agg(tax, id), histogram(y)) FROM lines GROUP BY 1",
                "SELECT k % 2, ROW(approx_percentile(x, 0.5), approx_distinct(id), approx_most_frequent(2, id, 9)) FROM lines GROUP BY 1",
                "SELECT IF(id % 2 = 0, 0e0, -0e0), count(*) FROM lines GROUP BY 1",
                "SELECT k, id FROM lines LIMIT 100",
                "SELECT k, id FROM lines ORDER BY tax OFFSET 50 LIMIT 100",
                "SELECT id, row_number() OVER (PARTITION BY k ORDER BY tax) FROM lines",
                "SELECT id, ROW(lag(id) OVER w, sum(y) OVER (w ROWS 2 PRECEDING)) FROM lines WHERE k < 9 WINDOW w AS (ORDER BY tax)",
                "SELECT id, ROW(random(), CAST(uuid() AS varchar)) FROM lines",
                "SELECT k, transform(shuffle(sequence(1, 9)), n -> n + random()) FROM lines WHERE random() < 0.01",
                "SELECT k, id FROM lines TABLESAMPLE BERNOULLI (5)",
                "SELECT 1, (SELECT random())",
                "SELECT a.id, b.id FROM lines a LEFT JOIN LATERAL (SELECT id FROM lines WHERE id = a.id) b ON random() < 0.5",
                "WITH inside AS (SELECT random() AS r) SELECT 1, r FROM inside",
                "WITH inside AS (SELECT random() AS r) SELECT a.r, b.r FROM inside a JOIN inside b ON a.r = b.r"
            })
    void theUsesOfAnyOtherQueryShareItsRows(String query) {
        String statement = "WITH t(k, v) AS (%s) %s".formatted(query, DIFFERENCES);

        assertThat(sql.rows(statement)).containsExactly(List.of(0L, true));
        assertThat(plan(statement)).contains(SHARED);
    }

    @Test
    void theLargestTotalIsFound() {
        String best = """
                WITH sales AS (SELECT k, sum(x) AS total FROM lines GROUP BY 1)
                SELECT k FROM sales WHERE total = (SELECT max(total) FROM sales)""";

        assertThat(sql.rows(best)).isEqualTo(sql.rows("SELECT k FROM lines GROUP BY 1 ORDER BY sum(x) DESC LIMIT 1"));
        assertThat(plan(best)).contains("exact_sum");
    }

    @Test
    void whatIsUsedOnceIsPlannedAsIfWrittenInPlace() {
        assertThat(plan("WITH t AS (SELECT k, sum(x), random() FROM lines GROUP BY 1) SELECT * FROM t"))
                .doesNotContain(SHARED, "exact_sum");
    }

    @Test
    void aRandomSplitLosesAndRepeatsNoRow() {
        sql.execute("""
                CREATE TABLE split AS WITH drawn AS (SELECT id, random() AS r FROM lines),
                  a AS (SELECT id FROM drawn WHERE r < 0.8), b AS (SELECT id FROM drawn WHERE r >= 0.8)
                SELECT * FROM a UNION ALL SELECT * FROM b""");

        assertThat(sql.rows("SELECT count(*), count(DISTINCT id) FROM split")).containsExactly(List.of(60175L, 60175L));
    }

    @Test
    void viewsWithinViewsAndWritesSeeOneResult() {
        sql.execute("CREATE VIEW draws AS WITH d AS (SELECT k, random() AS r FROM lines GROUP BY k) SELECT * FROM d");
        sql.execute("CREATE VIEW lucky AS SELECT k, r FROM draws WHERE r = (SELECT max(r) FROM used_twice.draws)");
        sql.execute("CREATE TABLE marks AS SELECT DISTINCT k, 0 AS mark FROM lines");
        String agreed = "SELECT k FROM lucky JOIN draws USING (k, r)";

        assertThat(sql.rows(agreed)).hasSize(1);
        assertThat(sql.rows("SELECT * FROM lucky INTERSECT SELECT * FROM lucky"))
                .hasSize(1);
        assertThat(sql.execute("UPDATE marks SET mark = 1 WHERE k IN (%s)".formatted(agreed)))
                .isEqualTo(1);
        assertThat(sql.execute("MERGE INTO marks m USING (%s) a ON m.k = a.k WHEN MATCHED THEN UPDATE SET mark = 2"
                        .formatted(agreed)))
                .isEqualTo(1);
        assertThat(sql.execute("DELETE FROM marks WHERE k IN (%s)".formatted(agreed)))
                .isEqualTo(1);
        assertThat(sql.execute("INSERT INTO marks SELECT k, 3 FROM (%s)".formatted(agreed)))
                .isEqualTo(1);
    }

    @Test
    void queriesThatOnlyLookAlikeStayApart() {
        String text = "WITH d AS (SELECT random() AS r) SELECT a.r FROM d a JOIN d b ON a.r = b.r";
        sql.execute("CREATE VIEW one AS " + text);
        sql.execute("CREATE VIEW other AS " + text);

        assertThat(sql.value("SELECT one.r <> other.r FROM one, other")).isEqualTo(true);
    }

    @Test
    void eachStepOfARecursionContinuesTheRowsThatItReturns() {
        assertThat(sql.rows("""
                        WITH RECURSIVE walk(n, here, before) AS (
                          SELECT 1, random(), 0e0 UNION ALL SELECT n + 1, here + random(), here FROM walk WHERE n < 4)
                        SELECT bool_and(before = last), count(*)
                        FROM (SELECT before, lag(here, 1, 0e0) OVER (ORDER BY n) AS last FROM walk)""")).containsExactly(List.of(true, 4L));
    }

    @Test
    void aQueryWithinAStepReadsThatStepsRows() {
        for (String step : List.of(
                "WITH next AS (SELECT n + 1 AS m FROM walk LIMIT 1) TABLE next",
                "SELECT (WITH next AS (SELECT max_by(m, m) AS m FROM (VALUES 2, 3, 4, 5) t(m) WHERE m = n + 1) SELECT m FROM next) AS m FROM walk")) {
            String walk = "WITH RECURSIVE walk(n) AS (SELECT 1 UNION ALL SELECT m FROM (%s) WHERE m < 5) TABLE walk"
                    .formatted(step);
            assertThat(sql.column(walk)).as(step).containsExactlyInAnyOrder(1, 2, 3, 4);
        }
    }

    @Test
    void aRecursionKeepsRepeatedColumnsInTheirPlaces() {
        assertThat(sql.rows("""
                        WITH RECURSIVE team(root, member, pay) AS (
                          SELECT id, id, pay FROM (SELECT * FROM (VALUES (1, 9000), (7, 5)) t(id, pay) ORDER BY pay DESC LIMIT 1)
                          UNION ALL SELECT root, member + 1, pay / 2 FROM team WHERE member < 2)
                        TABLE team""")).containsExactlyInAnyOrder(List.of(1, 1, 9000), List.of(1, 2, 4500));
    }

    @Test
    void theStagesOfSharingDoNotCountAgainstAStatement() {
        recursionOverARankedViewIsAnswered(sql);
    }

    @Test
    void theyFitOnASmallNodeOfManyCores() {
        try (var cluster = LocalCluster.of(1).threads(20).memory("1536M").start();
                Sql client = cluster.connect()) {
            recursionOverARankedViewIsAnswered(client);
        }
    }

    private static void recursionOverARankedViewIsAnswered(Sql client) {
        client.execute(
                "CREATE TABLE links AS SELECT k, k % 5 + 100 AS j, k + 1000 AS l FROM UNNEST(sequence(0, 24)) t(k)");
        client.execute("""
                CREATE VIEW latest AS SELECT k, k + 1 AS next
                FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY l DESC) AS place FROM links WHERE k < 4) WHERE place = 1""");
        assertThat(client.column("""
                        WITH RECURSIVE t(k, next, j) AS (
                          SELECT k, next, BIGINT '0' FROM latest WHERE k = 0
                          UNION ALL SELECT l.k, l.next, n.j FROM t JOIN latest l ON l.k = t.next JOIN links n ON n.k = l.k)
                        SELECT j FROM t""")).containsExactlyInAnyOrder(0L, 101L, 102L, 103L);
    }

    @Test
    void aSharedAggregateStillHasOneRow() {
        assertThat(sql.rows("""
                        WITH usual AS (SELECT max_by(k, k) AS most FROM lines)
                        SELECT (SELECT most - n FROM usual), (SELECT most / n FROM usual) FROM (VALUES 4, 5) t(n)""")).containsExactlyInAnyOrder(List.of(96L, 25L), List.of(95L, 20L));
    }

    @Test
    void chanceInTheArgumentOfATableFunctionIsDrawnOnce() {
        sql.execute("CREATE VIEW drawn AS SELECT * FROM TABLE(sequence(random(1000000), 999999, 1000000))");
        assertThat(sql.rows("TABLE drawn UNION TABLE drawn")).hasSize(1);
        assertThatThrownBy(() -> sql.rows("WITH SESSION repeatable_results = true SELECT * FROM drawn"))
                .hasMessageContaining("random()");
    }

    @Test
    void aViewThatRunsAsItsReaderHasOneResultForAllReaders() {
        sql.execute("CREATE VIEW lots SECURITY INVOKER AS SELECT random() AS r");
        try (Sql bob = Sql.connect(LocalCluster.shared().jdbcUrl(0), "bob")) {
            bob.execute("CREATE VIEW used_twice.bobs_lots AS TABLE used_twice.lots");
        }
        assertThat(sql.rows("TABLE lots UNION TABLE bobs_lots")).hasSize(1);
    }

    @Test
    void usesMayReadNoColumnNoRowOrOnlyTheFirstRows() {
        String sample = "WITH t AS (SELECT * FROM lines WHERE random() < %s) ";
        String counts = "SELECT (SELECT count(*) FROM t) - (SELECT count(*) FROM t)";

        assertThat(sql.longValue(sample.formatted(0.5) + counts)).isZero();
        assertThat(sql.longValue(sample.formatted(-1) + counts)).isZero();
        assertThat(sql.rows(sample.formatted(0.5)
                        + "SELECT 1 FROM t a WHERE EXISTS (SELECT 1 FROM t WHERE id = a.id) LIMIT 3"))
                .hasSize(3);
    }

    @Test
    void aUseThatIsCancelledMidwayTakesNoRowsFromTheOthers() {
        String counts = """
                WITH t AS (SELECT a.id, random() AS r FROM lines a, (VALUES 1, 2, 3, 4, 5) b(n))
                SELECT (SELECT count(*) FROM t) + (SELECT count(*) FROM (SELECT id FROM t UNION ALL SELECT max(id) FROM lines LIMIT 1))""";

        for (int run = 0; run < 10; run++) {
            assertThat(sql.longValue(counts)).isEqualTo(5 * 60175 + 1);
        }
    }

    @Test
    void twoLookupsReadOnlyTheirOwnFiles() {
        String lookups = """
                WITH t AS (SELECT id, random() AS r FROM lines)
                SELECT count(*) FROM (SELECT r FROM t WHERE id = 9 UNION SELECT r FROM t WHERE id IN (9, 10))""";

        assertThat(sql.longValue(lookups)).isEqualTo(2);
        assertThat(plan(lookups)).contains(SHARED, "pruned by id");
    }

    @Test
    void whatCannotBeSharedIsRefused() {
        assertThatThrownBy(() -> sql.rows(
                        "SELECT (WITH t AS (SELECT k + random() AS r) SELECT a.r - b.r FROM t a, t b) FROM lines"))
                .hasMessageContaining("it would have two results");
    }

    @Test
    @KnownBug(value = "step-that-reads-its-rows-twice-is-planned-for-minutes", failsWith = "the joins of one more step")
    void aStepThatReadsItsRowsTwiceDoesNotDoubleThePlan() {
        assertThat(joinsOfSteps(3)).as("the joins of one more step").isLessThanOrEqualTo(2 * joinsOfSteps(2));
    }

    private static long joinsOfSteps(int steps) {
        return plan("""
                WITH SESSION max_recursion_depth = %d
                WITH RECURSIVE r(n) AS (SELECT k FROM lines UNION ALL
                  SELECT n + 1 FROM (WITH w AS (TABLE r) SELECT a.n FROM w a JOIN w b ON a.n = b.n) WHERE n < 3)
                TABLE r""".formatted(steps))
                .lines()
                .filter(line -> line.contains("Join["))
                .count();
    }

    private static String plan(String statement) {
        return (String) sql.value("EXPLAIN " + statement);
    }
}
