package dev.weft.sql.lake.folder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which reads pass although their ETag is not the listed one. The server has one file, whose contents are the tag that it serves. */
final class EntityTagsTest {
    private static final Location FILE = Location.of("s3://lake/t/köln");
    private static final String LISTED = "listed";

    private volatile String served = "served";
    private volatile Instant written = Instant.EPOCH;

    private HttpServer server;
    private LakeFolder lake;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::serve);
        server.start();
        lake = new LakeFolder(Map.of(
                "location", "s3://lake",
                "s3.endpoint", "http://127.0.0.1:" + server.getAddress().getPort(),
                "s3.aws-access-key", "key",
                "s3.aws-secret-key", "secret"));
    }

    @AfterEach
    void stop() {
        lake.close();
        server.stop(0);
    }

    @Test
    void anOldFileMayAlwaysBeServedWithAnotherTag() throws IOException {
        assertThat(guarded(this::read)).isEqualTo("served");
    }

    /** A bucket with versions gives a file back its tag and its time when the newer version is deleted. */
    @Test
    void aReplacementThatWasTakenBackIsRefused() {
        assertRefused(() -> {
            String contents = read();
            served = LISTED;
            return contents;
        });
    }

    @Test
    void readsOfTwoContentsAreRefused() {
        assertRefused(() -> {
            String first = read();
            served = "second";
            return first + read();
        });
    }

    /** The read lasts until the file is ten seconds old, as a node's pause can make it. */
    @Test
    void aFileMustBeOldWhenItsReadBegins() {
        assertRefused(() -> {
            written = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(9);
            String contents = read();
            while (!Instant.now().isAfter(written.plusSeconds(10))) {
                contents = read();
            }
            return contents;
        });
    }

    private void assertRefused(ScopedValue.CallableOp<String, IOException> work) {
        assertThatThrownBy(() -> guarded(work)).hasMessageContaining("has been changed");
    }

    private String guarded(ScopedValue.CallableOp<String, IOException> work) throws IOException {
        return EntityTags.reading(lake, FILE, Optional.of(LISTED), work);
    }

    private String read() throws IOException {
        try (TrinoInputStream stream = lake.files().newInputFile(FILE).newStream()) {
            return new String(stream.readAllBytes(), UTF_8);
        }
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            String listing = """
                    <ListBucketResult><Name>lake</Name><IsTruncated>false</IsTruncated><Contents>
                    <Key>t/köln</Key><Size>6</Size><ETag>%s</ETag><LastModified>%s</LastModified>
                    </Contents></ListBucketResult>""".formatted(LISTED, written);
            byte[] body = (exchange.getRequestURI().getPath().endsWith("/köln") ? served : listing).getBytes(UTF_8);
            exchange.getResponseHeaders().add("Connection", "close");
            exchange.getResponseHeaders().add("ETag", served);
            exchange.getResponseHeaders()
                    .add(
                            "Last-Modified",
                            DateTimeFormatter.RFC_1123_DATE_TIME.format(written.atOffset(ZoneOffset.UTC)));
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().add("Content-Length", String.valueOf(body.length));
                exchange.sendResponseHeaders(200, -1);
            } else {
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }
}
