package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.acceptance.tables.PlainClient.Exchange;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Shared results and the short path give what an ordinary query would, and never what it would have given earlier. */
class ShortcutsTest {
    private static final String JOIN =
            "SELECT count(*), sum(a.id * b.id %% %d) FROM items a JOIN items b ON a.kind = b.kind";

    /** Each list has the type of a column, and then literals. The first two are stored in it, and all are looked up. */
    private static final List<List<String>> TYPES = List.of(
            List.of("boolean", "true", "false", "BOOLEAN 'true'"),
            List.of("tinyint", "TINYINT '-128'", "TINYINT '7'", "7", "300"),
            List.of("smallint", "SMALLINT '-3'", "SMALLINT '7'", "SMALLINT '70000'"),
            List.of("integer", "-2147483648", "7", "BIGINT '7'", "7.0", "7.5", "7e0", "0x7", "99999999999"),
            List.of(
                    "bigint",
                    "9007199254740993",
                    "-9223372036854775808",
                    "9007199254740992e0",
                    "99999999999999999999",
                    "'x'"),
            List.of("real", "REAL '0.1'", "REAL '-0.0'", "0", "0.1", "1e-1", "REAL 'NaN'"),
            List.of("double", "DOUBLE 'NaN'", "-0e0", "0.0", "DOUBLE 'Infinity'"),
            List.of("decimal(5,2)", "1.50", "-0.01", "1.5", "1.501", "DECIMAL '1.5'"),
            List.of("decimal(30,5)", "1234567890123456789012345.00001", "2.0", "2"),
            List.of("varchar", "'it''s \"😀\"\n'", "''", "' '", "U&'\\0020'"),
            List.of("varchar(3)", "'abc'", "'a '", "'abcd'", "'a'", "CHAR 'a'"),
            List.of("char(3)", "CHAR 'a'", "CHAR 'abc'", "'a'", "'a  '"),
            List.of("varbinary", "X'00ff'", "X''", "X'0'"),
            List.of(
                    "date",
                    "DATE '2024-02-29'",
                    "DATE '1500-01-01'",
                    "DATE '2023-02-29'",
                    "TIMESTAMP '2024-02-29 00:00:00'"),
            List.of("time(6)", "TIME '23:59:59.999999'", "TIME '00:00:00'"),
            List.of(
                    "timestamp(9)",
                    "TIMESTAMP '1969-12-31 23:59:59.999999999'",
                    "TIMESTAMP '2024-03-31 02:30:00'",
                    "TIMESTAMP '2024-03-31 01:30:00 UTC'"),
            List.of(
                    "timestamp(3) with time zone",
                    "TIMESTAMP '2024-01-01 12:00:00 Asia/Tokyo'",
                    "TIMESTAMP '2024-06-01 00:00:00.123 UTC'",
                    "TIMESTAMP '2024-01-01 04:00:00'"),
            List.of(
                    "uuid",
                    "UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59'",
                    "UUID 'f2151fd2-7586-11e9-8f9e-2a86e4085a59'"),
            List.of("json", "JSON '{\"b\": 1, \"a\": [2]}'", "JSON 'null'"),
            List.of("array(real)", "ARRAY[REAL '1', REAL '2']", "ARRAY[REAL '3', REAL '4']"),
            List.of("map(varchar, integer)", "MAP(ARRAY['a'], ARRAY[1])", "MAP(ARRAY['b'], ARRAY[2])"),
            List.of("row(a integer, b varchar)", "ROW(1, 'x')", "ROW(2, 'y')", "ROW(2, NULL)"));

    private static Sql writer;
    private static PlainClient sharing;
    private static PlainClient direct;
    private static PlainClient ordinary;

    /** The writes go to another gateway than the reads. */
    @BeforeAll
    static void connect() {
        writer = LocalCluster.shared().connectToNewSchema("shortcuts");
        writer.execute("""
                CREATE TABLE items WITH (bucketed_by = ARRAY['id'], bucket_count = 2) AS
                SELECT id, id % 7 kind, 'item ' || CAST(id AS varchar) name, id / 8e0 price FROM UNNEST(sequence(1, 10000)) t(id)""");
        sharing = new PlainClient(LocalCluster.shared().server(1), Map.of("User-Agent", "Trino Python Client/0.336.0"))
                .with("User", "ann")
                .with("Catalog", "weft")
                .with("Schema", "shortcuts")
                .with("Time-Zone", "Europe/Berlin")
                .with("Client-Capabilities", "PARAMETRIC_DATETIME");
        direct = sharing.with("Session", "result_sharing=false");
        ordinary = sharing.with("Session", "result_sharing=false,small_queries_on_gateway=true");
    }

    @AfterAll
    static void close() {
        writer.close();
    }

    @Test
    void lookupsOfEveryTypeAreAnsweredAsQueriesAre() {
        writer.execute("CREATE TABLE typed (id integer, %s)"
                .formatted(eachType(
                        column -> "c" + column + " " + TYPES.get(column).getFirst())));
        for (int row : List.of(1, 2)) {
            writer.execute("INSERT INTO typed VALUES (%d, %s)"
                    .formatted(row, eachType(column -> TYPES.get(column).get(row))));
        }
        writer.execute("INSERT INTO typed (id) VALUES 3");
        SoftAssertions.assertSoftly(softly -> {
            for (int column = 0; column < TYPES.size(); column++) {
                List<String> literals =
                        TYPES.get(column).subList(1, TYPES.get(column).size());
                String key =
                        TYPES.get(column).getFirst().matches("(json|array|map|row).*") ? "id IN (1, 2, 3) AND" : "";
                compare(
                        softly,
                        "SELECT id, c%d, $ FROM typed WHERE %s c%d = $ ORDER BY 1".formatted(column, key, column),
                        literals);
            }
            compare(softly, "SELECT * FROM typed WHERE id = $", List.of("1", "2", "3", "4", "NULL"));
        });
    }

    @Test
    void lookupsOfEveryFormAreAnsweredAsQueriesAre() {
        writer.execute("CREATE VIEW dear AS SELECT id, upper(name) name FROM items WHERE price > 1");
        SoftAssertions.assertSoftly(softly -> {
            compare(softly, "SELECT * FROM dear WHERE id = $", List.of("9999", "2"));
            compare(
                    softly,
                    "SELECT * FROM items WHERE id IN (%s, $) ORDER BY id"
                            .formatted(IntStream.rangeClosed(3900, 4300)
                                    .mapToObj(String::valueOf)
                                    .collect(Collectors.joining(","))),
                    List.of("1", "10000"));
            compare(softly, "SELECT 10 / kind FROM items WHERE id = $", List.of("1", "7"));
            compare(
                    softly,
                    "SELECT kind, id FROM items WHERE id IN (6, 7, 8) ORDER BY $ DESC LIMIT $",
                    List.of("1", "2", "3"));
            compare(softly, "SELECT ROW(id, name)[$], id -$, - $ FROM items WHERE id = 5 /* 1 */", List.of("1", "2"));
            compare(
                    softly,
                    "SELECT transform(ARRAY[1], x -> x + id + $), TRY(1 / $) FROM items WHERE id = 5",
                    List.of("1", "0"));
            compare(
                    softly,
                    "SELECT id FROM items WHERE id = $ + 1 AND kind BETWEEN $ AND 3 AND name LIKE 'i%'",
                    List.of("1", "5"));
            compare(
                    softly,
                    "EXECUTE IMMEDIATE 'SELECT id, ''a'' FROM items WHERE id IN (?, 9) ORDER BY 1 LIMIT ?' USING $, $",
                    List.of("1", "2"));
        });
    }

    @Test
    void valuesOfWiderTypesThanTheirColumnsLoseNoRows() {
        writer.execute("CREATE TABLE narrow (id integer, whole integer, fraction real)");
        writer.execute("INSERT INTO narrow VALUES (1, 1, 1), (2, 2, REAL '-Infinity'), (3, NULL, NULL)");
        SoftAssertions.assertSoftly(softly -> {
            for (String condition : List.of("whole IS DISTINCT FROM $", "whole <> $", "fraction = $")) {
                compare(
                        softly,
                        "SELECT id FROM narrow WHERE id IN (1, 2, 3) AND %s ORDER BY id".formatted(condition),
                        List.of("BIGINT '1'", "1.0", "DOUBLE 'NaN'", "DOUBLE '-Infinity'"));
            }
        });
    }

    @Test
    void aPreparedLookupKeepsItsPlanUnderAnyName() {
        String byId = URLEncoder.encode("SELECT name FROM items WHERE id = ?", StandardCharsets.UTF_8);
        direct.with("Prepared-Statement", "s1=" + byId).run("EXECUTE s1 USING BIGINT '1'");
        Exchange second = Await.value(
                "the short path takes it",
                Await.PATIENCE,
                () -> {
                    String name = "s" + System.nanoTime();
                    return direct.with("Prepared-Statement", name + "=" + byId)
                            .run("EXECUTE %s USING BIGINT '2'".formatted(name));
                },
                next -> !next.computed());
        assertThat(second.rows()).isEqualTo("[[\"item 2\"]]");

        assertThat(direct.with("Prepared-Statement", "s2=" + byId.replace("name", "kind"))
                        .run("EXECUTE s2 USING BIGINT '2'")
                        .rows())
                .isEqualTo("[[2]]");
    }

    @Test
    void scoresFollowTheModelsVersions() {
        writer.execute(
                "CREATE MODEL shortcut_model WITH (label = 'kind', hidden = ARRAY[4]) AS SELECT price, kind FROM items");
        String score = "SELECT * FROM TABLE(predict('shortcut_model', TABLE(SELECT $ AS price)))";
        for (int round = 0; round < 2; round++) {
            writer.run("TRAIN MODEL shortcut_model FOR 20 ITERATIONS");
            SoftAssertions.assertSoftly(softly -> {
                compare(
                        softly,
                        "SELECT predict('shortcut_model', ROW(price)).prediction FROM items WHERE id = $",
                        List.of("3", "4"));
                compare(
                        softly,
                        "EXECUTE IMMEDIATE 'SELECT predict(?, CAST(ROW(?) AS ROW(price double)))' USING 'shortcut_model', $",
                        List.of("DOUBLE '3'", "NULL"));
                compare(softly, score, List.of("1.5", "DOUBLE '300'", "NULL", "'x'"));
                compare(
                        softly,
                        score.replace("SELECT $ AS price", "SELECT * FROM items WHERE id = $"),
                        List.of("3", "0"));
                compare(
                        softly,
                        score.replace("SELECT $ AS price", "SELECT * FROM (VALUES $, 2.25) t(price)")
                                + " ORDER BY price",
                        List.of("3", "1e0"));
            });
            assertSharedAndFresh(
                    score.replace("SELECT $ AS price", "items").replace("*", "max(prediction), max(model_version)"));
        }
        writer.execute("DROP MODEL shortcut_model");
        assertThat(direct.run(score.replace("$", "1.5")).rows()).contains("does not exist");
    }

    @Test
    void everyChangeShowsInTheNextStatement() {
        writer.execute("CREATE TABLE stock AS SELECT 1 id, 10 amount");
        for (String change : List.of(
                "CREATE VIEW shown AS SELECT * FROM stock",
                "UPDATE stock SET amount = 11",
                "INSERT INTO stock VALUES (1, 11)",
                "CREATE OR REPLACE VIEW shown AS SELECT id, -amount amount FROM stock",
                "CREATE OR REPLACE TABLE stock AS SELECT 5 amount, 1 id",
                "DELETE FROM stock")) {
            writer.execute(change);
            assertSharedAndFresh("SELECT sum(amount) FROM shown");
            SoftAssertions.assertSoftly(softly -> compare(softly, "SELECT * FROM shown WHERE id = $", List.of("1")));
        }
        writer.execute("DROP TABLE stock");
        assertThat(sharing.run("SELECT sum(amount) FROM shown").rows()).contains("does not exist");
        assertThat(direct.run("SELECT * FROM shown WHERE id = 1").rows()).contains("does not exist");
    }

    @Test
    void aClientThatIsNotKnownToReadTheFirstReplyGetsItsRowsInALaterOne() {
        PlainClient unknown = new PlainClient(sharing.gateway(), Map.of()).with("User", "ann");
        for (String sql : List.of(
                "SELECT count(DISTINCT kind) FROM weft.shortcuts.items",
                "SELECT id FROM weft.shortcuts.items WHERE id = 7")) {
            Await.until("a shortcut takes " + sql, () -> !unknown.run(sql).computed());
            JsonNode first = unknown.post(sql);
            assertThat(first.has("nextUri")).as(sql).isTrue();
            assertThat(unknown.finish(unknown.next(first)).rows()).isEqualTo("[[7]]");
        }
    }

    @Test
    void whatCanDifferIsNotShared() {
        writer.execute("CREATE VIEW mine AS SELECT current_user who FROM items");
        for (String sql : List.of(
                "SELECT max(who) FROM mine",
                "SELECT max(\"Random\" /* of */ ()) FROM items",
                "EXECUTE IMMEDIATE 'SELECT max(now()) FROM items'",
                "SELECT sum(id) FROM items TABLESAMPLE BERNOULLI (50)",
                "SELECT count(*) FROM items, system.runtime.nodes",
                "SELECT count(*) FROM \"items$files\"")) {
            assertThat(sharing.run(sql).outcome().error()).isEmpty();
            assertThat(sharing.run(sql).computed()).as(sql).isTrue();
        }
        String hour = "SELECT max(hour(from_unixtime(kind))) FROM items";
        assertThat(sharing.run(hour).rows()).isEqualTo("[[1]]");
        assertThat(sharing.with("Time-Zone", "Asia/Tokyo").run(hour).rows()).isEqualTo("[[9]]");
        assertThat(direct.run(hour).computed()).isTrue();
    }

    @Test
    void aTransactionKeepsItsSnapshot() {
        writer.execute("CREATE TABLE ledger AS SELECT 1 amount");
        String total = "SELECT sum(amount) FROM shortcuts.ledger";
        try (Sql inside = Sql.connectSharing(LocalCluster.shared().jdbcUrl(1), "ann");
                Sql outside = Sql.connectSharing(LocalCluster.shared().jdbcUrl(1), "ann")) {
            inside.execute("START TRANSACTION READ ONLY");
            assertThat(inside.longValue(total)).isEqualTo(1);
            writer.execute("INSERT INTO ledger VALUES 1");
            assertThat(List.of(outside.longValue(total), inside.longValue(total), outside.longValue(total)))
                    .containsExactly(2L, 1L, 2L);
        }
    }

    @Test
    void aCrowdIsAnsweredByFewQueriesAndEachIsAudited() {
        String sql = JOIN.formatted(11);
        List<JsonNode> posted = IntStream.range(0, 300)
                .mapToObj(user -> sharing.with("User", "crowd" + user).post(sql))
                .toList();
        List<Exchange> all;
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            all = posted.stream()
                    .map(reply -> CompletableFuture.supplyAsync(() -> sharing.finish(reply), threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
        assertThat(all)
                .extracting(Exchange::outcome)
                .containsOnly(ordinary.run(sql).outcome());
        // While the statements were being posted nobody asked after them, so one was passed over every half second.
        assertThat(all).filteredOn(Exchange::computed).hasSizeLessThan(100);
        Await.until(
                "all are in the audit log",
                () -> writer.longValue(
                                "SELECT count(*) FROM system.audit WHERE user LIKE 'crowd%' AND outcome = 'finished' AND detail = 'Uses weft.shortcuts.items'")
                        == 300);
    }

    @Test
    void theFirstAskerCannotHarmTheOthers() {
        List<Consumer<JsonNode>> misdeeds = List.of(
                _ -> {},
                sharing::next,
                reply -> sharing.delete(sharing.next(reply).get("nextUri")),
                reply -> {
                    for (; reply.has("nextUri"); reply = sharing.next(reply)) {
                        sharing.next(reply);
                    }
                },
                reply -> {
                    for (; reply.has("nextUri"); reply = sharing.next(reply)) {
                        if (reply.has("partialCancelUri")) {
                            sharing.delete(reply.get("partialCancelUri"));
                        }
                    }
                });
        for (int index = 0; index < misdeeds.size(); index++) {
            String sql = JOIN.formatted(20 + index);
            JsonNode first = sharing.post(sql);
            JsonNode second = sharing.with("User", "bob").post(sql);
            misdeeds.get(index).accept(first);
            assertThat(sharing.finish(second).outcome())
                    .isEqualTo(ordinary.run(sql).outcome());
        }
    }

    @Test
    void aCallOfFailFailsOnTheShortPathToo() {
        SoftAssertions.assertSoftly(softly -> {
            for (String form : List.of(
                    "SELECT coalesce(nullif(name, 'item 2'), fail('no name')) FROM items WHERE id = $",
                    "SELECT CASE kind WHEN 1 THEN name ELSE fail('kind ' || name) END FROM items WHERE id = $")) {
                compare(softly, form, List.of("1", "2", "8", "3"));
            }
        });
    }

    @Test
    void anOperandThatFailsBesideANullFailsOnTheShortPathToo() {
        SoftAssertions.assertSoftly(softly -> compare(
                softly,
                "SELECT nullif(if(kind > 0, name), CASE WHEN kind = 1 THEN name ELSE fail(name) END) FROM items WHERE id = $",
                List.of("1", "7")));
    }

    @Test
    void tryDoesNotCatchAnOperandThatAQuerySkips() {
        String lookup = "SELECT try(coalesce(nullif(kind, 0) + 10 / kind, 5)) FROM items WHERE id = 7";
        PlainClient.Outcome expected = ordinary.run(lookup).outcome();
        direct.run(lookup);
        SoftAssertions.assertSoftly(softly -> compare(
                softly, "SELECT coalesce(try(kind + 10 / kind), 5) FROM items WHERE id = $", List.of("1", "7")));

        for (int repeat = 0; repeat < 5; repeat++) {
            assertThat(direct.run(lookup).outcome()).isEqualTo(expected);
        }
    }

    @Test
    void oneWhoWaitsCanCancelAndCanAskTwice() {
        String sql = JOIN.formatted(31);
        JsonNode first = sharing.post(sql);
        JsonNode leaving = sharing.post(sql);
        JsonNode staying = sharing.post(sql);
        sharing.delete(leaving.get("nextUri"));
        Exchange expected = sharing.finish(first);
        sharing.next(staying);
        assertThat(sharing.finish(staying).outcome()).isEqualTo(expected.outcome());
    }

    private static void assertSharedAndFresh(String sql) {
        Exchange first = sharing.run(sql);
        Exchange second = sharing.with("User", "bob").run(sql);
        assertThat(List.of(first.outcome(), second.outcome()))
                .containsOnly(ordinary.run(sql).outcome());
        assertThat(Await.value(
                                "it is shared",
                                Await.PATIENCE,
                                () -> sharing.with("User", "bob").run(sql),
                                next -> !next.computed())
                        .outcome())
                .isEqualTo(first.outcome());
    }

    /** Puts each literal in place of {@code $}. With the first, the statement must come to be answered in its first reply. */
    private static void compare(SoftAssertions softly, String form, List<String> literals) {
        String first = form.replace("$", literals.getFirst());
        // A cold or busy gateway may miss its time for that, but never the answer.
        PlainClient.Outcome earliest = direct.run(first).outcome();
        assertThat(earliest.error()).as(first).isEmpty();
        Await.until("the short path takes " + first, () -> direct.run(first).requests() == 1);

        softly.assertThat(direct.run(first).outcome()).as(first).isEqualTo(earliest);
        for (String literal : literals) {
            String sql = form.replace("$", literal);
            PlainClient.Outcome expected = ordinary.run(sql).outcome();
            softly.assertThat(direct.run(sql).outcome()).as(sql).isEqualTo(expected);
        }
    }

    private static String eachType(IntFunction<String> part) {
        return IntStream.range(0, TYPES.size()).mapToObj(part).collect(Collectors.joining(", "));
    }
}
