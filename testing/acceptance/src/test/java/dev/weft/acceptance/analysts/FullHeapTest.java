package dev.weft.acceptance.analysts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.trino.jdbc.TrinoConnection;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short requests that stand for more memory or time than the smallest node has. Each fails alone, or gives the right answer. */
final class FullHeapTest {
    private static final String WIDE_ROW = rowOf(100);
    private static final String MEGABYTE = "SELECT rpad('', 1000000 + n, 'x') a FROM TABLE(sequence(1, 1)) t(n)";

    @RegisterExtension
    static final SmallestNodes NODES = new SmallestNodes(1);

    private final LocalCluster cluster = NODES.cluster();
    private final Sql sql = NODES.sql();

    /** The result grows smoothly to more than the heap, so that the refusal must come from a checkpoint within the cast. */
    @ParameterizedTest
    @ValueSource(strings = {"TRY_CAST(%s AS %s)", "TRY(CAST(%s AS %s))"})
    void aRefusalOfMemoryIsNeverTakenForABadValue(String cast) {
        String type = IntStream.range(5, 17)
                .mapToObj(size -> "f%d array(%s)".formatted(size, rowOf(10)))
                .collect(joining(", ", "array(row(", "))"));
        String element = IntStream.range(5, 17)
                .mapToObj(size -> "[" + "{},".repeat(size - 1) + "{}]")
                .collect(joining(",", "[", "]"));
        String elements = "flatten(transform(sequence(1, %s), i -> repeat(JSON '" + element + "', 1000)))";
        String length = "SELECT cardinality(" + cast.formatted(elements, type) + ") FROM TABLE(sequence(1, 1)) t(n)";

        assertThat(sql.longValue(length.formatted("1"))).isEqualTo(1000);
        for (String thousands : List.of("50", "49 + n")) {
            assertThatThrownBy(() -> sql.rows(length.formatted(thousands))).hasMessageContaining("memory limit");
        }
    }

    @AfterEach
    void theSampleDataStillFits() {
        assertThat(sql.longValue("SELECT count(*) FROM tpch.tiny.nation")).isEqualTo(25);
    }

    /** Each takes the place of the one that it is computed from, so the forty that end as numbers are never held together. */
    @Test
    void largeConstantsAreRefusedOnlyIfThePlanWouldKeepThem() {
        List<String> texts = IntStream.range(0, 40)
                .mapToObj("rpad('%d', 4000000, 'x')"::formatted)
                .toList();

        assertThatThrownBy(() -> sql.rows("SELECT name FROM tpch.tiny.nation WHERE strpos(name, %s) > 0"
                        .formatted(String.join(") > 0 OR strpos(name, ", texts))))
                .hasMessageContaining("constants exceed the memory limit");
        assertThat(sql.longValue(texts.stream().collect(joining(") + length(", "SELECT length(", ")"))))
                .isEqualTo(160_000_000);
    }

    /** The list of its instructions takes 80 MB more in one step. Where that only just fits, the heap is full and the node may end. */
    @Test
    void aHungryPlanningIsStoppedWhileTheHeapHasRoomForItsNextStep(@TempDir Path folder) throws IOException {
        Path log = folder.resolve("collections");
        cluster.node(0).jcmd("VM.log what=gc output=" + log);

        assertThatThrownBy(
                        () -> sql.rows(
                                "SELECT * FROM (VALUES 1, 2) t(n) MATCH_RECOGNIZE (MEASURES count(*) AS c PATTERN (A{2000000000}) DEFINE A AS n < 0)"))
                .hasMessageContaining("exceeds the memory limit");

        cluster.node(0).jcmd("VM.log what=all=off output=" + log);
        assertThat(Pattern.compile("->(\\d+)M")
                        .matcher(Files.readString(log))
                        .results()
                        .map(left -> Integer.parseInt(left.group(1))))
                .as("the megabytes that each collection left, of 494")
                .isNotEmpty()
                .allMatch(megabytes -> megabytes + 80 < 494 * 0.95);
    }

    /** The builders of all hundred fields grow at the same row. */
    @Test
    void aConstantThatIsCastToWideRowsEndsNoNode() {
        String text = "replace(replace('[' || rpad('', %d, 'x') || '{}]', 'x', rpad('', 1000, 'y')), 'y', '{},')";
        String cast = "SELECT cardinality(TRY(CAST(json_parse(" + text + ") AS array(" + WIDE_ROW + "))))";

        assertThat(sql.longValue(cast.formatted(1))).isEqualTo(1001);
        for (int thousands : List.of(550, 650)) {
            assertThatThrownBy(() -> sql.rows(cast.formatted(thousands))).hasMessageContaining("memory limit");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 10_000_000})
    void groupsWhoseStatesAreLargeFromTheStartFailAlone(int buckets) {
        String histograms =
                "SELECT count(h) FROM (SELECT numeric_histogram(%d, orderkey) h FROM tpch.tiny.orders GROUP BY custkey)";

        assertThat(sql.longValue(histograms.formatted(100))).isEqualTo(1000);
        assertThatThrownBy(() -> sql.rows(histograms.formatted(buckets))).hasMessageContaining("memory limit");
    }

    /** The engine holds the text once for all rows, until they are sorted, sent to the client, or shared out among tasks. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a FROM %s",
                "SELECT cardinality(array_agg(a ORDER BY k)) FROM %s",
                "SELECT max(length(b)) FROM (SELECT lag(a) OVER (ORDER BY k) b FROM %s)",
                "SELECT max(length(a)) FROM (SELECT a, row_number() OVER (PARTITION BY k) r FROM %s) WHERE r = 1"
            })
    void copiesOfOneLargeValueFailAlone(String query) {
        String rows = "(SELECT a, k FROM (%s), UNNEST(sequence(1, %%d)) u(k))".formatted(MEGABYTE);

        assertThat(sql.rows(query.formatted(rows.formatted(2)))).isNotEmpty();
        assertThatThrownBy(() -> sql.rows(query.formatted(rows.formatted(8000))))
                .hasMessageContaining("memory limit");
    }

    /** Each piece of the page holds the text once, so they take far less than the 480 MB that they stand for. */
    @Test
    void aSharedValueWhoseCopiesFitIsStillSent() {
        assertThat(sql.column("""
                SELECT a FROM (SELECT rpad('', 60000 + n, 'x') a FROM TABLE(sequence(1, 1)) t(n)), UNNEST(sequence(1, 8000)) u(k)
                ORDER BY k OFFSET 7999""")).hasSize(1);
    }

    @Test
    void aRowWhoseColumnsAllRepeatALargeValueIsNotStored(@TempDir Path folder) {
        sql.execute("CREATE CATALOG folder USING parquet WITH (location = '%s')".formatted(folder));
        for (String table : List.of("weft.main.repeating", "folder.main.repeating")) {
            String create = "CREATE TABLE " + table + " AS SELECT %s FROM (" + MEGABYTE + ")";

            assertThatThrownBy(() -> sql.execute(create.formatted(copiesOfA(600))))
                    .hasMessageContaining("A row exceeds the memory limit");
            sql.execute(create.formatted(copiesOfA(10)));
        }
    }

    @Test
    void aSourceOfMillionsOfNumbersInARowIsRefused() {
        String vector = "SELECT flatten(repeat(sequence(n, n + 9999), 6)) a, n % 2 y FROM TABLE(sequence(1, 2)) t(n)";

        assertThatThrownBy(() -> sql.execute("CREATE MODEL vast WITH (label = 'y') AS SELECT %s, y FROM (%s)"
                        .formatted(copiesOfA(100), vector)))
                .hasMessageContaining("shorten its arrays, maps or texts");
    }

    /** It would stay in a library's loops for days, on its first row. */
    @Test
    void aLoopOverNumbersNeitherFreezesTheNodeNorOutlivesItsQuery() {
        String query = """
                SELECT sum(reduce(sequence(1, 10000), 0e0, (s, i) ->
                    reduce(sequence(1, 10000), s, (u, j) -> u + inverse_beta_cdf(1e12 - n - i, 1e12 - j, 0.5), u -> u), s -> s))
                FROM TABLE(sequence(1, 100)) t(n)""";
        CompletableFuture<?> spinning = CompletableFuture.runAsync(
                () -> {
                    try (Sql own = Sql.connect(cluster.jdbcUrl(0), "spinner")) {
                        own.rows(query);
                    }
                },
                Thread.ofVirtual()::start);
        // A dump of the threads needs a safepoint, as a collection does.
        Await.until("it spins", this::isInLibrary);

        sql.column("SELECT query_id FROM system.runtime.queries WHERE user = 'spinner' AND \"end\" IS NULL")
                .forEach(id -> sql.execute("CALL system.runtime.kill_query('%s', 'Enough')".formatted(id)));

        assertThatThrownBy(spinning::join).hasMessageContaining("Enough");
        Await.until("it has stopped", Duration.ofSeconds(30), () -> !isInLibrary());
        assertThat(cluster.node(0).jcmd("VM.flags")).contains("-XX:+UseCountedLoopSafepoints");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format_datetime(now(), %s)",
                "parse_datetime('', %s)",
                "date_format(now(), %s)",
                "date_parse('', %s)"
            })
    void patternsOfDatesWhichAreKeptForGoodAreShort(String call) {
        for (String length : List.of("4000", "4000 + n")) {
            String query = "SELECT " + call.formatted("rpad('', %s, '- ')".formatted(length))
                    + " FROM TABLE(sequence(1, 2)) t(n)";
            assertThatThrownBy(() -> sql.rows(query)).hasMessageContaining("at most 256 bytes");
        }
    }

    /** The date library keeps the names of months for each language that it has met. */
    @Test
    void madeUpLanguagesLeaveNothingBehind() throws SQLException {
        String symbols = "org.joda.time.chrono.GJLocaleSymbols";
        long before = instances(cluster.node(0), symbols);
        for (int each = 0; each < 20; each++) {
            try (Sql own = cluster.connect()) {
                own.connection().unwrap(TrinoConnection.class).setLocale(Locale.forLanguageTag("de-AT-x-made" + each));
                assertThat(own.column("SELECT format_datetime(TIMESTAMP '2026-01-01', 'MMMM')"))
                        .containsExactly("Jänner");
            }
        }

        assertThat(instances(cluster.node(0), symbols)).isLessThanOrEqualTo(before + 1);
    }

    @Test
    void preparedStatementsAreBoundedTogether() throws IOException, InterruptedException {
        assertThat(postWithPrepared(3).statusCode()).isEqualTo(200);
        assertThat(postWithPrepared(40).body()).contains("1 MB in all");
    }

    @Test
    void aHeaderOfMillionsOfObjectsIsNotReadIntoATree(@TempDir Path folder) throws IOException {
        sql.execute(
                "CREATE MODEL empty WITH (label = 'y') AS SELECT * FROM (VALUES (1e0, true), (2e0, false)) t(x, y)");
        byte[] header = ("{\"a\":[" + "{},".repeat(5_500_000) + "{}]}").getBytes(UTF_8);
        Path file = Files.write(
                folder.resolve("hostile.safetensors"),
                ByteBuffer.allocate(Long.BYTES + header.length)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putLong(header.length)
                        .put(header)
                        .array());

        assertThat(cluster.weft("import", "empty", file.toString()).err()).contains("memory limit");
    }

    @Test
    void aUserWhoHoldsAllTheMemoryForLongStatementsGivesWay() throws SQLException {
        try (Sql greedy = Sql.connect(cluster.jdbcUrl(0), "greedy");
                Statement held = greedy.connection().createStatement()) {
            ResultSet unread =
                    held.executeQuery("SELECT comment FROM tpch.sf1.orders /* %s */".formatted(",".repeat(500_000)));
            unread.next();

            assertThat(sql.longValue("SELECT count(*) FROM (VALUES 1%s)".formatted(",1".repeat(40_000))))
                    .isEqualTo(40_001);

            assertThatThrownBy(() -> {
                        while (unread.next()) {
                            // What had reached the client comes first.
                        }
                    })
                    .hasMessageContaining("more than your share");
        }
    }

    @Test
    void workersKeepAsFewCompiledExpressionsAsGateways() {
        try (Sql own = cluster.connect()) {
            own.execute("SET SESSION small_queries_on_gateway = false");
            for (int query = 0; query < 20; query++) {
                own.rows(IntStream.range(100 * query + 2, 100 * query + 102)
                        .mapToObj("sum(nationkey * %d)"::formatted)
                        .collect(joining(", ", "SELECT ", " FROM tpch.tiny.customer")));
            }
        }

        assertThat(instances(cluster.node(1), "io.airlift.bytecode.DynamicClassLoader"))
                .isBetween(500L, 1700L);
    }

    /** Each connector of Iceberg has a thread of its own. */
    @Test
    void theConnectorsOfKeysThatWereReplacedAreShutDown(@TempDir Path lake) {
        String attach =
                "CREATE OR REPLACE CATALOG lake USING iceberg WITH (location = '%s', \"s3.aws-secret-key\" = 'key')"
                        .formatted(lake);
        Runnable replaceKey = () -> {
            sql.execute(attach);
            assertThat(sql.longValue("SELECT sum(x) FROM lake.main.t")).isEqualTo(1);
        };
        sql.execute(attach);
        sql.execute("CREATE TABLE lake.main.t AS SELECT 1 x");
        try (Sql early = cluster.connect()) {
            early.execute("START TRANSACTION");
            early.rows("TABLE lake.main.t");
            IntStream.range(0, 12).forEach(_ -> replaceKey.run());

            Await.until("few are left", Duration.ofSeconds(90), () -> {
                replaceKey.run();
                return cluster.nodes().stream()
                        .allMatch(node -> instances(node, "io.trino.plugin.iceberg.IcebergConnector") < 12);
            });

            assertThat(early.rows("TABLE lake.main.t")).hasSize(1);
        }
    }

    private boolean isInLibrary() {
        return cluster.nodes().stream().anyMatch(node -> node.threadDump().contains("ContinuedFraction"));
    }

    private static long instances(LocalNode node, String className) {
        return node.jcmd("GC.class_histogram")
                .lines()
                .map(line -> line.trim().split(" +"))
                .filter(fields -> fields.length > 3 && fields[3].equals(className))
                .mapToLong(fields -> Long.parseLong(fields[1]))
                .sum();
    }

    private HttpResponse<String> postWithPrepared(int count) throws IOException, InterruptedException {
        byte[] text = ("SELECT 7 --" + "x".repeat(250_000)).getBytes(UTF_8);
        var zstd = ZstdCompressor.create();
        byte[] packed = new byte[zstd.maxCompressedLength(text.length)];
        int length = zstd.compress(text, 0, text.length, packed, 0, packed.length);
        String value = URLEncoder.encode(
                "$zstd:" + Base64.getUrlEncoder().encodeToString(Arrays.copyOf(packed, length)), UTF_8);
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(cluster.server(0).resolve("/v1/statement"))
                            .header("X-Trino-User", "preparer")
                            .header(
                                    "X-Trino-Prepared-Statement",
                                    IntStream.range(0, count)
                                            .mapToObj(each -> "p" + each + "=" + value)
                                            .collect(joining(",")))
                            .POST(HttpRequest.BodyPublishers.ofString("SELECT 1"))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private static String copiesOfA(int count) {
        return IntStream.range(0, count).mapToObj("a AS c%d"::formatted).collect(joining(", "));
    }

    private static String rowOf(int fields) {
        return IntStream.range(0, fields).mapToObj("a%d bigint"::formatted).collect(joining(", ", "row(", ")"));
    }
}
