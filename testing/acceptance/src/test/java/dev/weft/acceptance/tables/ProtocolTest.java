package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    void aSchemaWhoseNameNoHeaderCanHoldIsNotEntered() {
        for (String name : List.of("\"protocol副本\"", "\"protocolé\"", "\"protocol \"")) {
            sql.execute("CREATE SCHEMA " + name);
            assertThatThrownBy(() -> sql.execute("USE " + name)).hasMessageContaining("only a name in ASCII");
            sql.execute("DROP SCHEMA " + name);
        }
    }

    @Test
    void parametersKeepTheirPlaces() {
        sql.execute("/* why */ PREPARE texts FROM SELECT trim(?, ?), position(? IN ?) -- the end");
        assertThat(sql.rows("EXECUTE texts USING '--AB12--', '-', 'c', 'abc'")).containsExactly(List.of("AB12", 3L));
    }
}
