package dev.weft.acceptance.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What protects a cluster that asks for no password. */
final class TrustingClusterTest {
    private final LocalCluster cluster = LocalCluster.shared();

    @Test
    void aRequestForAForeignNameIsRefused() throws IOException {
        for (String host : List.of("localhost:1", "127.0.0.1", "[::1]:8080", "gateway", "weft.localhost")) {
            assertThat(send(0, "GET /v1/info", "Host: " + host)).as(host).startsWith("HTTP/1.1 200");
        }
        for (String host : List.of(
                "evil.example", "evil.example.:80", "127.0.0.1.evil.example", "localhost.evil.example", "evil.")) {
            for (String request : List.of("POST /v1/statement", "GET /", "GET /ui/", "GET /health/../v1/query")) {
                assertThat(send(0, request, "Host: " + host, "X-Forwarded-Host: localhost"))
                        .as(host + " " + request)
                        .startsWith("HTTP/1.1 421");
            }
        }
        assertThat(send(3, "GET /v1/status", "Host: evil.example"))
                .startsWith("HTTP/1.1 421")
                .contains("--host-names");
        assertThat(send(0, "GET /health", "Host: balancer.example")).startsWith("HTTP/1.1 200");
        try (Sql sql = cluster.connect(1)) {
            String senders =
                    "SELECT address FROM system.audit WHERE event = 'refusal' AND detail LIKE '%as evil.example;%'";
            Await.until(
                    "the gateway's four refusals have reached another",
                    () -> sql.rows(senders).size() >= 4);
            assertThat(sql.column(senders)).containsOnly("127.0.0.1");
        }
    }

    @Test
    void aLoadBalancersHeadersAreAcceptedAndNotBelieved() throws IOException {
        String[] headers = {
            "Host: localhost",
            "X-Forwarded-For: 192.0.2.1",
            "X-Forwarded-Host: evil.example",
            "Forwarded: for=192.0.2.1"
        };
        assertThat(send(0, "GET /health", headers)).startsWith("HTTP/1.1 200");
        assertThat(send(3, "GET /ready", headers)).startsWith("HTTP/1.1 200");
        assertThat(send(0, "POST /v1/statement", headers))
                .startsWith("HTTP/1.1 200")
                .contains("http://localhost/v1/statement");
    }

    @Test
    void noOtherUserOfTheMachineCanEnterANodesFolder() throws IOException {
        for (LocalNode node : cluster.nodes()) {
            for (String name : List.of("", "store", "cluster", "cluster/identity.json")) {
                Path path = node.dir().resolve(name);
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .as(path.toString())
                        .endsWith("------");
            }
        }
    }

    @Test
    void everyGatewayShowsWhoSentWhat() {
        try (Sql audited = Sql.connect(cluster.jdbcUrl(0), "audited");
                Sql other = cluster.connect(2)) {
            audited.execute("CREATE TABLE audited_table AS SELECT 'a private value' v");
            audited.run("EXECUTE IMMEDIATE 'SELECT v FROM audited_table WHERE v <> ?' USING 'x'");
            assertThatThrownBy(() -> audited.run("SELECT CAST(v AS integer) FROM audited_table"))
                    .hasMessageContaining("private");
            assertThatThrownBy(() -> audited.run("SET SESSION AUTHORIZATION other"))
                    .hasMessageContaining("Access Denied");
            audited.execute("/* run_command('CREATE USER u PASSWORD') */ DROP TABLE audited_table");

            String events = "SELECT concat_ws(' | ', event, outcome, statement, detail) FROM system.audit"
                    + " WHERE user = 'audited' AND outcome <> 'running' ORDER BY query_id";
            Await.until("all five are recorded", () -> other.rows(events).size() == 5);
            assertThat(other.column(events))
                    .containsExactly(
                            "change | finished | CREATE TABLE audited_table AS SELECT 'a private value' v",
                            "query | finished | EXECUTE IMMEDIATE"
                                    + " 'SELECT v FROM audited_table WHERE v <> ?' USING 'x' | Uses weft.main.audited_table",
                            "query | failed | SELECT CAST(v AS integer) FROM audited_table | INVALID_CAST_ARGUMENT",
                            "refusal | refused | SET SESSION AUTHORIZATION other | Access Denied: User audited cannot impersonate user other",
                            "change | finished | /* run_command('CREATE USER u PASSWORD') */ DROP TABLE audited_table");
        }
    }

    @Test
    void neitherCommentsNorPaddingHideAStatement() {
        String padding = "/*" + "x".repeat(3000) + "*/" + " ".repeat(3000);
        try (Sql sly = Sql.connect(cluster.jdbcUrl(0), "sly")) {
            sly.execute("CREATE TABLE tracks AS SELECT 0 n");
            sly.execute("--\r/*\nPREPARE password */ DELETE FROM tracks WHERE n = 1");
            sly.execute(padding + "DELETE FROM tracks WHERE n = 2" + padding);
            sly.execute("EXECUTE IMMEDIATE '" + padding + "DELETE FROM tracks WHERE n = 3" + padding + "'");

            String changes = "SELECT statement FROM system.audit WHERE user = 'sly' AND outcome = 'finished'";
            Await.until("all four are recorded", () -> sly.rows(changes).size() == 4);
            assertThat(sly.column(changes + " AND event = 'change'"))
                    .contains(
                            "--\r/*\nPREPARE password */ DELETE FROM tracks WHERE n = 1",
                            "DELETE FROM tracks WHERE n = 2",
                            "EXECUTE IMMEDIATE 'DELETE FROM tracks WHERE n = 3'");
        }
    }

    @Test
    void aWriteThatIsCancelledAfterItsCommitIsNotRecordedAsFailed() throws Exception {
        String update = "UPDATE balances SET amount = 2";
        try (Sql reader = cluster.connect(0);
                HttpClient client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            reader.execute("CREATE TABLE balances AS SELECT 1 amount");
            HttpRequest.Builder request = HttpRequest.newBuilder(
                            cluster.server(0).resolve("/v1/statement"))
                    .headers("X-Trino-User", "quitter", "X-Trino-Catalog", "weft", "X-Trino-Schema", "main")
                    .POST(HttpRequest.BodyPublishers.ofString(update));
            while (!follow(client, request).contains("/executing/")) {}
            // A commit waits for a client that has been silent for long, but one that fetched the last page could not
            // cancel.
            Stopwatch silence = Stopwatch.createStarted();
            Await.until("the write is made", () -> {
                boolean made = reader.longValue("SELECT amount FROM balances") == 2;
                if (!made && silence.elapsed().toSeconds() >= 5) {
                    follow(client, request);
                    silence.reset().start();
                }
                return made;
            });
            client.send(request.DELETE().build(), HttpResponse.BodyHandlers.discarding());

            String outcome = "SELECT outcome FROM system.audit WHERE user = 'quitter' AND outcome <> 'running'";
            Await.until("it is recorded", () -> !reader.rows(outcome).isEmpty());
            assertThat(reader.column(outcome)).singleElement().isIn("finished", "unknown");
            assertThat(reader.column(
                            "SELECT coalesce(error_code, state) FROM system.runtime.queries WHERE user = 'quitter'"))
                    .singleElement()
                    .isIn("FINISHED", "OUTCOME_UNKNOWN");
        }
    }

    /** That is what dbt does to a table whose grants it manages. */
    @Test
    void whateverTheListOfPrivilegesShowsCanBeRevoked() {
        try (Sql tool = Sql.connect(cluster.jdbcUrl(0), "tool")) {
            tool.execute("CREATE TABLE managed AS SELECT 1 x");
            assertThat(
                            tool.column(
                                    "SELECT DISTINCT grantee FROM information_schema.table_privileges WHERE table_name = 'managed'"))
                    .containsExactly("tool");
            tool.execute("REVOKE SELECT ON managed FROM tool");
            assertThatThrownBy(() -> tool.execute("REVOKE SELECT ON managed FROM tol"))
                    .hasMessageContaining("no user or role");
            tool.execute("DROP TABLE managed");
        }
    }

    @Test
    void aCommandIsRecordedHoweverItsTextWasMade() {
        String padding = "x".repeat(5000);
        try (Sql slyer = Sql.connect(cluster.jdbcUrl(0), "slyer")) {
            slyer.execute(
                    "CALL system.run_command(substr('%sDROP MODEL IF EXISTS padded%<s', 5001, 27), 'weft', 'main')"
                            .formatted(padding));
            slyer.execute("CALL system.run_command(reverse('desrever STSIXE FI LEDOM PORD'), 'weft', 'main')");
            slyer.execute("CALL system.run_command('CREATE USER computed PASSWORD ''sesame-street''', 'weft', 'main')");
            slyer.execute("DROP USER computed");

            String events =
                    "SELECT statement FROM system.audit WHERE user = 'slyer' AND event = 'change' AND outcome = ";
            Await.until(
                    "all four are recorded",
                    () -> slyer.rows(events + "'finished'").size() == 4);
            assertThat(slyer.column(events + "'called'"))
                    .map(Object::toString)
                    .hasSize(3)
                    .contains("DROP MODEL IF EXISTS padded", "DROP MODEL IF EXISTS reversed")
                    .noneMatch(text -> text.contains("sesame"));
        }
    }

    @Test
    void aCatalogsCredentialsAreNotKeptHoweverTheStatementIsWritten() {
        String attach = "CREATE CATALOG c USING iceberg WITH (\"iceberg.catalog.type\" = 'rest', %s"
                + "\"iceberg.rest-catalog.uri\" = 'http://me:sesame@localhost:1', \"iceberg.rest-catalog.oauth2.credential\" = 'sesame')";
        try (Sql careless = Sql.connect(cluster.jdbcUrl(0), "careless");
                Sql reader = cluster.connect(0)) {
            assertThatThrownBy(() -> careless.run(attach.formatted("/*" + " ".repeat(70_000) + "*/")))
                    .hasStackTraceContaining("at most 64 kB");
            assertThatThrownBy(() -> careless.run(attach.formatted("-- The service:\r")))
                    .hasMessageContaining("oauth2.credential");

            String events = "SELECT statement FROM system.audit WHERE user = 'careless' AND outcome <> 'running'";
            Await.until("both are recorded", () -> reader.rows(events).size() == 2);
            assertThat(reader.column(
                            events + " UNION ALL SELECT query FROM system.runtime.queries WHERE user = 'careless'"))
                    .map(Object::toString)
                    .anyMatch(text -> text.contains("= 'rest'"))
                    .noneMatch(text -> text.contains("sesame"));
        }
    }

    @Test
    void aStrangerCannotFillTheLog() throws IOException {
        LocalNode node = cluster.node(2);
        int before = node.log().length();
        for (int sent = 0; sent < 500; sent++) {
            send(2, "GET /v1/memory", "Host: localhost", "X-Trino-Internal-Bearer: forged");
        }
        Await.until("each is logged", () -> node.log().split("Internal authentication failed").length > 500);
        assertThat(node.log().length() - before).isLessThan(500_000);
    }

    /** Sends a request about a statement, turns it into the request for the next page if there is one, and returns the page. */
    private static String follow(HttpClient client, HttpRequest.Builder request)
            throws IOException, InterruptedException {
        String page = client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                .body();
        assertThat(page).doesNotContain("errorCode");
        Matcher next = Pattern.compile("\"nextUri\":\"([^\"]+)").matcher(page);
        if (next.find()) {
            request.uri(URI.create(next.group(1))).GET();
        }
        return page;
    }

    private String send(int node, String request, String... headers) throws IOException {
        try (Socket socket = new Socket("127.0.0.1", cluster.node(node).port())) {
            socket.setSoTimeout((int) Await.PATIENCE.toMillis());
            String text =
                    "%s HTTP/1.1\r\n%s\r\nX-Trino-User: stranger\r\nConnection: close\r\nContent-Length: 8\r\n\r\nSELECT 1"
                            .formatted(request, String.join("\r\n", headers));
            socket.getOutputStream().write(text.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
