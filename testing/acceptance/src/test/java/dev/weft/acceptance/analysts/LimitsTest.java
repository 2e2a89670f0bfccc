package dev.weft.acceptance.analysts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What outlives a statement has a limit for each user. One who reaches it is told so, and keeps nobody else out. */
final class LimitsTest {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final String UPLOADS = "/weft/uploads/v3";

    private static LocalCluster cluster;

    /** The end of a statement that was sent by Trino's protocol. */
    private record Outcome(String error, Optional<String> startedTransaction) {}

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(2).gateways(1).threads(1).memory("1536M").start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aUserMayRunSixteenJobs() {
        String train = "TRAIN MODEL m%d FOR INTERVAL '1' HOUR WITH (wait = false, nodes = 1)";
        try (Sql busy = Sql.connect(cluster.jdbcUrl(0), "busy");
                Sql other = Sql.connect(cluster.jdbcUrl(0), "other")) {
            busy.execute("CREATE TABLE numbers AS SELECT n, n % 2 AS odd FROM UNNEST(sequence(1, 100)) t(n)");
            for (int model = 0; model < 18; model++) {
                busy.execute("CREATE MODEL m%d WITH (label = 'odd', hidden = ARRAY[2]) AS SELECT * FROM numbers"
                        .formatted(model));
            }
            for (int model = 0; model < 16; model++) {
                busy.execute(train.formatted(model));
            }

            assertThatThrownBy(() -> busy.execute(train.formatted(16)))
                    .hasMessageContaining("16 are yours")
                    .hasMessageContaining("can be retried");
            other.execute(train.formatted(17));
            busy.execute("STOP TRAINING m0");
            busy.execute(train.formatted(16));
            for (int model = 1; model < 18; model++) {
                busy.execute("STOP TRAINING m" + model);
            }
        }
    }

    @Test
    void aUserMayHaveSixteenUploads() throws Exception {
        List<String> uploads = new ArrayList<>();
        for (int each = 0; each < 16; each++) {
            uploads.add(beginUpload("loader"));
        }
        assertThat(send("loader", "POST", UPLOADS, "").body()).contains("Too many loads", "try again");
        beginUpload("other");

        send("loader", "DELETE", uploads.getFirst(), "");
        beginUpload("loader");
    }

    @Test
    void aUserMayStageHalfOfThePieces() throws Exception {
        String upload = beginUpload("stager");
        String piece = "?file=0&name=f&start=";
        List<Callable<HttpResponse<String>>> stagings = new ArrayList<>();
        for (int start = 0; start < 8300; start++) {
            String path = upload + piece + start;
            stagings.add(() -> send("stager", "PUT", path, "x"));
        }
        try (var clients = Executors.newFixedThreadPool(32)) {
            assertThat(clients.invokeAll(stagings).stream().map(Future::resultNow))
                    .filteredOn(reply -> reply.statusCode() != 200)
                    .hasSizeBetween(1, 500)
                    .allSatisfy(reply -> assertThat(reply.body()).contains("Too much is staged"));
        }
        assertThat(send("other", "PUT", beginUpload("other") + piece + 0, "x").statusCode())
                .isEqualTo(200);

        send("stager", "DELETE", upload, "");
        assertThat(send("stager", "PUT", beginUpload("stager") + piece + 0, "x").statusCode())
                .isEqualTo(200);
    }

    @Test
    void aUserMayHaveAHundredTransactions() throws Exception {
        List<String> open = new ArrayList<>();
        Outcome last = startTransaction("opener");
        for (; last.startedTransaction().isPresent() && open.size() < 200; last = startTransaction("opener")) {
            open.add(last.startedTransaction().get());
        }
        assertThat(open).hasSizeBetween(100, 110);
        assertThat(last.error()).contains("Too many transactions", "can be retried");
        assertThat(startTransaction("other").startedTransaction()).isPresent();

        for (String transaction : open) {
            assertThat(run("opener", "ROLLBACK", "X-Trino-Transaction-Id", transaction)
                            .error())
                    .isEmpty();
        }
        Await.until(
                "it may start another", () -> startTransaction("opener").error().isEmpty());
    }

    @Test
    void aPreparedStatementMayExpandTo256Kilobytes() throws Exception {
        assertThat(run("preparer", "EXECUTE p", "X-Trino-Prepared-Statement", preparedOf(250 << 10))
                        .error())
                .isEmpty();
        assertThat(run("preparer", "EXECUTE p", "X-Trino-Prepared-Statement", preparedOf(100 << 20))
                        .error())
                .contains("at most 256 kB");
    }

    private static String preparedOf(int padding) {
        byte[] text = ("SELECT 1" + " ".repeat(padding)).getBytes(UTF_8);
        ZstdCompressor zstd = ZstdCompressor.create();
        byte[] compressed = new byte[zstd.maxCompressedLength(text.length)];
        int length = zstd.compress(text, 0, text.length, compressed, 0, compressed.length);
        return "p=$zstd:" + Base64.getUrlEncoder().withoutPadding().encodeToString(Arrays.copyOf(compressed, length));
    }

    private static String beginUpload(String user) throws IOException, InterruptedException {
        HttpResponse<String> reply = send(user, "POST", UPLOADS, "");
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return UPLOADS + "/" + reply.body();
    }

    private static Outcome startTransaction(String user) throws IOException, InterruptedException {
        return run(user, "START TRANSACTION READ ONLY", "X-Trino-Transaction-Id", "NONE");
    }

    private static Outcome run(String user, String statement, String... headers)
            throws IOException, InterruptedException {
        Optional<String> started = Optional.empty();
        HttpResponse<String> reply = send(user, "POST", "/v1/statement", statement, headers);
        while (reply.statusCode() == 200) {
            started =
                    reply.headers().firstValue("X-Trino-Started-Transaction-Id").isPresent()
                            ? reply.headers().firstValue("X-Trino-Started-Transaction-Id")
                            : started;
            JsonNode results = new ObjectMapper().readTree(reply.body());
            if (!results.has("nextUri")) {
                return new Outcome(results.at("/error/message").asText(), started);
            }
            reply = send(user, "GET", results.get("nextUri").asText(), "");
        }
        return new Outcome("HTTP %d: %s".formatted(reply.statusCode(), reply.body()), started);
    }

    private static HttpResponse<String> send(String user, String method, String path, String body, String... headers)
            throws IOException, InterruptedException {
        URI uri = cluster.server(0).resolve(path);
        var request = HttpRequest.newBuilder(uri)
                .header("X-Trino-User", user)
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
