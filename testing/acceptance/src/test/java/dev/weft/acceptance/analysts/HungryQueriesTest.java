package dev.weft.acceptance.analysts;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that take what Trino does not count, on the smallest heaps, while a model trains. */
final class HungryQueriesTest {
    private static final String NUMBERS = " FROM TABLE(sequence(start => 1, stop => 100000)) t(n)";

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(2).gateways(1).threads(1).memory("1536M").start();
        sql = cluster.connect();
        sql.execute("""
                CREATE MODEL parity WITH (label = 'odd', hidden = ARRAY[8])
                AS SELECT n, n % 2 AS odd FROM UNNEST(sequence(1, 1000)) t(n)""");
    }

    @AfterEach
    void noNodeWentDown() {
        assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cardinality(transform(sequence(1, 10000), x -> rpad(CAST(x + n AS varchar), 1000000, 'x')))",
                "cardinality(transform(sequence(1, 10000), x -> transform(sequence(1, 10000), y -> x + y + n)))",
                "length(format('%2000000000s', n))",
                "length(reduce(sequence(1, 40), CAST(n AS varchar), (s, x) -> array_join(ARRAY[s, s], ''), s -> s))",
                "cardinality(transform(sequence(1, 1000), x -> transpose(matmul(to_matrix(repeat(ARRAY[1e0 * x * n], 2000)), to_matrix(ARRAY[repeat(1e0, 2000)])))))",
                "length(json_query(replace(rpad('[', 1000000 + n, 'x'), 'x', '{},{},{},{},{},{},{},'), 'lax $'))",
            })
    void oneRowThatIsLargerThanTheHeapFailsAlone(String value) {
        assertThatThrownBy(() -> sql.rows("SELECT max(%s)".formatted(value) + NUMBERS))
                .hasMessageContaining("memory limit");
    }

    @Test
    void soDoesAConstant() {
        assertThatThrownBy(
                        () -> sql.rows(
                                "SELECT cardinality(transform(sequence(1, 10000), x -> rpad(CAST(x AS varchar), 1000000, 'x')))"))
                .hasMessageContaining("memory limit");
    }

    /** JSON takes six bytes for each of these 60 million characters. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "n"})
    void aCastThatRunsOutOfMemoryIsNotTakenForOneThatIsInvalid(String offset) {
        assertThatThrownBy(() -> sql.rows("""
                SELECT TRY_CAST(transform(sequence(1, 60), x -> rpad(CAST(x + %s AS varchar), 1000000, chr(1))) AS json) IS NULL
                FROM TABLE(sequence(1, 1)) t(n)""".formatted(offset))).hasMessageContaining("memory limit");
        assertThat(sql.column("SELECT TRY_CAST(v AS integer) FROM (VALUES '1', 'x') t(v)"))
                .containsExactly(1, null);
    }

    /** No one allocation is large, so nothing but the guard stands between this and a full heap. */
    @Test
    void aRowThatFillsTheHeapBitByBitIsStoppedAndTrainingGoesOn() {
        String columns = IntStream.range(0, 600)
                .mapToObj(column -> "rpad(CAST(n + %d AS varchar), 1000000, 'x')".formatted(column))
                .collect(joining(", "));

        whileTraining(() -> assertThatThrownBy(() -> sql.rows("SELECT " + columns + NUMBERS))
                .hasMessageContaining("memory limit"));
    }

    /** Each takes a third of the gateway's heap to plan, and Trino would keep half of that afterwards. */
    @Test
    void longStatementsTakeTurnsAndLeaveNothingBehind() {
        List<CompletableFuture<Long>> counts =
                IntStream.range(0, 5).mapToObj(_ -> ask(countOfValues(250_000))).toList();

        assertThat(counts.stream().map(CompletableFuture::join)).containsOnly(250_000L);
    }

    @Test
    void statementsTooLargeToPlanAreRefused() {
        String doubling = IntStream.range(0, 30)
                .mapToObj(level -> ", a%d AS (TABLE a%2$d UNION ALL TABLE a%2$d)".formatted(level + 1, level))
                .collect(joining("", "WITH a0 AS (SELECT random())", " TABLE a30"));

        assertThatThrownBy(() -> sql.rows(doubling)).hasMessageContaining("memory limit");
        assertThatThrownBy(() -> sql.rows(countOfValues(490_000))).hasMessageContaining("memory limit");
        assertThatThrownBy(() -> sql.rows("SELECT 1 --" + "x".repeat(20_000_000)))
                .hasStackTraceContaining("The statement is too long");
    }

    /** Each is light by its plan, and would keep several megabytes on the gateway. */
    @Test
    void largeResultsThatNobodyReadsTakeTurnsWhileSmallOnesGoAhead() throws SQLException {
        sql.execute("CREATE TABLE seeds AS SELECT CAST(n AS varchar) AS seed FROM UNNEST(sequence(1, 400)) t(n)");
        String large = "SELECT rpad(seed, 2500, 'x') FROM seeds";
        List<Sql> others = IntStream.range(0, 4)
                .mapToObj(user -> Sql.connect(cluster.jdbcUrl(0), "other" + user))
                .toList();
        try {
            List<Statement> unread = new ArrayList<>(leaveUnread(sql, 12));
            CompletableFuture<Integer> overOwnShare = waitingForRows("test", large);

            // Streamed in another way, but through the same slots.
            others.getFirst().execute("SET SESSION retry_policy = 'NONE'");
            unread.addAll(leaveUnread(others.getFirst(), 1));
            CompletableFuture<Integer> secondOfTheLastQuarter = waitingForRows("other0", large);
            for (Sql other : others.subList(1, 4)) {
                assertThat(other.rows(large)).hasSize(400);
                unread.addAll(leaveUnread(other, 1));
            }
            CompletableFuture<Integer> overAll = waitingForRows("last", large);
            assertThat(sql.column("SELECT seed FROM seeds")).hasSize(400);

            for (Statement statement : unread) {
                statement.close();
            }
            assertThat(List.of(overOwnShare.join(), secondOfTheLastQuarter.join(), overAll.join()))
                    .containsOnly(400);
        } finally {
            others.forEach(Sql::close);
        }
        // Each gives its slot back.
        IntStream.range(0, 20).forEach(_ -> assertThat(sql.rows(large)).hasSize(400));
    }

    /** A few lines, whose schedule has millions of tasks. */
    @Test
    void planningThatWouldFillTheGatewayIsStopped() {
        sql.execute("""
                CREATE MODEL chain AS SELECT CAST(n AS double) AS x FROM UNNEST(sequence(1, 10)) t(n)
                USING RECURSIVE
                w[0] AS (SELECT r, c, m FROM TABLE(random_blocks(4000, 4000))),
                p[i:1...][0] AS (SELECT r, c, m FROM w[i-1]),
                p[i:1...][k:1...10000] AS (SELECT a.r, b.c, sum(matmul(a.m, b.m)) AS m
                    FROM p[i][k-1] a JOIN w[i-1] b ON a.c = b.r GROUP BY a.r, b.c),
                w[i:1...] AS (SELECT r, c, m FROM p[i][10000])""");

        assertThatThrownBy(() -> sql.rows("EXPLAIN TRAIN MODEL chain FOR 10 ITERATIONS WITH (nodes = 100)"))
                .hasMessageContaining("Planning the program reached a node's memory limit");
        sql.execute("DROP MODEL chain");
    }

    /** A few lines, that unroll to 600 MB of formulas. */
    @Test
    void bindingThatWouldFillTheGatewayIsStopped() {
        String create = """
                        CREATE MODEL fat AS SELECT CAST(n AS double) AS x FROM UNNEST(sequence(1, 10)) t(n)
                        USING RECURSIVE
                        h[i:1...][0] AS (SELECT r, c, m FROM features[i]),
                        h[i:1...][l:1...%d] AS (SELECT r, c, m%s FROM h[i][l-1])""";
        assertThatThrownBy(() -> sql.execute(create.formatted(180_000, "+l".repeat(80))))
                .hasMessageContaining("Planning the program reached a node's memory limit");
        assertThatThrownBy(() -> sql.execute(create.formatted(40_000, "+l".repeat(80))))
                .hasMessageContaining("The program is too large: unrolled, it takes about");
    }

    /** A typical iteration is small, but the first has a billion tasks. */
    @Test
    void anIterationThatWouldFillTheNodesEndsOnlyItsJob() {
        sql.execute("""
                CREATE MODEL ambush AS SELECT CAST(n AS double) AS x FROM UNNEST(sequence(1, 10)) t(n)
                USING RECURSIVE
                w[0] AS (SELECT r, c, m FROM TABLE(random_blocks(4, 4))),
                v[1] AS (SELECT r, c, m FROM TABLE(random_blocks(20000000, 1))),
                p[1] AS (SELECT a.r, b.r AS c, sum(matmul(a.m, transpose(b.m))) AS m
                    FROM v[1] a JOIN v[1] b ON a.c = b.c GROUP BY a.r, b.r),
                s[1] AS (SELECT sum(total(m)) FROM p[1]),
                w[1] AS (SELECT w.r, w.c, w.m + s.m FROM w[0] w, s[1] s),
                w[i:2...] AS (SELECT r, c, tanh(m) FROM w[i-1])""");

        assertThatThrownBy(() -> sql.rows("TRAIN MODEL ambush FOR 10 ITERATIONS WITH (nodes = 1)"))
                .hasMessageContaining("Planning the program reached a node's memory limit");
        sql.execute("DROP MODEL ambush");
    }

    /** The gateway tries only the next 10,000 iterations, so only the node meets the millions of tasks of a later one. */
    @Test
    void soDoesOneThatOnlyTheNodeMeets() {
        sql.execute("""
                CREATE MODEL hidden_ambush WITH (batch_size = 1)
                AS SELECT CAST(n AS double) AS x FROM UNNEST(sequence(1, 10)) t(n)
                USING RECURSIVE
                w[0] AS (random_blocks(4, 4)),
                w[i:1...10009] AS (tanh(w[i-1])),
                v[10010] AS (random_blocks(20000000, 1)),
                w[10010] AS (w[10009] + mean(matmul(v[10010], transpose(v[10010])))),
                w[i:10011...] AS (tanh(w[i-1]))""");

        assertThatThrownBy(() -> sql.rows(
                        "TRAIN MODEL hidden_ambush FOR 10020 ITERATIONS WITH (nodes = 1, commit_every = 100000)"))
                .hasMessageContaining("Planning the program reached a node's memory limit");
        assertThat(sql.column("SELECT state FROM system.jobs WHERE model = 'hidden_ambush'"))
                .as("the gateway accepted it")
                .containsExactly("failed");
        sql.execute("DROP MODEL hidden_ambush");
    }

    /** The model's 69 MB are more than a node caches, so each node computes for the other. */
    @Test
    void scoringABillionRowsWithAModelThatNoNodeHoldsKeepsToTheQuota() {
        sql.execute("""
                CREATE MODEL wide WITH (label = 'z', task = 'regression', hidden = ARRAY[4201, 4099], optimizer = 'sgd',
                    batch_size = 16, learning_rate = 0.00001, geometry = 'layout=grid')
                AS SELECT sin(n) AS x, cos(n) AS z FROM UNNEST(sequence(1, 40)) t(n)""");
        sql.execute("TRAIN MODEL wide FOR 1 ITERATIONS");
        String billion = "TABLE(SELECT sin(n) AS x, cos(n) AS z FROM TABLE(sequence(1, 1000000000)) t(n))";
        whileTraining(() -> {
            double idle = scoringSeconds();
            List<CompletableFuture<Long>> hogs = List.of(
                    ask("SELECT row_count FROM TABLE(evaluate('wide', %s))".formatted(billion)),
                    ask("SELECT count(prediction) FROM TABLE(predict('wide', %s))".formatted(billion)));

            double before = Await.value(
                    "they are under way", Await.PATIENCE, HungryQueriesTest::scoringSeconds, cpu -> cpu > idle + 2);
            long start = System.nanoTime();
            double used = Await.value(
                    "they have run a while", Await.PATIENCE, () -> scoringSeconds() - before, cpu -> cpu > 4);

            // At most a quarter of a core on each of the two nodes, and what they had saved up.
            assertThat(used).isLessThan(2 * (0.25 * (System.nanoTime() - start) / 1e9 + 0.5));
            assertThat(sql.rows("SELECT * FROM TABLE(predict('parity', TABLE(SELECT 7 AS n)))"))
                    .hasSize(1);
            sql.column(
                            "SELECT query_id FROM system.runtime.queries WHERE query LIKE '%1000000000)%' AND query NOT LIKE '%LIKE%'")
                    .forEach(id -> sql.execute("CALL system.runtime.kill_query('%s', 'Enough')".formatted(id)));
            hogs.forEach(hog -> assertThatThrownBy(hog::join).hasMessageContaining("Enough"));
        });
    }

    /** One page of the input has 100,000 rows, whose probabilities would take 800 MB. */
    @Test
    void widePredictionsAreStreamed() {
        sql.execute("""
                CREATE MODEL classes WITH (label = 'class', task = 'classification', hidden = ARRAY[4])
                AS SELECT n, n AS class FROM TABLE(sequence(1, 1000)) t(n)""");
        sql.execute("TRAIN MODEL classes FOR 1 ITERATIONS");

        assertThat(sql.rows("""
                        SELECT sum(cardinality(probabilities)), sum(n)
                        FROM TABLE(predict('classes', TABLE(SELECT n %s)))""".formatted(NUMBERS))).containsExactly(List.of(100_000_000L, 5_000_050_000L));
    }

    /** The job must be computing before and after, in one attempt. */
    private static void whileTraining(Runnable work) {
        int logged = cluster.node(0).log().length();
        sql.execute("TRAIN MODEL parity FOR INTERVAL '1' HOUR WITH (wait = false, nodes = 2)");
        try {
            long start = sql.longValue("SELECT start_version FROM system.jobs WHERE ended_at IS NULL");
            Await.until("the job computes", () -> iteration() > start + 1);
            work.run();
            long reached = iteration();
            Await.until("the job goes on", () -> iteration() > reached);
            assertThat(cluster.node(0).log().substring(logged)).doesNotContain("closes attempt");
        } finally {
            sql.execute("STOP TRAINING parity");
        }
    }

    private static List<Statement> leaveUnread(Sql client, int count) throws SQLException {
        List<Statement> statements = new ArrayList<>();
        while (statements.size() < count) {
            statements.add(client.connection().createStatement());
            statements
                    .getLast()
                    .executeQuery(
                            "SELECT rpad(seed || CAST(n AS varchar), 2500, 'x') FROM seeds, UNNEST(sequence(1, 1000)) t(n)")
                    .next();
        }
        return statements;
    }

    /** Returns once the query has been held up for a while. */
    private static CompletableFuture<Integer> waitingForRows(String user, String query) {
        CompletableFuture<Integer> rows = CompletableFuture.supplyAsync(
                () -> {
                    try (Sql own = Sql.connect(cluster.jdbcUrl(0), user)) {
                        return own.rows(query).size();
                    }
                },
                Thread.ofVirtual()::start);
        Await.until(user + " has waited a while", () -> sql.longValue("""
                SELECT count(*) FROM system.runtime.queries WHERE user = '%s' AND ends_with(query, 'FROM seeds')
                    AND "end" IS NULL AND created < now() - INTERVAL '2' SECOND""".formatted(user)) == 1);
        return rows;
    }

    private static double scoringSeconds() {
        return cluster.nodes().stream()
                .mapToDouble(node -> node.cpuSecondsOfThreads("score-"))
                .sum();
    }

    private static CompletableFuture<Long> ask(String query) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Sql own = cluster.connect()) {
                        return own.longValue(query);
                    }
                },
                Thread.ofVirtual()::start);
    }

    private static String countOfValues(int count) {
        return "SELECT count(*) FROM (VALUES %s)".formatted(String.join(",", Collections.nCopies(count, "1")));
    }

    private static long iteration() {
        return sql.longValue("SELECT coalesce(max(iteration), 0) FROM system.jobs WHERE ended_at IS NULL");
    }
}
