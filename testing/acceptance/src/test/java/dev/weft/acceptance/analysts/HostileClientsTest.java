package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import dev.weft.harness.hostile.Attack;
import dev.weft.harness.hostile.Siege;
import dev.weft.harness.hostile.Target;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever clients send to the smallest of gateways, it stays up, serves the others, and its job keeps its attempt. */
final class HostileClientsTest {
    private static final String JOIN = "SELECT count(DISTINCT b.n) FROM numbers a JOIN numbers b ON a.n = b.n";

    /** Frames of a query's work. The generated class that only names Trino's release is also on the stacks of idle threads. */
    private static final Pattern AT_WORK = Pattern.compile(
            "TurnRunner\\$Turn\\.take|io\\.trino\\.(sql\\.(planner|ir)|\\$gen\\.(?!Trino_))|IrExpressionOptimizer");

    private static LocalCluster cluster;
    private static Sql admin;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(2).gateways(1).threads(1).memory("1536M").start();
        admin = as("admin");
        admin.execute("CREATE TABLE numbers AS SELECT n, n % 2 AS odd FROM UNNEST(sequence(1, 10000)) t(n)");
        admin.execute("CREATE MODEL parity WITH (label = 'odd', hidden = ARRAY[8]) AS SELECT * FROM numbers");
        admin.execute("TRAIN MODEL parity FOR INTERVAL '1' HOUR WITH (wait = false, nodes = 2)");
        awaitProgress();
    }

    @AfterEach
    void theNodesAndTheJobAreAsTheyWere() {
        assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
        awaitProgress();
        // Only the job that a test stops on purpose may have closed an attempt.
        List<String> stopped = admin.column("SELECT job_id FROM system.jobs WHERE model = 'endless'").stream()
                .map("Job %s closes attempt 1: the job is over"::formatted)
                .toList();
        assertThat(cluster.node(0).log().lines())
                .filteredOn(line -> line.contains("closes attempt"))
                .allMatch(line -> stopped.stream().anyMatch(line::endsWith));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** Each goes on for more requests than once ended a gateway or locked it. */
    @ParameterizedTest
    @CsvSource({
        "JOINS, 3000",
        "UNPOLLED_TEXTS, 600",
        "LONG_TEXTS, 1000",
        "LEFT_OPEN, 1500",
        "LEFT_OPEN_BY_MANY, 2500",
        "SLOW_BODIES, 600",
        "ENDLESS_HEADERS, 600",
        "UNREAD_REPLIES, 100",
        "NESTING, 600",
        "SPINNING, 40"
    })
    void othersAreServedDuringAnAttack(Attack attack, int requests) {
        try (Siege siege = attack.start(Target.trusting(cluster.server(0), JOIN));
                Sql modest = as("modest_" + attack)) {
            Await.until("the attack is in full swing", () -> siege.blows() >= requests);
            for (int key = 1; key <= 3; key++) {
                assertThat(modest.longValue("SELECT odd FROM numbers WHERE n = " + key))
                        .isEqualTo(key % 2);
            }
            assertThat(modest.value("SELECT state FROM system.jobs WHERE model = 'parity'"))
                    .isEqualTo("running");
            assertThat(modest.rows("SELECT max(version) FROM parity.versions")).hasSize(1);
            assertThat(modest.rows("SELECT max(iteration) FROM parity.history")).hasSize(1);
            assertThat(admin.longValue(JOIN)).isEqualTo(10_000);
        }
        Await.until(
                "the attackers' statements have ended",
                () -> running("user LIKE 'stranger%'").isEmpty());
    }

    @Test
    void whatCannotBeServedSoonIsRefusedWithAdviceAndTheRestIsAnswered() {
        List<CompletableFuture<String>> outcomes = IntStream.range(0, 300)
                .mapToObj(user -> outcome("crowd" + user, JOIN))
                .toList();
        assertThat(outcomes.stream().map(CompletableFuture::join).distinct())
                .containsExactlyInAnyOrder(
                        "10000",
                        "Too many small joins and scorings are waiting; nothing was changed, and the statement can be retried");
    }

    /**
     * They spin in a row's lambdas, in those of a constant, in a routine's one long loop and its many short ones, in the
     * optimizer, in loops that call nothing, within one call of a function, within one page of a window, and where Trino
     * interrupts nobody.
     */
    static Stream<String> spinningQueries() {
        String tables = IntStream.range(1, 200)
                .mapToObj(each -> " JOIN numbers t%d ON t%<d.n = t%d.n".formatted(each, each - 1))
                .collect(Collectors.joining());
        String shortLoops = Stream.of("a", "b", "c", "d", "e")
                .map("SET %1$s = 0; WHILE %1$s < 900 DO SET %1$s = %1$s + 1; "::formatted)
                .collect(Collectors.joining());
        String bareLoops = IntStream.range(0, 40)
                .mapToObj(
                        "SET a%1$d = true; SET b%1$d = true; WHILE a%1$d DO SET a%1$d = b%1$d; SET b%1$d = false; "
                                ::formatted)
                .collect(Collectors.joining());
        String flags =
                IntStream.range(0, 40).mapToObj("a%1$d, b%1$d"::formatted).collect(Collectors.joining(", "));
        String search = "strpos(rpad('', 9000000 + %s, 'a'), rpad('', 900000, 'a') || 'b')";
        return Stream.of(
                Attack.SPIN,
                "SELECT reduce(sequence(1, 9999), 0e0, (s, x) -> reduce(sequence(1, 9999), s,"
                        + " (t, y) -> reduce(sequence(1, 9999), t, (u, z) -> u + z, u -> u), t -> t), s -> s)",
                "WITH FUNCTION spin(n bigint) RETURNS bigint BEGIN WHILE n > 0 DO SET n = n % 7 + 1; END WHILE; RETURN n; END"
                        + " SELECT sum(spin(n)) FROM numbers",
                "WITH FUNCTION spin(n bigint) RETURNS bigint BEGIN DECLARE a, b, c, d, e bigint; " + shortLoops
                        + "SET n = n % 7 + e; " + "END WHILE; ".repeat(5)
                        + "RETURN n; END SELECT sum(spin(n)) FROM numbers",
                "SELECT count(*) FROM numbers t0" + tables,
                "WITH FUNCTION spin(n bigint) RETURNS bigint BEGIN DECLARE " + flags + " boolean; " + bareLoops
                        + "END WHILE; ".repeat(40) + "RETURN n; END SELECT sum(spin(n)) FROM numbers",
                "SELECT count(*) FROM numbers WHERE rpad('', 9000000 + n, 'a') LIKE '%' || rpad('', 50000 + n, 'a_') || 'b%'",
                "SELECT max(json_exists('[' || rpad('', 2000 + 2 * n, '1,') || '1]',"
                        + " 'lax $[*]?(exists($[*]?(exists($[*]?(exists($[*]?(@ > 2)))))))')) FROM numbers",
                "SELECT max(" + search.formatted("n") + ") FROM numbers",
                "SELECT max(length(word_stem(rpad('', 4000000 + n, 'ß'), 'de'))) FROM numbers",
                "SELECT max(CAST(rpad('0.', 9000000 + n, '9') AS decimal(38, 2))) FROM numbers",
                "SELECT count(*) FROM (SELECT a.n FROM numbers a, numbers b WHERE b.n <= 30)"
                        + " MATCH_RECOGNIZE (ORDER BY n MEASURES count(*) AS c PATTERN (A* B) DEFINE B AS n < 0)",
                "SELECT * FROM (VALUES " + search.formatted("random(2)") + ")",
                "CALL system.runtime.kill_query(CAST(" + search.formatted("0") + " AS varchar), '')");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("spinningQueries")
    void aKilledQueryStopsUsingProcessors(String text) {
        double before = queryCpuSeconds();
        CompletableFuture<String> spinning = outcome("spinner", text);
        Await.until("it spins", () -> queryCpuSeconds() > before + 1.5);
        running("user = 'spinner'")
                .forEach(id -> admin.execute("CALL system.runtime.kill_query('%s', 'Enough')".formatted(id)));
        assertThat(spinning.join()).contains("Enough");
        awaitIdleThreads();
    }

    @Test
    void aLoopThatCallsNoFunctionIsHeldToTheQuota() {
        assertIsHeldToTheQuota(
                "WITH FUNCTION spin(n bigint) RETURNS bigint BEGIN WHILE true DO SET n = n; END WHILE; RETURN n; END"
                        + " SELECT sum(spin(n)) FROM numbers",
                "TurnRunner$Turn.pause(");
    }

    @Test
    void soIsAConstantThatIsComputedWhileItsStatementIsPlanned() {
        assertIsHeldToTheQuota(
                "SELECT reduce(sequence(1, 9999), 0e0, (s, x) -> reduce(sequence(1, 9999), s,"
                        + " (t, y) -> reduce(sequence(1, 9999), t, (u, z) -> u + z, u -> u), t -> t), s -> s)",
                "TIMED_WAITING",
                "keepToQuota");
    }

    @Test
    void soAreRowsThatAreComputedWhileTheirTaskIsPlanned() {
        assertIsHeldToTheQuota(
                "SELECT * FROM (VALUES strpos(rpad('', 9000000 + random(2), 'a'), rpad('', 900000, 'a') || 'b'))",
                "TIMED_WAITING (sleeping)",
                "StringFunctions");
    }

    /** Waits until the dump of one thread has all these signs, and then kills the query. */
    private static void assertIsHeldToTheQuota(String endless, String... signs) {
        CompletableFuture<String> spinning = outcome("looper", endless);
        try {
            Await.until(
                    "it is paused",
                    () -> cluster.nodes().stream()
                            .flatMap(node -> Stream.of(node.threadDump().split("\n\n")))
                            .anyMatch(thread -> Stream.of(signs).allMatch(thread::contains)));
        } finally {
            running("user = 'looper'")
                    .forEach(id -> admin.execute("CALL system.runtime.kill_query('%s', 'Enough')".formatted(id)));
        }
        assertThat(spinning.join()).contains("Enough");
        awaitIdleThreads();
    }

    /** These are spelled out while their task is planned, where Trino counts no memory. */
    @ParameterizedTest
    @ValueSource(strings = {"PERMUTE(A, B, C, D, E, F, G, H, I, J, K, L)", "A{2000000000}"})
    void aRowPatternThatWouldFillTheHeapIsBlamed(String pattern) {
        assertThat(outcome(
                                "matcher",
                                "SELECT * FROM numbers MATCH_RECOGNIZE (ORDER BY n MEASURES count(*) AS c PATTERN (%s) DEFINE A AS n < 0)"
                                        .formatted(pattern))
                        .join())
                .contains("exceeds the memory limit");
    }

    @Test
    void aRowPatternThatOverflowsTheStackIsBlamed() {
        assertThat(outcome(
                                "matcher",
                                "SELECT * FROM numbers MATCH_RECOGNIZE (PARTITION BY n MEASURES count(*) AS c PATTERN (A{0,200000}) DEFINE A AS n < 0)")
                        .join())
                .contains("a row pattern that is too long")
                .doesNotContain("retried");
    }

    /** A model's source is run by the system, as a query that is outside the clients' quota. */
    @Test
    void anEndlessSourceHoldsUpNobodyAndCanBeStopped() {
        String model = """
                CREATE MODEL %s WITH (label = 'linestatus') AS
                SELECT linestatus, IF(size = 1, 0, reduce(sequence(1, size), orderkey * 1e0, (s, x) -> reduce(sequence(1, size), s,
                    (t, y) -> reduce(sequence(1, size), t, (u, z) -> u + z, u -> u), t -> t), s -> s)) AS x
                FROM tpch.tiny.lineitem, sizes""";
        admin.execute("CREATE TABLE sizes AS SELECT 1 size");
        admin.execute(model.formatted("endless"));
        admin.execute("UPDATE sizes SET size = 9999");

        admin.execute("TRAIN MODEL endless FOR 1 ITERATIONS WITH (wait = false)");
        List<CompletableFuture<String>> creations = IntStream.range(0, 4)
                .mapToObj(each -> outcome("modeller" + each, model.formatted("endless" + each)))
                .toList();
        Await.until(
                "a node has more endless turns than its engine has threads",
                () -> cluster.nodes().stream()
                        .anyMatch(node -> node.threadDump().split("ArrayReduceFunction.reduce").length > 3 * 4 + 1));
        assertThat(admin.longValue(JOIN)).isEqualTo(10_000);

        admin.execute("STOP TRAINING endless");
        running("user LIKE 'modeller%' AND source <> 'weft'")
                .forEach(id -> admin.execute("CALL system.runtime.kill_query('%s', 'Enough')".formatted(id)));
        assertThat(creations).allSatisfy(creation -> assertThat(creation.join()).contains("Enough"));
        awaitIdleThreads();
    }

    private static void awaitIdleThreads() {
        Await.until(
                "no thread works for a query",
                Duration.ofSeconds(30),
                () -> cluster.nodes().stream().map(LocalNode::threadDump).noneMatch(AT_WORK.asPredicate()));
    }

    @Test
    void nestingHasALimit() {
        assertThatThrownBy(() -> admin.run("SELECT " + "(".repeat(501) + "1" + ")".repeat(501)))
                .hasMessageContaining("at most 500 deep");
        assertThat(admin.value("SELECT length('%1$s') -- %1$s".formatted("(".repeat(600))))
                .isEqualTo(600L);
    }

    @Test
    void aTypeThatDoublesIsRefused() {
        assertThat(admin.rows(typeThatDoubles(5))).hasSize(1);
        assertThatThrownBy(() -> admin.run(typeThatDoubles(17))).hasMessageContaining("nest fewer rows");
        for (String use : List.of("typeof(x) IS NULL", "x + 1")) {
            for (int levels : List.of(24, 30)) {
                assertThatThrownBy(() -> admin.run("SELECT %s FROM (%s)".formatted(use, typeThatDoubles(levels))))
                        .hasMessageContaining("nest fewer rows");
            }
        }
        awaitIdleThreads();
    }

    private static String typeThatDoubles(int levels) {
        return "SELECT row(x, x) x FROM (".repeat(levels) + "SELECT rand() x" + ")".repeat(levels);
    }

    /** The compiled form of each statement holds 20 MB of constants, so together they would be more than the heap. */
    @Test
    void whatTheEngineRemembersOfStatementsMakesRoomForOthers() {
        for (int statement = 0; statement < 30; statement++) {
            String searches = IntStream.range(20 * statement, 20 * statement + 20)
                    .mapToObj("strpos(rpad('%d', 1000000, 'a'), CAST(n AS varchar))"::formatted)
                    .collect(Collectors.joining(", "));
            assertThat(admin.rows("SELECT " + searches + " FROM numbers WHERE n = 1"))
                    .hasSize(1);
        }
    }

    @Test
    void routinesThatDoubleEachOtherAreRefused() {
        String doublings = IntStream.range(1, 45)
                .mapToObj(
                        each -> ", FUNCTION f%d(n bigint) RETURNS bigint RETURN f%d(f%<d(n))".formatted(each, each - 1))
                .collect(Collectors.joining());
        String routines = "WITH FUNCTION f0(n bigint) RETURNS bigint RETURN n + 1" + doublings;
        assertThat(admin.longValue(routines + " SELECT max(f10(n)) FROM numbers"))
                .isEqualTo(10_000 + 1024);
        for (String query : List.of(" SELECT max(f44(n)) FROM numbers", " SELECT f44(1)")) {
            assertThatThrownBy(() -> admin.run(routines + query)).hasStackTraceContaining("at most 10000 calls");
        }
    }

    @Test
    void columnsThatMultiplyAreRefused() {
        assertThat(admin.longValue(columnsThatMultiply(3))).isEqualTo(1);
        assertThatThrownBy(() -> admin.run(columnsThatMultiply(9)))
                .hasMessageContaining("Planning this statement would exceed");
    }

    /** The last statement grows until it has all the memory for long statements, so it would notice if another held some. */
    @Test
    void aLongStatementThatTheEngineHasForgottenHoldsNoMemory() {
        try (Sql forgotten = as("forgotten")) {
            forgotten.run("SELECT 1 --" + ",".repeat(200_000));
        }
        // The engine remembers the last hundred statements, and each of these questions is one more.
        Await.until(
                "it is forgotten",
                () -> admin.longValue("SELECT count(*) FROM system.runtime.queries WHERE user = 'forgotten'") == 0);
        assertThatThrownBy(() -> admin.run(columnsThatMultiply(9)))
                .hasMessageContaining("Planning this statement would exceed");
    }

    private static String columnsThatMultiply(int levels) {
        return "SELECT count(*) FROM (" + "SELECT *, *, *, *, *, *, *, *, *, * FROM (".repeat(levels) + "SELECT 1"
                + ")".repeat(levels + 1);
    }

    @Test
    void recursionsThatBuildOnEachOtherAreRefusedAlsoInAViewOrAModel() {
        String recursions = IntStream.range(1, 9)
                .mapToObj(each -> ", t%1$d(n) AS (SELECT n FROM t%2$d UNION ALL SELECT n + 1 FROM t%1$d WHERE n < 3)"
                        .formatted(each, each - 1))
                .collect(Collectors.joining("", "WITH RECURSIVE t0(n) AS (SELECT 1)", ""));
        assertThat(admin.longValue(recursions + " SELECT count(*) FROM t1")).isEqualTo(3);
        for (String form : List.of(
                "%s",
                "CREATE VIEW recursions AS %s", "CREATE MODEL recursions WITH (label = 'y') AS SELECT * FROM (%s)")) {
            assertThatThrownBy(() -> admin.run(form.formatted(recursions + " SELECT n, n > 1 AS y FROM t8")))
                    .hasMessageContaining("Planning this statement would exceed");
        }
    }

    @Test
    void aViewCountsOnceForEachUse() {
        admin.execute("CREATE VIEW wordy AS SELECT 1 one WHERE length('%s') > 0".formatted("x".repeat(200_000)));
        assertThat(admin.longValue("SELECT count(*) FROM wordy, wordy")).isEqualTo(1);
        assertThatThrownBy(() -> admin.run("SELECT count(*) FROM wordy" + ", wordy".repeat(100)))
                .hasMessageContaining("Planning this statement would exceed")
                .hasMessageNotContaining("stored view");
        admin.execute("DROP VIEW wordy");
    }

    /** The history of queries keeps each one's error, several times over. */
    @Test
    void errorsThatQuoteHugeValuesAreShortened() {
        for (int round = 0; round < 3; round++) {
            for (String failing : List.of("fail(%s)", "CAST(%s AS integer)")) {
                String query = "SELECT %s FROM numbers WHERE n = 1"
                        .formatted(failing.formatted("lpad('end', 4000000 + n, 'a')"));
                assertThat(outcome("quoter", query).join())
                        .hasSizeLessThan(21_000)
                        .contains("a ... a", "aend");
            }
        }
    }

    @Test
    void oneUserCannotFillTheCatalog() {
        try (Sql hoarder = as("hoarder")) {
            hoarder.execute("CREATE SCHEMA hoard");
            String view = "CREATE VIEW hoard.v%d COMMENT '" + "x".repeat(800_000) + "' AS SELECT 1 one";
            assertThatThrownBy(() -> IntStream.range(0, 850).forEach(each -> hoarder.execute(view.formatted(each))))
                    .hasMessageContaining("hoarder owns more of the catalog than is left");
            try (Sql other = as("other")) {
                other.execute("CREATE TABLE still_possible AS SELECT 1 one");
            }
            hoarder.execute("DROP SCHEMA hoard CASCADE");
            hoarder.execute("CREATE VIEW possible_again AS SELECT 1 one");
        }
    }

    private static CompletableFuture<String> outcome(String user, String query) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Sql own = as(user)) {
                        return String.valueOf(own.value(query));
                    } catch (Sql.Failure e) {
                        return e.getMessage();
                    }
                },
                Thread.ofVirtual()::start);
    }

    private static double queryCpuSeconds() {
        return cluster.nodes().stream()
                .mapToDouble(node -> node.cpuSecondsOfThreads("turn")
                        + node.cpuSecondsOfThreads("Query-")
                        + node.cpuSecondsOfThreads("Task-")
                        + node.cpuSecondsOfThreads("query-execution"))
                .sum();
    }

    private static List<Object> running(String condition) {
        return admin.column("SELECT query_id FROM system.runtime.queries WHERE \"end\" IS NULL AND " + condition);
    }

    private static void awaitProgress() {
        String iteration = "SELECT coalesce(max(iteration), 0) FROM system.jobs WHERE model = 'parity'";
        long reached = admin.longValue(iteration);
        Await.until("the job goes on", () -> admin.longValue(iteration) > reached + 1);
    }

    private static Sql as(String user) {
        return Sql.connect(cluster.jdbcUrl(0), user);
    }
}
