package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Nothing that Trino's protocol lets a client do, or overlook, changes what a statement means. */
final class ProtocolTest {
    private static Sql sql;
    private static PlainClient client;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("protocol");
        client = new PlainClient(LocalCluster.shared().server(0), Map.of())
                .with("User", "pat")
                .with("Catalog", "weft")
                .with("Schema", "protocol");
    }

    @AfterAll
    static void close() {
        sql.close();
    }

    @Test
    void aPartialCancelLeavesAWriteWhole() {
        int cancels = 0;
        JsonNode reply =
                client.post("CREATE TABLE copy AS SELECT orderkey, count(*) AS n FROM tpch.sf1.lineitem GROUP BY 1");
        for (; reply.has("nextUri"); reply = client.next(reply)) {
            if (reply.has("partialCancelUri")) {
                client.delete(reply.get("partialCancelUri"));
                cancels++;
            }
        }
        assertThat(cancels).isPositive();
        assertThat(sql.longValue("SELECT sum(n) FROM copy")).isEqualTo(6_001_215);
    }

    @Test
    void aStatementThatHasNotBegunCanBeCancelledByItsId() {
        JsonNode posted = client.post("CREATE TABLE unwanted (n integer)");
        client.delete(TextNode.valueOf(client.gateway()
                .resolve("/v1/query/" + posted.get("id").asText())
                .toString()));
        assertThat(client.finish(posted).rows()).startsWith("USER_CANCELED");
    }

    @Test
    void aClientThatSkipsTheFirstReplyLearnsOfARefusal() {
        List<JsonNode> open = new ArrayList<>();
        JsonNode reply = client.post("SELECT random()");
        for (; !reply.has("error") && open.size() < 1000; reply = client.post("SELECT random()")) {
            open.add(reply);
        }
        open.forEach(client::finish);

        assertThat(reply.has("nextUri")).isTrue();
        JsonNode second = client.next(reply);
        assertThat(second.at("/error/errorName").asText()).isEqualTo("QUERY_QUEUE_FULL");
        assertThat(second.at("/error/message")).isEqualTo(reply.at("/error/message"));
        assertThat(second.has("nextUri")).isFalse();
    }

    @Test
    void theAddressOfARefusalTouchesNoStatement() {
        sql.execute("CREATE TABLE pay (id integer, salary integer)");
        JsonNode write = client.post("INSERT INTO pay VALUES (1, 90000)");
        refusalWithTheIdOf(write);
        assertThat(client.finish(write).rows()).isEqualTo("[[1]]");

        Await.until("a lookup takes the short path", () -> {
            JsonNode lookup = client.post("SELECT salary FROM pay WHERE id = 1");
            PlainClient.Exchange answer = client.finish(lookup);
            assertThat(answer.rows()).isEqualTo("[[90000]]");
            assertThat(refusalWithTheIdOf(lookup).has("data")).isFalse();
            return !answer.computed();
        });
    }

    private static JsonNode refusalWithTheIdOf(JsonNode statement) {
        JsonNode refusal = client.get("/v1/statement/refused/%s/INSUFFICIENT_RESOURCES/131074/QUERY_QUEUE_FULL"
                .formatted(statement.get("id").asText()));
        assertThat(refusal.at("/error/errorName").asText()).isEqualTo("QUERY_QUEUE_FULL");
        return refusal;
    }

    @Test
    void aSchemaWhoseNameNoHeaderCanHoldIsNotEntered() {
        for (String name : List.of("\"protocol副本\"", "\"protocolé\"", "\"protocol \"")) {
            sql.execute("CREATE SCHEMA " + name);
            assertThat(client.run("USE " + name).rows()).contains("only a name in ASCII");
            sql.execute("DROP SCHEMA " + name);
        }
    }

    @Test
    void parametersKeepTheirPlaces() {
        sql.execute("/* why */ PREPARE texts FROM SELECT trim(?, ?), position(? IN ?) -- the end");
        assertThat(sql.rows("EXECUTE texts USING '--AB12--', '-', 'c', 'abc'")).containsExactly(List.of("AB12", 3L));
    }

    @Test
    void theLastReplyWaitsForASlowReaderBesideManyOtherStatements() {
        JsonNode unfinished = Await.value(
                "a query has ended before its last reply",
                Await.PATIENCE,
                ProtocolTest::readOneRow,
                ProtocolTest::isLastButOneOfAnEndedQuery);
        JsonNode beforeCreation = lastBefore("CREATE TABLE late (n integer)", reply -> !reply.has("nextUri"));
        JsonNode beforeCount = lastBefore("INSERT INTO late VALUES 1, 2", reply -> reply.has("data"));
        JsonNode beforeEnd = lastBefore("INSERT INTO late VALUES 3, 4, 5", reply -> !reply.has("nextUri"));
        Instant back = Instant.now().plusSeconds(20);
        for (int others = 0; others < 300 || Instant.now().isBefore(back); others++) {
            sql.run("SELECT count(*), random() FROM tpch.tiny.region");
        }
        assertThat(client.finish(unfinished).outcome().rows()).hasSize(1);

        assertThat(client.next(beforeCreation).get("updateType").asText()).isEqualTo("CREATE TABLE");
        assertThat(client.finish(beforeCount).rows()).isEqualTo("[[2]]");
        assertThat(client.next(beforeEnd).get("updateCount").asLong()).isEqualTo(3);
        assertThat(sql.longValue("SELECT count(*) FROM late")).isEqualTo(5);
    }

    /** Runs a write until it gets a certain reply, and returns the one before, as a client has it that lost the other. */
    private static JsonNode lastBefore(String write, Predicate<JsonNode> isLost) {
        JsonNode before = client.post(write);
        for (JsonNode reply = client.next(before); !isLost.test(reply); reply = client.next(reply)) {
            before = reply;
        }
        return before;
    }

    @Test
    void aLookupsLostReplyOutlastsACollection() {
        sql.execute("CREATE TABLE stock AS SELECT n AS id FROM TABLE(sequence(1, 100000)) t(n)");
        var ids = new AtomicInteger();
        JsonNode posted = Await.value(
                "a lookup takes the short path",
                Await.PATIENCE,
                () -> client.post("SELECT id FROM stock WHERE id = " + ids.incrementAndGet()),
                reply -> !client.finish(reply).computed());
        LocalCluster.shared().node(0).jcmd("GC.run");
        assertThat(client.finish(posted).rows()).isEqualTo("[[" + ids + "]]");
    }

    private static JsonNode readOneRow() {
        JsonNode reply = client.post("SELECT count(*), random() FROM tpch.tiny.nation");
        while (!reply.has("data")) {
            reply = client.next(reply);
        }
        return reply;
    }

    private static boolean isLastButOneOfAnEndedQuery(JsonNode reply) {
        String state = "SELECT state FROM system.runtime.queries WHERE query_id = '%s'"
                .formatted(reply.get("id").asText());
        if (reply.has("nextUri") && sql.column(state).contains("FINISHED")) {
            return true;
        }
        client.finish(reply);
        return false;
    }
}
