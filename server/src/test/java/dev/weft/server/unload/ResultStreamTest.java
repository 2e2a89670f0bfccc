package dev.weft.server.unload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayLost;
import dev.weft.sql.io.unload.FileFormat;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

final class ResultStreamTest {
    private static final byte[] FIRST_REPLY =
            "{\"nextUri\": \"http://gateway/v1/statement/next\", \"data\": [[\"p\", 1, 2, [], {}, 0, \"MQo=\"]]}"
                    .getBytes(UTF_8);

    @Test
    void anEmptyReplyIsNotTheEndOfTheRows() throws Exception {
        HttpServer gateway = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        gateway.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                if (exchange.getRequestMethod().equals("POST")) {
                    exchange.sendResponseHeaders(200, FIRST_REPLY.length);
                    exchange.getResponseBody().write(FIRST_REPLY);
                } else {
                    exchange.sendResponseHeaders(200, -1);
                }
            }
        });
        gateway.start();
        try (var rows =
                new ResultStream(Gateway.onThisMachine(gateway.getAddress().getPort()), "TABLE t", FileFormat.CSV)) {
            assertThat(rows.nextFragment().bytes()).asString(UTF_8).isEqualTo("1\n");
            assertThatThrownBy(rows::nextFragment).isInstanceOf(GatewayLost.class);
        } finally {
            gateway.stop(0);
        }
    }
}
