package dev.weft.acceptance.security;

import static dev.weft.acceptance.security.GuardedCluster.passwordOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Sql;
import io.trino.jdbc.QueryStats;
import io.trino.jdbc.TrinoStatement;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A user who may read only some views tries every way that we know to learn of the row that they hide. */
class HiddenRowsTest {
    private static final String SECRET = "987654";

    /** Each shows the same 200 rows, and hides the one whose name is 'ceo'. */
    private static final Map<String, String> VIEWS = Map.of(
            "plain", "SELECT id, name, salary FROM staff WHERE dept <> 0",
            "costly", "SELECT id, name, salary FROM staff WHERE regexp_like(CAST(dept AS varchar), '[1-9]')",
            "joined", "SELECT id, name, salary FROM staff JOIN shown USING (dept)",
            "nested", "SELECT id, name, salary FROM staff WHERE dept IN (SELECT dept FROM shown)",
            "grouped", "SELECT id, name, salary FROM staff GROUP BY 1, 2, 3 HAVING min(dept) > 0",
            "limited", "SELECT * FROM (SELECT id, name, salary FROM staff ORDER BY id LIMIT 999) WHERE id % 1000 > 0",
            "united", "SELECT * FROM plain WHERE id < 100 UNION ALL SELECT * FROM joined WHERE id >= 100");

    private static final String TRAP = "IF(name = 'ceo', fail(CAST(salary AS varchar)), true)";

    private static final List<String> QUERIES = List.of(
            "SELECT count(*) FROM $v WHERE " + TRAP,
            "SELECT count(*) FROM $v WHERE 1 / (salary - " + SECRET + ") = 0",
            "SELECT count(*) FROM $v WHERE CAST(salary AS varchar(4)) <> ''",
            "SELECT count(*) FROM $v WHERE all_match(ARRAY[1], x -> " + TRAP + ")",
            "SELECT count(*) FROM (SELECT " + TRAP + " ok FROM $v) WHERE ok",
            "SELECT count(*) FROM $v JOIN (VALUES true, false) t(ok) ON t.ok = " + TRAP,
            "SELECT count(*) FROM $v WHERE " + TRAP + " IN (SELECT id > 0 FROM plain)",
            "SELECT count(*) FROM plain p WHERE EXISTS (SELECT 1 FROM $v v WHERE v.id = p.id AND " + TRAP + ")",
            "SELECT max((SELECT count(*) FROM $v WHERE id = p.id AND " + TRAP + ")) FROM plain p",
            "SELECT count(*) FROM $v a JOIN $v b USING (id, name, salary) WHERE id > 7 AND " + TRAP,
            "SELECT max(name) FILTER (WHERE " + TRAP + ") FROM $v",
            "SELECT name FROM $v WHERE id IN (5, 1000) OR name LIKE 'c%' ORDER BY salary LIMIT 3",
            "SELECT count(*) FROM (SELECT * FROM $v LIMIT 7)",
            "WITH RECURSIVE r(n) AS (SELECT count(*) FROM $v WHERE " + TRAP
                    + " UNION ALL SELECT n + 1 FROM r WHERE n < 202) SELECT max(n) FROM r");

    private static GuardedCluster cluster;
    private static Sql admin;
    private static Sql reader;

    @BeforeAll
    static void start() throws IOException {
        cluster = new GuardedCluster();
        cluster.launch(2, 1);
        admin = cluster.admin(0);
        cluster.awaitAllNodes(admin);
        admin.execute("CREATE USER reader PASSWORD '%s'".formatted(passwordOf("reader")));
        admin.execute("""
                CREATE TABLE staff AS
                SELECT id, 'n' || CAST(id AS varchar) name, 1000 + id salary, 1 + id % 3 dept, '7' code
                FROM UNNEST(sequence(1, 200)) t(id) UNION ALL SELECT 1000, 'ceo', 987654, 0, 'x'""");
        admin.execute("CREATE TABLE shown AS SELECT * FROM UNNEST(sequence(1, 3)) t(dept)");
        Stream.of("plain", "costly", "joined", "nested", "grouped", "limited", "united")
                .forEach(name -> share(name, VIEWS.get(name)));
        reader = cluster.connect(0, "reader", passwordOf("reader"), "");
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void theReadersExpressionsMeetOnlyTheRowsThatAreShown() {
        admin.execute("CREATE TABLE copied AS SELECT * FROM plain");
        for (String query : QUERIES) {
            List<List<Object>> expected =
                    admin.rows(query.replace("$v", "copied").replace("plain", "copied"));
            VIEWS.keySet()
                    .forEach(view -> assertThat(reader.rows(query.replace("$v", view)))
                            .as("%s on %s", query, view)
                            .isEqualTo(expected));
        }
    }

    @Test
    void neitherTheReadersOwnViewsNorModelsReachFurther() {
        admin.execute("GRANT CREATE ON CATALOG weft TO reader");
        reader.execute("CREATE SCHEMA own");
        reader.execute("CREATE VIEW own.trap AS SELECT * FROM costly WHERE " + TRAP);
        assertThat(reader.longValue("SELECT count(*) FROM own.trap")).isEqualTo(200);
        refused("SHOW STATS FOR own.trap", "Access Denied");

        reader.execute("CREATE MODEL spy WITH (label = 'y', hidden = ARRAY[4], batch_size = 16)"
                + " AS SELECT salary, id > 100 y FROM costly WHERE " + TRAP);
        reader.execute("TRAIN MODEL spy FOR 1 ITERATIONS");
    }

    @Test
    void sharedResultsAndKeptPlansServeOnlyThoseWithTheRights() {
        admin.execute("CREATE VIEW lent AS SELECT * FROM plain");
        admin.execute("CREATE ROLE borrowers");
        admin.execute("GRANT SELECT ON lent TO borrowers");
        List<String> queries = List.of(
                "SELECT sum(salary) FROM lent",
                "SELECT salary FROM lent WHERE id = 5",
                "SELECT id FROM lent WHERE id IN (5, 1000) AND 1 / (salary - " + SECRET + ") = 0");
        for (String revocation : List.of("REVOKE borrowers FROM reader", "REVOKE SELECT ON lent FROM borrowers")) {
            for (String query : queries) {
                assertThat(admin.rows(query)).isEqualTo(admin.rows(query));
                refused(query, "Access Denied");
            }
            admin.execute("GRANT borrowers TO reader");
            for (String query : queries) {
                assertThat(List.of(reader.rows(query), reader.rows(query))).containsOnly(admin.rows(query));
            }
            admin.execute(revocation);
            queries.forEach(query -> refused(query, "Access Denied"));
        }
    }

    @Test
    void aChangeOfPasswordEndsAnApplicationsLookupsAtOnce() {
        admin.execute("CREATE USER shop PASSWORD '%s'".formatted(passwordOf("shop")));
        admin.execute("GRANT SELECT ON plain TO shop");
        try (Sql shop = cluster.connect(0, "shop", passwordOf("shop"), "")) {
            for (int id = 1; id <= 20; id++) {
                assertThat(shop.longValue("SELECT salary FROM plain WHERE id = " + id))
                        .isEqualTo(1000 + id);
            }
            admin.execute("ALTER USER shop PASSWORD 'another password'");
            assertThatThrownBy(() -> shop.run("SELECT salary FROM plain WHERE id = 1"))
                    .hasMessageContaining("Authentication failed");
        }
    }

    @Test
    void plansAndStatisticsAreForThoseWhoMayReadTheTables() {
        List<String> statements = List.of(
                "SHOW STATS FOR plain",
                "SHOW STATS FOR (SELECT salary FROM plain WHERE name = 'ceo')",
                "EXPLAIN SELECT * FROM plain",
                "EXPLAIN (TYPE IO) SELECT * FROM plain",
                "EXPLAIN (FORMAT JSON) SELECT * FROM plain",
                "EXPLAIN ANALYZE SELECT * FROM plain WHERE salary > 900000",
                "EXECUTE IMMEDIATE 'EXPLAIN ANALYZE VERBOSE SELECT * FROM plain'");
        statements.forEach(statement -> refused(statement, "Access Denied"));
        reader.run("EXPLAIN (TYPE VALIDATE) SELECT * FROM plain");

        admin.execute("CREATE USER colleague PASSWORD '%s'".formatted(passwordOf("colleague")));
        admin.execute("GRANT SELECT ON SCHEMA main TO colleague");
        statements.forEach(cluster.connect(0, "colleague", passwordOf("colleague"), "")::run);
    }

    @Test
    void rowsThatAreWrittenIntoAClosedViewAreHiddenToo() {
        admin.execute("CREATE VIEW listed AS SELECT * FROM (VALUES ('n1', 1), ('ceo', 987654)) t(name, salary)");
        share("unlisted", "SELECT * FROM listed WHERE regexp_like(name, '^n')");
        refused("EXPLAIN SELECT * FROM unlisted", "Access Denied");
        refused("SHOW STATS FOR unlisted", "Access Denied");
        assertThat(reader.longValue("SELECT count(*) FROM unlisted WHERE " + TRAP))
                .isEqualTo(1);

        admin.execute("GRANT SELECT ON listed TO reader");
        reader.run("EXPLAIN SELECT * FROM unlisted");
    }

    @Test
    void theClientProtocolCountsNoRows() throws SQLException {
        String query = "SELECT count(*) FROM joined WHERE salary > 900000";
        assertThat(figures(admin, query)).anyMatch(stats -> stats.getProcessedRows() > 0);
        assertThat(figures(reader, query))
                .isNotEmpty()
                .allMatch(stats -> stats.getProcessedRows() + stats.getProcessedBytes() + stats.getTotalSplits() == 0
                        && stats.getRootStage().isEmpty());
        refused("SELECT * FROM system.runtime.tasks", "Access Denied");
    }

    @Test
    void aViewThatFailsOnAHiddenRowDoesNotQuoteIt() {
        share("fragile", "SELECT id FROM staff WHERE CAST(IF(dept = 0, 'x987654', code) AS integer) = 7");
        assertThatThrownBy(() -> admin.run("SELECT * FROM fragile")).hasMessageContaining(SECRET);
        assertThatThrownBy(() -> reader.run("SELECT * FROM fragile"))
                .hasMessageContaining("INVALID_CAST_ARGUMENT")
                .satisfies(failure -> assertThat(failure).hasStackTraceContaining("withheld"))
                .rootCause()
                .hasMessageNotContaining(SECRET);
        refused("SELECT fail('my own mistake') FROM plain", "my own mistake");

        share("computed", "SELECT CAST(code AS integer) code FROM staff JOIN shown USING (dept)");
        assertThat(reader.longValue("SELECT count(*) FROM computed WHERE code = 7"))
                .isEqualTo(200);
    }

    @Test
    void aLookupThroughAViewStillSkipsFiles() {
        admin.execute("CREATE TABLE wide AS SELECT id, id % 2 = 0 even FROM UNNEST(sequence(1, 100)) t(id)");
        // Consecutive ids would take next to no bytes.
        admin.execute(
                "INSERT INTO wide SELECT 1001 + crc32(md5(to_big_endian_64(id))), true FROM UNNEST(sequence(1001, 9000)) t(id)");
        share("evens", "SELECT id FROM wide WHERE even");
        assertThat(reader.longValue("SELECT id FROM evens WHERE id = 4")).isEqualTo(4);
        String tasks = """
                SELECT sum(physical_input_bytes) FROM system.runtime.tasks
                JOIN system.runtime.queries USING (query_id) WHERE query = '%s'""";
        reader.run("SELECT sum(id) FROM evens");
        assertThat(admin.longValue(tasks.formatted("SELECT id FROM evens WHERE id = 4")))
                .isLessThan(admin.longValue(tasks.formatted("SELECT sum(id) FROM evens")) / 2);
    }

    @Test
    void onlyListedSessionPropertiesCanBeSetAndOnlyWithinBounds() {
        refused("SET SESSION allow_unsafe_pushdown = true", "cannot be set");
        refused("WITH SESSION allow_unsafe_pushdown = true SELECT 1", "cannot be set");
        refused("SET SESSION query_max_scan_physical_bytes = '1kB'", "cannot be set");
        refused("SET SESSION task_concurrency = 1048576", "between 1 and 16");
        refused("SET SESSION tpcds.splits_per_node = 1000000", "Access Denied");
        Sql byHeader = cluster.connect(0, "reader", passwordOf("reader"), "&sessionProperties=task_concurrency:1024");
        assertThatThrownBy(() -> byHeader.run("SELECT 1")).hasMessageContaining("between 1 and 16");
        reader.run("WITH SESSION task_concurrency = 4 SELECT 1");
        assertThat(reader.column("SHOW SESSION")).contains("task_concurrency").doesNotContain("allow_unsafe_pushdown");
    }

    private static List<QueryStats> figures(Sql sql, String query) throws SQLException {
        List<QueryStats> seen = new CopyOnWriteArrayList<>();
        try (TrinoStatement statement = sql.connection().createStatement().unwrap(TrinoStatement.class)) {
            statement.setProgressMonitor(seen::add);
            ResultSet rows = statement.executeQuery(query);
            while (rows.next()) {}
        }
        return seen;
    }

    /** Beyond some number of rows the system estimates a source before it reads it, which is not the reader's EXPLAIN. */
    @Test
    void aModelCanBeTrainedOnAViewOfALargeTable() {
        admin.execute("CREATE TABLE crowd AS SELECT n, n % 2 AS odd FROM TABLE(sequence(1, 1000000)) t(n)");
        share("most", "SELECT * FROM crowd WHERE n > 10");
        admin.execute("CREATE USER modeller PASSWORD '%s'".formatted(passwordOf("modeller")));
        admin.execute("GRANT SELECT ON most TO modeller");
        admin.execute("GRANT CREATE ON CATALOG weft TO modeller");
        try (Sql modeller = cluster.connect(0, "modeller", passwordOf("modeller"), "")) {
            modeller.execute(
                    "CREATE MODEL of_most WITH (label = 'odd', hidden = ARRAY[]) TRANSFORM (n / 2e0 AS half, odd) AS TABLE most");
            modeller.execute("TRAIN MODEL of_most TO VERSION 1");
            assertThatThrownBy(() -> modeller.run("EXPLAIN TABLE most")).hasMessageContaining("show the plan");
            admin.execute("REVOKE SELECT ON most FROM modeller");
            admin.execute("DROP TABLE crowd");
            assertThat(modeller.rows("SELECT prediction FROM TABLE(predict('of_most', TABLE(SELECT 3 AS n)))"))
                    .hasSize(1);
        }
    }

    private static void share(String view, String query) {
        admin.execute("CREATE VIEW %s AS %s".formatted(view, query));
        admin.execute("GRANT SELECT ON %s TO reader".formatted(view));
    }

    private static void refused(String statement, String message) {
        assertThatThrownBy(() -> reader.run(statement), statement).as(statement).hasMessageContaining(message);
    }
}
