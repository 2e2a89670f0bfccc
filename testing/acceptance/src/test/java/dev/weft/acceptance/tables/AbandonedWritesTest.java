package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What becomes of a write whose client stops asking, or that is killed. The clients here speak the protocol step by step. */
final class AbandonedWritesTest {
    private static final String USER = "wanderer";

    private final LocalCluster cluster = LocalCluster.shared();
    private final HttpClient http = HttpClient.newHttpClient();

    @AfterEach
    void disconnect() {
        http.close();
    }

    @Test
    void afterSettlingOnlyAClientThatStillListensCanCommit() {
        try (Sql sql = cluster.connectToNewSchema("abandoned");
                Sql sameUser = Sql.connect(cluster.jdbcUrl(0), USER)) {
            sql.execute("CREATE TABLE t (id integer)");
            List<JsonNode> posted = new ArrayList<>();
            for (int id = 0; id < 30; id++) {
                posted.add(post("INSERT INTO weft.abandoned.t VALUES " + id));
            }
            sameUser.execute("SETTLE WRITES");
            // Only these requests start the writes. They answer replies from before the settling, as if they had been
            // delayed.
            List<JsonNode> silent =
                    posted.subList(0, 2).stream().map(this::next).toList();
            // More wait for their clients than the engine has threads.
            List<JsonNode> crowd = posted.subList(2, posted.size());
            askAtOnce(crowd, "GET");
            for (JsonNode reply : silent) {
                Await.until("the write has only its commit left", () -> hasWritten(sql, reply));
            }

            sql.execute("INSERT INTO t VALUES -1");
            assertThat(sql.column("SELECT id FROM t")).containsExactly(-1);

            askAtOnce(crowd, "DELETE");
            kill(sql, silent.get(0));
            assertThat(errorAtEnd(silent.get(0))).isEqualTo("ADMINISTRATIVELY_KILLED");
            assertThat(errorAtEnd(silent.get(1))).isEmpty();
            assertThat(sql.column("SELECT id FROM t")).containsExactlyInAnyOrder(-1, 1);
        }
    }

    @Test
    void aWriteThatIsKilledAfterItsCommitSaysSo() {
        try (Sql sql = cluster.connectToNewSchema("killed")) {
            sql.execute("CREATE TABLE t (id integer)");
            // The client keeps repeating its first request, so the statement commits but cannot end.
            JsonNode reply = post("INSERT INTO weft.killed.t VALUES 1");
            Await.until(
                    "the row is there",
                    () -> next(reply).has("nextUri") && sql.longValue("SELECT count(*) FROM t") == 1);

            kill(sql, reply);

            assertThat(errorAtEnd(reply)).isEqualTo("OUTCOME_UNKNOWN");
        }
    }

    private static boolean hasWritten(Sql sql, JsonNode reply) {
        return sql.longValue(
                        "SELECT count(*) FROM system.runtime.tasks WHERE query_id = '%s' AND physical_written_bytes > 0"
                                .formatted(reply.get("id").asText()))
                > 0;
    }

    private static void kill(Sql sql, JsonNode reply) {
        sql.execute("CALL system.runtime.kill_query('%s', 'stop')"
                .formatted(reply.get("id").asText()));
    }

    private String errorAtEnd(JsonNode first) {
        JsonNode reply = first;
        while (reply.has("nextUri")) {
            reply = next(reply);
        }
        return reply.path("error").path("errorName").asText();
    }

    private JsonNode post(String statement) {
        return send(HttpRequest.newBuilder(cluster.server(0).resolve("/v1/statement"))
                .POST(HttpRequest.BodyPublishers.ofString(statement)));
    }

    private JsonNode next(JsonNode reply) {
        return send(HttpRequest.newBuilder(nextUri(reply)));
    }

    private void askAtOnce(List<JsonNode> replies, String method) {
        replies.stream()
                .map(reply ->
                        HttpRequest.newBuilder(nextUri(reply)).method(method, HttpRequest.BodyPublishers.noBody()))
                .map(request -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static URI nextUri(JsonNode reply) {
        return URI.create(reply.get("nextUri").asText());
    }

    private JsonNode send(HttpRequest.Builder request) {
        try {
            return new ObjectMapper()
                    .readTree(http.send(
                                    request.header("X-Trino-User", USER).build(), HttpResponse.BodyHandlers.ofString())
                            .body());
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
