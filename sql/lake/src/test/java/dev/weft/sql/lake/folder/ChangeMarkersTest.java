package dev.weft.sql.lake.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.trino.filesystem.Location;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change's marker stays exactly if a request of that change may yet take effect. The server keeps nothing but markers. */
final class ChangeMarkersTest {
    private static final Location FILE = Location.of("s3://lake/t/version");

    private final Set<String> markers = ConcurrentHashMap.newKeySet();

    /** What becomes of the next requests for other files. Any after these succeeds. */
    private final Queue<Fate> fates = new ConcurrentLinkedQueue<>();

    private HttpServer server;
    private LakeFolder lake;

    enum Fate {
        DONE,
        FORBIDDEN,
        THROTTLED,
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
        "delete, DONE, DONE, true, 0",
        "delete, FORBIDDEN, , false, 0",
        "delete, THROTTLED, DONE, true, 0",
        "delete, FAILED_IN_A_PROXY, DONE, true, 1",
        "delete, FAILED_IN_THE_STORE, DONE, true, 1",
        "delete, UNANSWERED, DONE, true, 1",
        "delete, UNANSWERED, UNANSWERED, false, 1",
        "delete several, UNANSWERED, UNANSWERED, false, 1",
        "publish, UNANSWERED, DONE, true, 1",
        "look, UNANSWERED, DONE, true, 0"
    })
    void aMarkerOutlastsWhatItsChangeHasSent(String request, Fate first, Fate second, boolean succeeds, int left) {
        fates.add(first);
        if (second != null) {
            fates.add(second);
        }
        Throwable failure = catchThrowable(() -> new ChangeMarkers(lake, FILE.parentDirectory()).duringDrop(() -> {
            switch (request) {
                case "delete" -> lake.files().deleteFile(FILE);
                case "delete several" -> lake.files().deleteFiles(List.of(FILE));
                case "publish" -> lake.publish(FILE, new byte[1]);
                default -> lake.files().newInputFile(FILE).exists();
            }
            return null;
        }));

        assertThat(failure == null).as("success, with the failure %s", failure).isEqualTo(succeeds);
        assertThat(markers).hasSize(left);
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            String name = exchange.getRequestURI().getPath().replaceFirst(".*/", "");
            Fate fate = Fate.DONE;
            if (!ChangeMarkers.isMarker(name)) {
                fate = fates.isEmpty() ? Fate.DONE : fates.remove();
            } else if (exchange.getRequestMethod().equals("PUT")) {
                markers.add(name);
            } else {
                markers.remove(name);
            }
            if (fate != Fate.FAILED_IN_A_PROXY) {
                exchange.getResponseHeaders().add("x-amz-request-id", "1");
            }
            int status = switch (fate) {
                case DONE -> 200;
                case FORBIDDEN -> 403;
                case THROTTLED, FAILED_IN_A_PROXY -> 503;
                case FAILED_IN_THE_STORE -> 500;
                case UNANSWERED -> throw new IOException("The server breaks the connection");
            };
            // No connection is used twice, so that no request fails but those that are meant to.
            exchange.getResponseHeaders().add("Connection", "close");
            exchange.sendResponseHeaders(status, -1);
        }
    }
}
