package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A gateway that was frozen, and so was drained as dead, wakes with a statement that it had already taken. */
final class DrainedGatewayTest {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static LocalCluster cluster;
    private static Sql member;

    @BeforeAll
    static void drainAFrozenGatewayAndWakeIt() throws Exception {
        cluster = LocalCluster.start(3);
        member = cluster.connect(0);
        // A statement starts only when its client first asks for results.
        HttpResponse<String> reply = send(atTheDrained("/v1/statement")
                .POST(HttpRequest.BodyPublishers.ofString("CREATE VIEW made_on_waking AS SELECT 1 AS n")));
        cluster.node(2).pause();
        Await.until(
                "it is seen to be down",
                () -> member.longValue("SELECT count_if(alive) FROM system.nodes WHERE machine = 'node-2'") == 0);
        Await.until(
                "it has left", () -> cluster.weft("drain", "--force", "node-2").exitCode() == 0);
        cluster.node(2).resume();
        for (String next; (next = nextUri(reply)) != null; ) {
            reply = send(HttpRequest.newBuilder(URI.create(next)));
        }
        Await.until("it knows", () -> send(atTheDrained("/ready")).body().contains("no longer a member"));
    }

    @AfterAll
    static void stop() {
        try (var _ = cluster;
                var _ = member;
                var _ = HTTP) {
            // Each is closed even if another fails to.
        }
    }

    @Test
    void whatItStillCarriedOutReachesTheOthersAuditLog() {
        Await.until(
                "the statement is in a member's log",
                () -> member.longValue("SELECT count(*) FROM system.audit WHERE statement LIKE 'CREATE VIEW made_on%'")
                        > 0);
    }

    @Test
    void itRefusesStatementsAndTransfers() throws Exception {
        try (Sql drained = cluster.connect(2)) {
            assertThatThrownBy(() -> drained.execute("CREATE SCHEMA unseen"))
                    .hasMessageContaining("This gateway has been drained");
        }
        assertThat(member.column("SHOW SCHEMAS")).doesNotContain("unseen");
        assertThat(send(atTheDrained("/v1/statement/").POST(HttpRequest.BodyPublishers.ofString("SELECT 1")))
                        .statusCode())
                .isEqualTo(410);
        assertThat(send(atTheDrained("/weft/backup/v5")).statusCode()).isEqualTo(410);
        assertThat(send(atTheDrained("/health")).statusCode()).isEqualTo(200);
    }

    @Test
    void aCommandGoesOnToTheNextGateway() {
        Command status = Distribution.weft("status", "--server=" + cluster.server(2) + "," + cluster.server(0));

        assertThat(status.err()).contains("it has been drained");
        assertThat(status.out()).contains("of 2 nodes are up").doesNotContain("0 of 2");
    }

    private static HttpRequest.Builder atTheDrained(String path) {
        return HttpRequest.newBuilder(cluster.server(2).resolve(path));
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
        request.header("X-Trino-User", "ann").header("X-Trino-Catalog", "weft").header("X-Trino-Schema", "main");
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private static String nextUri(HttpResponse<String> reply) throws IOException {
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return new ObjectMapper().readTree(reply.body()).path("nextUri").asText(null);
    }
}
