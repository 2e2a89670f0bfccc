package dev.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpServer;
import dev.weft.sql.spi.web.Probe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class GatewayOptionsTest {
    private static final String REFUSAL = "This gateway is about to be restarted";

    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    @ParameterizedTest
    @CsvSource({
        "well well, 0",
        "starting well, 1",
        "away starting well, 2",
        "away, 0",
        "away starting, 0",
        "unfounded starting unfounded, 1"
    })
    void aGatewayThatIsBeingRestartedIsTakenOnlyIfNoOtherServes(String states, int chosen)
            throws IOException, SQLException {
        assertThat(optionsFor(states).gateway().uri().getPort()).isEqualTo(portOf(chosen));
    }

    @Test
    void workThatIsNotSafeToRepeatPassesGatewaysThatLeaveAsItBegins() throws IOException, SQLException {
        assertThat(optionsFor("leaving leaving well").once(GatewayOptionsTest::upload, () -> "advice"))
                .isEqualTo(portOf(2));
    }

    @Test
    void soDoesOtherWork() throws IOException, SQLException {
        assertThat(optionsFor("leaving well").inTurn(GatewayOptionsTest::upload))
                .isEqualTo(portOf(1));
    }

    @Test
    void theRefusalIsShownIfNoGatewayStays() throws IOException {
        GatewayOptions options = optionsFor("leaving away");

        assertThatThrownBy(() -> options.once(GatewayOptionsTest::upload, () -> "advice"))
                .hasMessage(REFUSAL);
        assertThatThrownBy(() -> options.inTurn(GatewayOptionsTest::upload)).hasMessage(REFUSAL);
    }

    /** Returns the port of the gateway that has taken it. */
    private static int upload(Gateway gateway) {
        try (var session = new HttpSession(gateway, "/uploads", "", id -> new String(id, UTF_8), Duration.ofHours(1))) {
            return Integer.parseInt(session.id());
        }
    }

    private int portOf(int server) {
        return servers.get(server).getAddress().getPort();
    }

    private GatewayOptions optionsFor(String states) throws IOException {
        for (String state : Splitter.on(' ').split(states)) {
            start(state);
        }
        String addresses = servers.stream()
                .map(server -> "127.0.0.1:" + server.getAddress().getPort())
                .collect(joining(","));
        return CommandLine.populateCommand(new GatewayOptions(), "--server=" + addresses);
    }

    /** One that is "leaving" looks well until work arrives. */
    private void start(String state) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        var restarting = new AtomicBoolean(state.equals("away") || state.equals("starting"));
        server.createContext("/", exchange -> {
            boolean work = !exchange.getRequestURI().getPath().equals("/health");
            restarting.compareAndSet(false, work && state.equals("leaving"));
            if (state.equals("unfounded")) {
                exchange.getResponseHeaders().add(Probe.NO_CLIENTS_HEADER, "it has no cluster");
            } else if (restarting.get()) {
                exchange.getResponseHeaders().add(Probe.RESTARTING_HEADER, "true");
            }
            boolean refused = restarting.get() && (work || state.equals("starting"));
            byte[] body =
                    (refused ? REFUSAL : String.valueOf(server.getAddress().getPort())).getBytes(UTF_8);
            exchange.sendResponseHeaders(refused ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        servers.add(server);
    }
}
