package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Deadline;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import io.trino.jdbc.TrinoResultSet;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Statements whose nodes die under them. The gateway is dedicated, so the workers do all the scanning and writing. */
final class WorkerLossTest {
    private static final String SOURCE = "SELECT orderkey, linenumber, comment FROM tpch.\"sf0.1\".lineitem";
    private static final String DIGEST = "SELECT count(*), to_hex(checksum(ROW(orderkey, linenumber, comment))) FROM ";
    private static final String WIDE = "SELECT rpad(comment, 200, '.') FROM tpch.sf1.orders";

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(4)
                .gateways(1)
                .dedicatedGateways()
                // So that it is not Trino's last resort that ends a dead gateway's tasks.
                .javaOptions("-Dweft.trino.task.client.timeout=1h")
                .start();
        sql = cluster.connect();
    }

    @AfterAll
    static void stop() {
        sql.close();
        cluster.close();
    }

    @Test
    void anInsertIsAppliedOnceThoughItsOtherWritersHadFinished() throws Exception {
        sql.execute("CREATE TABLE copy AS " + SOURCE + " WITH NO DATA");
        List<List<Object>> expected = sql.rows(DIGEST + "(" + SOURCE + ")");
        LocalNode victim = cluster.node(3);
        try {
            // A paused node still gets its share of the work, until its silence is noticed.
            victim.pause();
            sql.execute("/* interrupted */ INSERT INTO copy " + SOURCE);
            victim.kill();

            assertThat(sql.longValue(
                            "SELECT count(*) FROM system.runtime.tasks JOIN system.runtime.queries USING (query_id)"
                                    + " WHERE starts_with(query, '/* interrupted') AND task_id NOT LIKE '%.0'"))
                    .as("tasks of a second attempt")
                    .isPositive();
            assertThat(sql.rows(DIGEST + "copy")).isEqualTo(expected);
        } finally {
            victim.restart();
        }
        cluster.node(1).kill();
        try {
            assertThat(sql.rows(DIGEST + "copy")).isEqualTo(expected);
        } finally {
            cluster.startAll();
        }
    }

    /** Each partition of {@code days} is a step of its own, for a worker drawn at random, so the silent one gets some. */
    @Test
    void optimizeOutlastsASilentWorker() {
        sql.execute("CREATE TABLE days (n bigint, day bigint) WITH (partitioned_by = ARRAY['day'])");
        sql.execute("INSERT INTO days SELECT n, n % 25 FROM UNNEST(sequence(1, 100)) t(n)");
        sql.execute("INSERT INTO days SELECT n, n % 25 FROM UNNEST(sequence(101, 200)) t(n)");
        sql.execute("CREATE TABLE crumbs (n bigint) WITH (bucketed_by = ARRAY['n'], bucket_count = 8)");
        sql.execute("INSERT INTO crumbs SELECT * FROM UNNEST(sequence(1, 100))");
        sql.execute("INSERT INTO crumbs SELECT * FROM UNNEST(sequence(101, 200))");
        cluster.node(3).pause();
        try {
            sql.execute("ALTER TABLE days EXECUTE optimize");
            sql.execute("ALTER TABLE crumbs EXECUTE optimize");
        } finally {
            cluster.node(3).resume();
        }
        cluster.awaitHealthy();

        assertThat(cluster.node(0).log())
                .containsPattern("merging \\S+\\.days got no answer from \\S+:"
                        + cluster.node(3).port());
        assertThat(sql.column("SELECT file FROM \"days$files\"")).hasSize(25);
        assertThat(sql.rows("SELECT count(*), sum(n) FROM days")).containsExactly(List.of(200L, 20_100L));
        assertThat(sql.column("SELECT bucket FROM \"crumbs$files\"")).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6, 7);
        assertThat(sql.rows("SELECT count(*), sum(n) FROM crumbs")).containsExactly(List.of(200L, 20_100L));
    }

    /** A paused node still gets its share of the work, until its silence is noticed. */
    @Test
    void aScanThatHasLostOneWorkerOutwaitsTheNext() {
        sql.execute("CREATE TABLE points WITH (bucketed_by = ARRAY['n'], bucket_count = 12) AS"
                + " SELECT n, sin(n) AS x FROM TABLE(sequence(1, 1000000)) t(n)");
        String create = "CREATE OR REPLACE MODEL m WITH (label = 'y', hidden = ARRAY[4]) AS"
                + " SELECT a.x, b.x > 0 AS y FROM points a JOIN points b ON a.n = b.n + 1";
        String lost = "SELECT count(*) FROM system.runtime.queries WHERE source = 'weft' AND state = 'FAILED'"
                + " AND query LIKE '%feed_scan%'";
        cluster.node(1).pause();
        try {
            sql.execute(create);
        } finally {
            cluster.node(1).resume();
        }
        cluster.awaitHealthy();
        long lostAtFirst = sql.longValue(lost);
        assertThat(lostAtFirst).isPositive();

        String down = "SELECT count(*) FROM system.nodes WHERE health = 'down'";
        try (Sql other = cluster.connect()) {
            cluster.node(2).pause();
            CompletableFuture<Void> created = CompletableFuture.runAsync(() -> other.execute(create));
            try {
                Await.until("it is down", () -> sql.longValue(down) > 0);
                Await.until("it has been down for a while", Deadline.after(Duration.ofSeconds(2))::passed);
            } finally {
                cluster.node(2).resume();
            }
            created.join();
        }
        cluster.awaitHealthy();
        assertThat(sql.longValue(lost)).isEqualTo(lostAtFirst);
    }

    @Test
    void aWorkerThatHasRestartedWarmsUpBeforeItGetsAClientsTasks() {
        cluster.node(1).restart();

        assertThat(sql.column("""
            SELECT DISTINCT starts_with(user, 'rehearsal') AND queries.state = 'FINISHED'
            FROM system.runtime.tasks JOIN system.runtime.nodes USING (node_id)
            JOIN system.runtime.queries USING (query_id)
            WHERE url_extract_port(http_uri) = %d AND query NOT LIKE '%%system.runtime%%' AND query <> 'SHOW SCHEMAS'""".formatted(cluster.node(1).port()))).containsExactly(true);
    }

    @Test
    void aSmallQueryGivesNoTaskToAWorkerThatCouldHoldItUp() {
        sql.execute("CREATE TABLE nations AS SELECT * FROM tpch.tiny.nation");
        String grouped = "SELECT regionkey, count(*) FROM nations GROUP BY 1 ORDER BY 1";
        String multiplied = "SELECT n, count(*) FROM nations, UNNEST(sequence(0, nationkey)) t(n) GROUP BY 1";

        assertThat(sql.rows(grouped)).hasSize(5).allMatch(row -> row.getLast().equals(5L));
        assertThat(tasksOnWorkers("query = '%s'".formatted(grouped))).isZero();
        assertThat(sql.rows(multiplied)).hasSize(25);
        assertThat(tasksOnWorkers("query = '%s'".formatted(multiplied)))
                .as("its size has no bound")
                .isPositive();
    }

    @Test
    void aGatewayThatDiesLeavesNoTasksAndRefusesNobodyWhenItIsBack() throws SQLException {
        ResultSet result = sql.connection().createStatement().executeQuery(WIDE);
        assertThat(result.next()).isTrue();
        String query = result.unwrap(TrinoResultSet.class).getQueryId();
        String running =
                "SELECT count(*) FROM system.runtime.tasks WHERE query_id = '%s' AND \"end\" IS NULL".formatted(query);
        assertThat(sql.longValue(running)).isPositive();

        cluster.node(0).kill();
        cluster.node(0).start();
        try {
            // The port opens some time before the gateway can serve.
            Await.until("the port is open", () -> isOpen(cluster.port()));
            assertThat(sql.longValue("SELECT 1")).isOne();
        } finally {
            cluster.awaitHealthy();
        }
        Await.until("its tasks have ended", () -> sql.longValue(running) == 0);
        assertThatThrownBy(() -> readToTheEnd(result)).hasStackTraceContaining("can be retried");
    }

    private static boolean isOpen(int port) throws IOException {
        new Socket(InetAddress.getLoopbackAddress(), port).close();
        return true;
    }

    private static void readToTheEnd(ResultSet result) throws SQLException {
        while (result.next()) {
            result.getString(1);
        }
    }

    private static long tasksOnWorkers(String condition) {
        return sql.longValue("""
                SELECT count(*) FROM system.runtime.tasks JOIN system.runtime.nodes USING (node_id)
                JOIN system.runtime.queries USING (query_id) WHERE NOT coordinator AND %s""".formatted(condition));
    }

    @Test
    void aResultTooLargeToHoldBackIsStreamed() throws SQLException {
        long rows = 0;
        try (Statement statement = sql.connection().createStatement();
                ResultSet result = statement.executeQuery(WIDE + " WHERE orderkey % 4 = 0")) {
            while (result.next()) {
                rows++;
            }
        }
        assertThat(rows).isEqualTo(375_000);
    }

    @Test
    void aStreamThatLosesAWorkerFailsRatherThanRepeatRows() throws SQLException {
        try (Statement statement = sql.connection().createStatement();
                ResultSet result = statement.executeQuery(WIDE)) {
            assertThat(result.next()).isTrue();
            cluster.node(2).kill();
            assertThatThrownBy(() -> readToTheEnd(result)).hasMessageContaining("can be retried");
        } finally {
            cluster.startAll();
        }
    }
}
