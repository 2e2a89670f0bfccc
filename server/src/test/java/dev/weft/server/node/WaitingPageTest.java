package dev.weft.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.StartNotice.Reason;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.sql.spi.web.Probe;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

final class WaitingPageTest {
    private static final String WHY = "the workers at w:1 are absent";

    @Test
    void itSaysWhyAndAdvisesToTryAgainOnlyWhatHasNotBegun() throws IOException, InterruptedException {
        var terminal = new ByteArrayOutputStream();
        var page = new WaitingPage(
                new SecurityOptions(), Secret.NONE, new PrintStream(terminal, true, StandardCharsets.UTF_8));
        Address self = freeAddress();
        try (Registration _ = page.show(self, InetAddress.getLoopbackAddress(), () -> new Reason("it waits", WHY))) {
            assertThat(get(self, "/v1/statement").body()).contains(WHY, "try again");
            assertThat(get(self, "/v1/statement/executing/1").body())
                    .contains(WHY, "may or may not")
                    .doesNotContain("try again");
            assertThat(get(self, "/health").headers().firstValue(Probe.NO_CLIENTS_HEADER))
                    .contains(WHY);
            assertThat(get(self, "/ready").statusCode()).isEqualTo(503);
        }
        assertThat(terminal.size()).as("the call to found a cluster").isZero();
    }

    private static Address freeAddress() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
        }
    }

    private static HttpResponse<String> get(Address gateway, String path) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://" + gateway + path))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
