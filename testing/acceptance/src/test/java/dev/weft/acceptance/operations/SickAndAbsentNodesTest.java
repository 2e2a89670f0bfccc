package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weft.cluster.base.Deadline;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class SickAndAbsentNodesTest {
    @AutoClose
    private static final LocalCluster CLUSTER = LocalCluster.of(3).gateways(3).start();

    private final LocalNode leader = findLeader();
    private final String address = CLUSTER.server(leader.index()).getAuthority();

    @AutoClose
    private final Sql sql = CLUSTER.connect((leader.index() + 1) % 3);

    @Test
    void anAnnouncedRestartOfTheLeaderFailsNoStatementAndEndsByItself() {
        sql.execute("CREATE TABLE appended (n bigint)");
        var restarted = new AtomicBoolean();
        CompletableFuture<Void> client = CompletableFuture.runAsync(() -> appendAndCountUntil(restarted));
        try {
            assertThat(CLUSTER.weft("away", address).orThrow().out()).contains("can be stopped now");
            assertThat(shown("health, leader, stop_waits_for")).containsExactly("away", false, null);
            leader.stop();
            assertThat(CLUSTER.weft("status").out()).contains(", away", "it was announced to be away");
            leader.start();
            awaitHealth("well");
        } finally {
            restarted.set(true);
        }
        client.join();
    }

    @Test
    void anAbsentGatewayFinishesWhatItsClientsHaveBegunAndTakesNothingNew() throws Exception {
        try (Sql reader = CLUSTER.connect(leader.index());
                Sql inTransaction = CLUSTER.connect(leader.index());
                Statement statement = reader.connection().createStatement()) {
            // The result is far larger than all buffers, so the statement runs for as long as it is not read.
            ResultSet rows = statement.executeQuery("SELECT a, lpad('', 1000, CAST(a + b AS varchar))"
                    + " FROM UNNEST(sequence(1, 200)) p(a), UNNEST(sequence(1, 500)) q(b)");
            inTransaction.run("START TRANSACTION READ ONLY");
            String upload = send("POST", "/weft/uploads/v3", "").body();
            sql.run("ANNOUNCE NODE '%s' AWAY FOR '1h'".formatted(address));

            awaitWait("its clients' statements to end");
            assertThat(send("POST", "/v1/statement", "SELECT 1").statusCode()).isEqualTo(503);
            HttpResponse<String> refusal = send("POST", "/weft/uploads/v3", "");
            assertThat(refusal.statusCode()).isEqualTo(503);
            assertThat(refusal.headers().firstValue("X-Weft-Restarting")).isPresent();
            String both =
                    address + "," + CLUSTER.server((leader.index() + 1) % 3).getAuthority();
            assertThat(Distribution.weft("sql", "--server", both, "-e", "SELECT 41 + 1")
                            .orThrow()
                            .out())
                    .contains("42");
            int count = 0;
            while (rows.next()) {
                count++;
            }
            assertThat(count).isEqualTo(100_000);

            awaitWait("its clients' transactions to end");
            assertThat(inTransaction.value("SELECT 5")).isEqualTo(5);
            inTransaction.run("COMMIT");
            awaitWait("its loads, backups or model files to be done");
            assertThat(send("DELETE", "/weft/uploads/v3/" + upload, "").statusCode())
                    .isEqualTo(200);

            Distribution.weft("away", address, "--server", address).orThrow();
            Distribution.weft("away", address, "--server", address, "--cancel").orThrow();
            assertThat(reader.value("SELECT 1")).isEqualTo(1);
        } finally {
            sql.run("ANNOUNCE NODE '%s' BACK".formatted(address));
        }
    }

    /** The operator polls with a prepared statement, at the gateway that leaves. */
    @Test
    void aStopWaitsUntilAReaderHasItsLastReply() throws Exception {
        JsonNode reply = json(send("POST", "/v1/statement", "SELECT random() FROM UNNEST(sequence(1, 100))"));
        while (!reply.has("data")) {
            reply = next(reply);
        }
        assertThat(reply.has("nextUri")).isTrue();
        try (Sql operator = CLUSTER.connect(leader.index())) {
            sql.run("ANNOUNCE NODE '%s' AWAY FOR '1h'".formatted(address));
            awaitWait("its clients' statements to end");
            // Any statement holds up a stop for two seconds after its end.
            Deadline watched = Deadline.after(Duration.ofSeconds(8));
            try (PreparedStatement poll = operator.connection()
                    .prepareStatement("SELECT stop_waits_for FROM system.nodes WHERE address = ?")) {
                poll.setString(1, address);
                while (!watched.passed()) {
                    assertThat(onlyValue(poll)).isNotNull();
                }
                while (reply.has("nextUri")) {
                    reply = next(reply);
                }
                Await.until("it can be stopped", () -> onlyValue(poll) == null);
            }
        } finally {
            sql.run("ANNOUNCE NODE '%s' BACK".formatted(address));
        }
    }

    private JsonNode next(JsonNode reply) throws IOException, InterruptedException {
        return json(send("GET", reply.get("nextUri").asText(), ""));
    }

    private static JsonNode json(HttpResponse<String> reply) throws IOException {
        return new ObjectMapper().readTree(reply.body());
    }

    private static Object onlyValue(PreparedStatement query) throws SQLException {
        try (ResultSet rows = query.executeQuery()) {
            assertThat(rows.next()).isTrue();
            Object value = rows.getObject(1);
            assertThat(rows.next()).isFalse();
            return value;
        }
    }

    @Test
    void aTransactionThatHasFailedHoldsUpNoStop() {
        try (Sql failed = CLUSTER.connect(leader.index())) {
            failed.run("START TRANSACTION READ ONLY");
            assertThatThrownBy(() -> failed.value("SELECT 1 / 0")).hasMessageContaining("Division by zero");
            assertThatThrownBy(() -> failed.value("SELECT 1")).hasMessageContaining("transaction is aborted");
            sql.run("ANNOUNCE NODE '%s' AWAY FOR '1h'".formatted(address));

            Await.until(
                    "it can be stopped",
                    () -> shown("health = 'away' AND stop_waits_for IS NULL").contains(true));
            failed.run("ROLLBACK");
        } finally {
            sql.run("ANNOUNCE NODE '%s' BACK".formatted(address));
        }
    }

    @Test
    void anAbsentLeaderLetsItsJobsCommitBeforeItHandsOver() {
        sql.execute("CREATE TABLE examples AS SELECT sin(n) x, n % 2 = 0 y FROM UNNEST(sequence(1, 300)) t(n)");
        sql.execute("CREATE MODEL m WITH (label = 'y', hidden = ARRAY[8]) AS SELECT * FROM examples");
        sql.execute("TRAIN MODEL m FOR INTERVAL '1' HOUR WITH (wait = false, nodes = 1)");
        try {
            Await.until(
                    "the job trains", () -> sql.longValue("SELECT count(*) FROM system.jobs WHERE iteration > 0") == 1);
            CLUSTER.weft("away", address).orThrow();
            assertThat(leader.log())
                    .containsSubsequence("another gateway is to take the job over", "hands the lead to");
        } finally {
            sql.run("ANNOUNCE NODE '%s' BACK".formatted(address));
            sql.execute("STOP TRAINING m");
        }
    }

    @Test
    void aSecondGatewayMustWaitAndAnAbsenceCanLapseOrBeCancelled() {
        String other = CLUSTER.server((leader.index() + 2) % 3).getAuthority();
        sql.run("ANNOUNCE NODE '%s' AWAY FOR '1h'".formatted(other));
        sql.run("ANNOUNCE NODE '%s' AWAY FOR '1h'".formatted(address));
        assertThat(shown("stop_waits_for")).containsExactly("another gateway to be back");

        CLUSTER.weft("away", other, "--cancel").orThrow();
        sql.run("ANNOUNCE NODE '%s' AWAY FOR '1s'".formatted(address));
        awaitHealth("well");
        assertThat(sql.column("SELECT health FROM system.nodes")).doesNotContain("away");
    }

    /** The judge of health hears of an absence only at its next look, which most of these rounds come before. */
    @Test
    void anAbsenceCountsAgainstOtherLeaversAsSoonAsItIsConfirmed() {
        String first = CLUSTER.server((leader.index() + 1) % 3).getAuthority();
        String second = CLUSTER.server((leader.index() + 2) % 3).getAuthority();
        sql.run("ANNOUNCE NODE '%s' AWAY FOR '1h'".formatted(first));
        try {
            for (int round = 0; round < 10; round++) {
                sql.run("ANNOUNCE NODE '%s' AWAY FOR '1h'".formatted(second));
                List<Object> waitsFor =
                        sql.column("SELECT stop_waits_for FROM system.nodes WHERE address = '%s'".formatted(first));
                sql.run("ANNOUNCE NODE '%s' BACK".formatted(second));

                assertThat(waitsFor).containsExactly("another gateway to be back");
            }
        } finally {
            sql.run("ANNOUNCE NODE '%s' BACK".formatted(first));
        }
    }

    /** A load balancer goes by this page. The judge's next look comes after most of these rounds, too. */
    @Test
    void aGatewayIsNotReadyOnceItRefusesStatements() throws Exception {
        LocalNode follower = CLUSTER.node((leader.index() + 1) % 3);
        String own = CLUSTER.server(follower.index()).getAuthority();
        for (int round = 0; round < 5; round++) {
            Pages.awaitReady(follower);
            sql.run("ANNOUNCE NODE '%s' AWAY FOR '1h'".formatted(own));
            try {
                Await.until(
                        "it refuses",
                        () -> send(follower, "POST", "/v1/statement", "SELECT 1")
                                        .statusCode()
                                == 503);
                assertThat(Pages.get(follower, "/ready").statusCode()).isEqualTo(503);
            } finally {
                sql.run("ANNOUNCE NODE '%s' BACK".formatted(own));
            }
        }
    }

    @Test
    void badAnnouncementsAreRefused() {
        for (String length : List.of("soon", "0s", "-1m", "2d", "99999999999999999999d", "")) {
            assertThatThrownBy(() -> sql.run("ANNOUNCE NODE '%s' AWAY FOR '%s'".formatted(address, length)))
                    .hasMessageContaining("A node can be away for '1s' to '1d'");
        }
        assertThatThrownBy(() -> sql.run("ANNOUNCE RACK 'default' AWAY FOR '1m'"))
                .hasMessageContaining("most of the gateways");
        assertThatThrownBy(() -> sql.run("ANNOUNCE NODE 'nobody' BACK")).hasMessageContaining("names 0 nodes");
        assertThatThrownBy(() -> sql.run("ANNOUNCE NODE 'nobody'")).hasMessageContaining("AWAY or BACK");
    }

    @Test
    void aLeaderWithSlowSyncsHandsOverAndIsTakenBack() throws IOException {
        Process tracer = new ProcessBuilder(
                        "sh",
                        "-c",
                        "exec strace -f -qq -o /dev/null --trace=fsync --inject=fsync:delay_enter=1s -p "
                                + leader.pid())
                .start();
        try {
            Await.until(
                    "the sick gateway has handed over",
                    () -> !tracer.isAlive()
                            || shown("trouble LIKE '%syncs%' AND NOT leader").contains(true));
            assumeTrue(tracer.isAlive(), "This needs strace, and the right to attach it");
            Command status = CLUSTER.weft("status");
            assertThat(status.out()).contains("up, sick", "Work avoids " + address, "its disk syncs slowly");
            assertThat(status.exitCode()).isEqualTo(1);
        } finally {
            tracer.destroy();
        }
        awaitHealth("well");
    }

    private void appendAndCountUntil(AtomicBoolean done) {
        try (Sql client = CLUSTER.connect((leader.index() + 2) % 3)) {
            for (long rows = 1; !done.get(); rows++) {
                client.execute("INSERT INTO appended VALUES " + rows);
                assertThat(client.longValue("SELECT sum(n) FROM appended")).isEqualTo(rows * (rows + 1) / 2);
            }
        }
    }

    private HttpResponse<String> send(String method, String path, String body)
            throws IOException, InterruptedException {
        return send(leader, method, path, body);
    }

    private static HttpResponse<String> send(LocalNode gateway, String method, String path, String body)
            throws IOException, InterruptedException {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(
                    HttpRequest.newBuilder(CLUSTER.server(gateway.index()).resolve(path))
                            .header("X-Trino-User", "loader")
                            .method(method, HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private void awaitWait(String waitsFor) {
        Await.until(
                "the stop waits for " + waitsFor, () -> shown("stop_waits_for").contains(waitsFor));
    }

    private void awaitHealth(String health) {
        Await.until(address + " is " + health, () -> shown("health").contains(health));
    }

    private List<Object> shown(String columns) {
        return sql.rows("SELECT %s FROM system.nodes WHERE address = '%s'".formatted(columns, address))
                .getFirst();
    }

    private static LocalNode findLeader() {
        try (Sql any = CLUSTER.connect()) {
            long port = Await.value(
                    "a leader",
                    () -> any.longValue(
                            "SELECT CAST(split_part(address, ':', 2) AS bigint) FROM system.nodes WHERE leader"));
            return CLUSTER.node((int) port - CLUSTER.port());
        }
    }
}
