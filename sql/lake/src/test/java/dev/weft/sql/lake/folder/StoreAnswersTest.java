package dev.weft.sql.lake.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.trino.filesystem.Location;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Weft makes of each answer that S3, or a proxy before it, can give to a write. The server keeps nothing. */
final class StoreAnswersTest {
    private static final Location FILE = Location.of("s3://lake/t/version");

    /** What the server gives for any file. */
    private static final byte[] STORED = {1};

    /** What becomes of the next requests. Any after these succeeds. */
    private final Queue<Fate> fates = new ConcurrentLinkedQueue<>();

    private HttpServer server;
    private LakeFolder lake;

    enum Fate {
        DONE,
        FORBIDDEN,
        RACED,
        TAKEN,
        THROTTLED,
        THROTTLED_IN_A_PROXY,
        FAILED_IN_A_PROXY,
        FAILED_IN_THE_STORE,
        UNANSWERED
    }

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::serve);
        server.start();
        lake = new LakeFolder(Map.of(
                "location", "s3://lake",
                "s3.endpoint", "http://127.0.0.1:" + server.getAddress().getPort(),
                "s3.aws-access-key", "key",
                "s3.aws-secret-key", "secret",
                "s3.max-error-retries", "2"));
    }

    @AfterEach
    void stop() {
        lake.close();
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({
        "delete, DONE, DONE, true, false",
        "delete, FORBIDDEN, DONE, false, false",
        "delete, THROTTLED, DONE, true, false",
        "delete, THROTTLED_IN_A_PROXY, DONE, true, true",
        "delete, FAILED_IN_A_PROXY, DONE, true, true",
        "delete, FAILED_IN_THE_STORE, DONE, true, true",
        "delete, UNANSWERED, DONE, true, true",
        "delete, UNANSWERED, UNANSWERED, false, true",
        "delete several, UNANSWERED, UNANSWERED, false, true",
        "publish, UNANSWERED, DONE, true, true",
        "look, UNANSWERED, DONE, true, false"
    })
    void aWriteIsUnsettledWhileOneOfItsRequestsMayArrive(
            String request, Fate first, Fate second, boolean succeeds, boolean isUnsettled) {
        fates.addAll(List.of(first, second));
        var writes = new UnsettledWrites();
        Throwable failure = catchThrowable(() -> writes.watch(() -> {
            switch (request) {
                case "delete" -> lake.files().deleteFile(FILE);
                case "delete several" -> lake.files().deleteFiles(List.of(FILE));
                case "publish" -> lake.publish(FILE, STORED);
                default -> lake.files().newInputFile(FILE).exists();
            }
            return null;
        }));

        assertThat(failure == null).as("success, with the failure %s", failure).isEqualTo(succeeds);
        assertThat(writes.any()).isEqualTo(isUnsettled);
    }

    @ParameterizedTest
    @CsvSource({
        "TAKEN, DONE, 1, true",
        "TAKEN, DONE, 2, false",
        "UNANSWERED, TAKEN, 1, true",
        "UNANSWERED, TAKEN, 2, false",
        "RACED, DONE, 2, true",
        "RACED, TAKEN, 2, false"
    })
    void aFileIsPublishedIfTheStoreHasItsContents(Fate first, Fate second, byte contents, boolean isPublished)
            throws IOException {
        fates.addAll(List.of(first, second));

        assertThat(lake.publish(FILE, new byte[] {contents})).isEqualTo(isPublished);
    }

    @Test
    void aServerThatOverwritesWhatItShouldKeepIsNotWrittenTo() {
        assertThatThrownBy(() -> lake.checkCanPublishIn(FILE.parentDirectory()))
                .hasMessageContaining("ignores the header If-None-Match");

        fates.addAll(List.of(Fate.DONE, Fate.TAKEN));
        lake.checkCanPublishIn(FILE.parentDirectory());
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            Fate fate = Optional.ofNullable(fates.poll()).orElse(Fate.DONE);
            if (fate != Fate.FAILED_IN_A_PROXY && fate != Fate.THROTTLED_IN_A_PROXY) {
                exchange.getResponseHeaders().add("x-amz-request-id", "1");
            }
            int status = switch (fate) {
                case DONE -> 200;
                case FORBIDDEN -> 403;
                case RACED -> 409;
                case TAKEN -> 412;
                case THROTTLED_IN_A_PROXY -> 429;
                case THROTTLED, FAILED_IN_A_PROXY -> 503;
                case FAILED_IN_THE_STORE -> 500;
                case UNANSWERED -> throw new IOException("The server breaks the connection");
            };
            // No connection is used twice, so that no request fails but those that are meant to.
            exchange.getResponseHeaders().add("Connection", "close");
            boolean reads = exchange.getRequestMethod().equals("GET");
            exchange.sendResponseHeaders(status, reads ? STORED.length : -1);
            if (reads) {
                exchange.getResponseBody().write(STORED);
            }
        }
    }
}
