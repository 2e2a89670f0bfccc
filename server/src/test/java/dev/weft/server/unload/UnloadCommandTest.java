package dev.weft.server.unload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weft.cluster.base.Json;
import dev.weft.sql.io.unload.Fragment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Unloads from a gateway whose first query fails after its first row. */
final class UnloadCommandTest {
    private static final String FIRST_ROW =
            "{\"nextUri\": \"http://gateway/v1/statement/next\", " + data("n\n1\n") + "}";

    private final AtomicInteger queries = new AtomicInteger();
    private HttpServer gateway;

    @TempDir
    private Path dir;

    @AfterEach
    void stop() {
        gateway.stop(0);
    }

    @Test
    void aFileIsBegunAgainWhenANodeFailsMidway() throws Exception {
        unloadFailingOnceWith("NODE_FAILED");

        assertThat(dir.resolve("t.csv")).hasContent("n\n1\n2\n");
    }

    @Test
    void anotherErrorIsFinal() {
        assertThatThrownBy(() -> unloadFailingOnceWith("DIVISION_BY_ZERO")).hasMessage("It failed");

        assertThat(queries).hasValue(1);
        assertThat(dir.resolve("t.csv")).doesNotExist();
    }

    private void unloadFailingOnceWith(String errorName) throws Exception {
        String failure = "{\"error\": {\"message\": \"It failed\", \"errorName\": \"%s\"}}".formatted(errorName);
        gateway = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        gateway.createContext("/health", exchange -> answer(exchange, "alive"));
        gateway.createContext("/v1/statement", exchange -> {
            queries.incrementAndGet();
            answer(exchange, FIRST_ROW);
        });
        gateway.createContext(
                "/v1/statement/next",
                exchange -> answer(exchange, queries.get() == 1 ? failure : "{" + data("n\n2\n") + "}"));
        gateway.start();

        String server = "--server=127.0.0.1:" + gateway.getAddress().getPort();
        CommandLine.populateCommand(
                        new UnloadCommand(), server, "t", dir.resolve("t.csv").toString())
                .call();
    }

    private static String data(String piece) {
        return "\"data\": "
                + Json.write(List.of(new Fragment(
                        piece, 1, piece.length(), List.of(), Map.of(), 0, piece.getBytes(UTF_8), List.of())));
    }

    private static void answer(HttpExchange exchange, String text) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            byte[] body = text.getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
