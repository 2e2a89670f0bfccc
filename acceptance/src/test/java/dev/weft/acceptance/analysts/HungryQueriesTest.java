package dev.weft.acceptance.analysts;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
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

/** Statements that take memory which Trino does not count, on the smallest heaps, while a model trains. */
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

    /** No one allocation is large, so nothing but the guard stands between this and a full heap. */
    @Test
    void aRowThatFillsTheHeapBitByBitIsStoppedAndTrainingGoesOn() {
        String columns = IntStream.range(0, 600)
                .mapToObj(column -> "rpad(CAST(n + %d AS varchar), 1000000, 'x')".formatted(column))
                .collect(joining(", "));
        sql.execute("TRAIN MODEL parity FOR INTERVAL '1' HOUR WITH (wait = false)");
        try {
            Await.until("the job computes", () -> iteration() > 0);

            assertThatThrownBy(() -> sql.rows("SELECT " + columns + NUMBERS)).hasMessageContaining("memory limit");

            long before = iteration();
            Await.until("the job goes on", () -> iteration() > before);
            assertThat(cluster.node(0).log()).doesNotContain("closes epoch");
        } finally {
            sql.execute("STOP TRAINING parity");
        }
    }

    /** Each takes a third of the gateway's heap to plan, and Trino would keep half of that afterwards. */
    @Test
    void longStatementsTakeTurnsAndLeaveNothingBehind() {
        List<CompletableFuture<Long>> counts = IntStream.range(0, 6)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> {
                            try (Sql own = cluster.connect()) {
                                return own.longValue(countOfValues(250_000));
                            }
                        },
                        Thread.ofVirtual()::start))
                .toList();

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

    private static String countOfValues(int count) {
        return "SELECT count(*) FROM (VALUES %s)".formatted(String.join(",", Collections.nCopies(count, "1")));
    }

    private static long iteration() {
        return sql.longValue("SELECT coalesce(max(iteration), 0) FROM system.jobs");
    }
}
