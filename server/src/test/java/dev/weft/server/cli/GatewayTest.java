package dev.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GatewayTest {
    @ParameterizedTest
    @CsvSource({"200, true", "404, false"})
    void aStatementIsLostIfTheGatewayTookItUpAndThenDoesNotKnowIt(int firstStatus, boolean lost)
            throws IOException, SQLException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        String address = "127.0.0.1:" + server.getAddress().getPort();
        String takenUp = """
            {"id": "q", "infoUri": "http://%1$s/q", "nextUri": "http://%1$s/next", "stats": {"state": "RUNNING"}}""".formatted(address);
        server.createContext("/", exchange -> {
            int status = exchange.getRequestMethod().equals("POST") ? firstStatus : 404;
            byte[] body = (status == 200 ? takenUp : "Query not found").getBytes(UTF_8);
            exchange.getResponseHeaders().add("Content-Type", status == 200 ? "application/json" : "text/plain");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try (Connection connection = DriverManager.getConnection("jdbc:trino://" + address + "?user=admin");
                Statement statement = connection.createStatement()) {
            SQLException failure =
                    catchThrowableOfType(SQLException.class, () -> statement.execute("INSERT INTO t VALUES 1"));

            assertThat(Gateway.isLostConnection(failure))
                    .as("lost, by %s", failure)
                    .isEqualTo(lost);
        } finally {
            server.stop(0);
        }
    }
}
