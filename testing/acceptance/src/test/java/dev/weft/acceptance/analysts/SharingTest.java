package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import io.airlift.units.Duration;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Greedy users, on two small workers behind a dedicated gateway. */
final class SharingTest {
    /** A query that stands still once the client's buffers are full, so that it holds its slot at no cost. */
    private static final String ENDLESS = "SELECT * FROM TABLE(sequence(start => 1, stop => 10000000000))";

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(3)
                .gateways(1)
                .dedicatedGateways()
                .threads(1)
                .memory("1536M")
                .start();
        sql = cluster.connect();
        sql.execute("CREATE TABLE numbers AS SELECT n, n % 2 AS odd FROM UNNEST(sequence(1, 1000)) t(n)");
        sql.execute("""
                CREATE MODEL parity WITH (label = 'odd', hidden = ARRAY[8], keep_versions = 1, keep_jobs = 0)
                AS SELECT * FROM numbers WHERE odd IN (0, 1)""");
        sql.execute("TRAIN MODEL parity FOR 1 ITERATIONS");
    }

    @AfterEach
    void noNodeWentDown() {
        queries("user <> 'test' AND \"end\" IS NULL").forEach(SharingTest::kill);
        assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void scansWaitFairlyWhileLookupsAndTrainingGoAhead() {
        IntStream.range(0, 6).forEach(_ -> leaveUnread("ann", ENDLESS));
        awaitQueries("ann", 4, 2);
        IntStream.range(0, 4).forEach(_ -> leaveUnread("bob", ENDLESS));
        awaitQueries("bob", 4, 0);
        leaveUnread("cat", ENDLESS);
        awaitQueries("cat", 0, 1);

        try (Sql ann = Sql.connect(cluster.jdbcUrl(0), "ann")) {
            assertThat(ann.value("SELECT odd FROM numbers WHERE n = 7")).isEqualTo(1L);
            assertThat(ann.column("EXPLAIN " + ENDLESS)).isNotEmpty();
            ann.execute("TRAIN MODEL parity FOR 1 ITERATIONS");
        }

        kill(queries("user = 'ann' AND state = 'RUNNING'").getFirst());
        awaitQueries("cat", 1, 0);
        awaitQueries("ann", 3, 2);
        kill(queries("user = 'ann' AND state = 'PLANNING'").getFirst());
        kill(queries("user = 'cat'").getFirst());
        awaitQueries("ann", 4, 0);

        // The two now hold every slot, and read nothing. A third user gets past them before they are abandoned.
        assertThat(ask("dan", "SELECT count(*) FROM TABLE(sequence(start => 1, stop => 3000000))")
                        .join())
                .isEqualTo(3_000_000L);
        awaitQueries("ann", 4, 0);
        awaitQueries("bob", 4, 0);
    }

    @Test
    void aLookupRunsOnTheGatewayAndSeesEveryCommit() {
        sql.execute("CREATE TABLE balances AS SELECT 1 AS account, 10 AS balance");
        String lookup = "SELECT balance FROM balances WHERE account = 1";
        assertThat(sql.value(lookup)).isEqualTo(10);
        sql.execute("UPDATE balances SET balance = 20");
        assertThat(sql.value(lookup)).isEqualTo(20);

        assertThat(sql.column("""
                SELECT DISTINCT coordinator FROM system.runtime.tasks JOIN system.runtime.nodes USING (node_id)
                JOIN system.runtime.queries USING (query_id) WHERE query = '%s'""".formatted(lookup))).containsExactly(true);
        assertThat(sql.longValue("SELECT count(*) FROM TABLE(predict(model => 'parity', input => TABLE(numbers)))"))
                .isEqualTo(1000);
    }

    @Test
    void aJoinThatKeepsFewRowsRunsOnlyItsScanOnTheWorkers() {
        sql.execute("""
                CREATE TABLE sales AS SELECT n AS id, 1 + n % 1000 AS n, crc32(to_big_endian_64(n)) AS amount
                FROM TABLE(sequence(start => 1, stop => 1000000)) t(n)""");
        try (Sql session = cluster.connect()) {
            session.execute("SET SESSION join_distribution_type = 'PARTITIONED'");
            String join =
                    "SELECT odd, count(DISTINCT amount) > 0 FROM sales JOIN numbers USING (n) WHERE id <= %d GROUP BY 1";

            assertThat(stagesOnWorkers(session, join.formatted(10_000))).isEqualTo(1);
            assertThat(stagesOnWorkers(session, join.formatted(900_000))).isGreaterThan(1);
        }
    }

    @Test
    void theMemoryOfBusyWorkersIsWatched() {
        leaveUnread("watched", ENDLESS);

        awaitKnowledgeOfFreeMemory(cluster);
    }

    /** The engine's own requests get nowhere here, as they do when a far-off clock makes a node refuse their token. */
    @Test
    void thatNeedsNoToken() throws SQLException {
        try (LocalCluster single = LocalCluster.of(1)
                        .threads(1)
                        .memory("1536M")
                        .javaOptions("-Dweft.trino.memory-manager.http-client.http-proxy=127.0.0.1:1")
                        .start();
                Sql reader = single.connect();
                Statement statement = reader.connection().createStatement()) {
            statement.executeQuery(ENDLESS);

            awaitKnowledgeOfFreeMemory(single);
        }
    }

    private static void awaitKnowledgeOfFreeMemory(LocalCluster busy) {
        Await.until("the gateway knows what is free", () -> {
            URLConnection request = busy.server(0)
                    .resolve("/v1/integrations/gateway/metrics")
                    .toURL()
                    .openConnection();
            request.setRequestProperty("X-Trino-User", "admin");
            try (InputStream metrics = request.getInputStream()) {
                return new ObjectMapper()
                                .readTree(metrics)
                                .get("totalFreeBytes")
                                .asLong()
                        > 0;
            }
        });
    }

    /** Each takes over half of a node's memory for queries, cannot spill, and has no estimate to be queued by. */
    @Test
    void queriesThatDoNotFitTogetherAllFinish() {
        String hungry = """
                SELECT count(*) FROM TABLE(sequence(start => 1, stop => 20)) a(m), (
                    SELECT lpad(CAST(n AS VARCHAR), 1000, 'x') AS text FROM TABLE(sequence(start => 1, stop => 110000)) b(n))
                WHERE text > CAST(m AS VARCHAR)""";
        List<CompletableFuture<Object>> answers = IntStream.range(0, 6)
                .mapToObj(user -> ask("user" + user, hungry))
                .toList();

        assertThat(answers.stream().map(CompletableFuture::join)).containsOnly(2_200_000L);
    }

    /** Each worker gets 220 MB of rows, and lets a query hold 198. A join that is broadcast would not spill. */
    @Test
    void aJoinTooLargeForMemorySpillsEvenOnOneCore() {
        try (Sql session = cluster.connect()) {
            session.execute("SET SESSION join_distribution_type = 'PARTITIONED'");

            assertThat(session.longValue("""
                    SELECT count_if(b.text > CAST(a.n AS VARCHAR)) FROM TABLE(sequence(start => 1, stop => 400000)) a(n)
                    JOIN (SELECT n, lpad(CAST(n AS VARCHAR), 1100, 'x') AS text
                        FROM TABLE(sequence(start => 1, stop => 400000)) t(n)) b ON a.n = b.n""")).isEqualTo(400_000);
        }
    }

    @Test
    void aQueryThatCannotFitSaysSo() {
        assertThatThrownBy(() -> sql.rows("""
                        SELECT cardinality(array_agg(lpad(CAST(n AS VARCHAR), 1000, 'x')))
                        FROM TABLE(sequence(start => 1, stop => 1000000000)) t(n)""")).hasMessageContaining("memory limit");
    }

    @Test
    void anEndlessQueryGetsOnlyItsQuotaWhileTheNodesTrain() {
        sql.execute("TRAIN MODEL parity FOR INTERVAL '1' HOUR WITH (wait = false, nodes = 2)");
        try {
            Await.until(
                    "the job computes",
                    () -> sql.longValue(
                                    "SELECT count(*) FROM system.jobs WHERE state = 'running' AND iteration > start_version")
                            == 1);
            long start = System.nanoTime();
            ask(
                    "hog",
                    "SELECT max(sha256(to_big_endian_64(n))) FROM TABLE(sequence(start => 1, stop => 10000000000)) t(n)");
            // Ask the gateway alone, since a query on the workers would spend their quota.
            Object id =
                    Await.value("it has arrived", () -> queries("user = 'hog'").getFirst());
            double cpuSeconds = Await.value("it has run a while", Await.PATIENCE, () -> cpuSeconds(id), cpu -> cpu > 4);

            // A fifth of a core on each of the two workers, and what they had saved up.
            assertThat(cpuSeconds).isLessThan(2 * (0.2 * (System.nanoTime() - start) / 1e9 + 1));
        } finally {
            sql.execute("STOP TRAINING parity");
        }
    }

    @Test
    void aLongReadKeepsItsVersionAndNothingElse() throws SQLException {
        sql.execute("CREATE TABLE bystander AS SELECT 1 AS n");
        List<Object> bystander = sql.column("SELECT file FROM \"bystander$files\"");
        List<Object> beingRead = modelFiles();
        try (Sql reader = Sql.connect(cluster.jdbcUrl(0), "reader");
                Statement statement = reader.connection().createStatement();
                ResultSet rows = statement.executeQuery("""
                        SELECT version, norm(block) + a * b FROM parity.weights,
                            UNNEST(sequence(1, 10000)) x(a), UNNEST(sequence(1, 10000)) y(b)""")) {
            assertThat(rows.next()).isTrue();
            sql.execute("DROP TABLE bystander");
            sql.execute("TRAIN MODEL parity FOR 1 ITERATIONS");
            List<Object> newer = modelFiles();
            sql.execute("TRAIN MODEL parity FOR 1 ITERATIONS");

            Await.until(
                    "the dropped table is collected", () -> bystander.stream().noneMatch(SharingTest::isOnDisk));
            Await.until("the newer version is collected", () -> newer.stream().noneMatch(SharingTest::isOnDisk));
            assertThat(beingRead).isNotEmpty().allMatch(SharingTest::isOnDisk);
        }
    }

    private static long stagesOnWorkers(Sql session, String query) {
        assertThat(session.rows(query)).containsExactlyInAnyOrder(List.of(0L, true), List.of(1L, true));
        return sql.longValue("""
                SELECT count(DISTINCT stage_id) FROM system.runtime.tasks JOIN system.runtime.nodes USING (node_id)
                JOIN system.runtime.queries USING (query_id) WHERE query = '%s' AND NOT coordinator""".formatted(query));
    }

    private static double cpuSeconds(Object query) throws IOException {
        URLConnection request =
                cluster.server(0).resolve("/v1/query/" + query).toURL().openConnection();
        request.setRequestProperty("X-Trino-User", "test");
        try (InputStream json = request.getInputStream()) {
            String total = new ObjectMapper()
                    .readTree(json)
                    .at("/queryStats/totalCpuTime")
                    .asText();
            return Duration.valueOf(total).getValue(TimeUnit.SECONDS);
        }
    }

    private static List<Object> modelFiles() {
        return sql.column("SELECT DISTINCT file FROM system.placement WHERE model = 'parity'");
    }

    private static boolean isOnDisk(Object file) {
        return cluster.nodes().stream()
                .anyMatch(node -> Files.exists(node.dir().resolve("store").resolve((String) file)));
    }

    private static CompletableFuture<Object> ask(String user, String query) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Sql own = Sql.connect(cluster.jdbcUrl(0), user)) {
                        return own.value(query);
                    }
                },
                Thread.ofVirtual()::start);
    }

    private static void leaveUnread(String user, String query) {
        CompletableFuture.runAsync(
                () -> {
                    try {
                        Sql.connect(cluster.jdbcUrl(0), user)
                                .connection()
                                .createStatement()
                                .executeQuery(query);
                    } catch (SQLException _) {
                        // The test kills it in the end.
                    }
                },
                Thread.ofVirtual()::start);
    }

    private static void awaitQueries(String user, int running, int waiting) {
        Await.until(
                "%s has %d running and %d waiting".formatted(user, running, waiting),
                () -> queries("user = '%s' AND state = 'RUNNING'".formatted(user))
                                        .size()
                                == running
                        && queries("user = '%s' AND state = 'PLANNING'".formatted(user))
                                        .size()
                                == waiting);
    }

    private static List<Object> queries(String condition) {
        return sql.column("SELECT query_id FROM system.runtime.queries WHERE " + condition);
    }

    private static void kill(Object query) {
        try {
            sql.execute("CALL system.runtime.kill_query('%s', 'Enough')".formatted(query));
        } catch (Sql.Failure e) {
            assertThat(e).hasMessageContaining("not running");
        }
    }
}
