package dev.weft.server.node;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.weft.cluster.FoundingNotice;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.sql.spi.web.Probe;
import dev.weft.sql.trino.guard.ListenerSettings;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;

/** Holds the clients' port while a gateway waits for {@code weft found}, and says so to whoever asks anything. */
record UnfoundedPage(SecurityOptions securityOptions, Secret secret, PrintStream terminal) implements FoundingNotice {
    private static final byte[] TEXT = ("This gateway serves nothing, because " + REASON + "\n").getBytes(UTF_8);

    @Override
    public Registration show(Address self, InetAddress bindAddress) {
        HttpServer server;
        try {
            server = listen(self, new InetSocketAddress(bindAddress, self.port()));
        } catch (IOException | GeneralSecurityException e) {
            throw new ClusterException("Cannot serve clients on port %d: %s".formatted(self.port(), e.getMessage()), e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", UnfoundedPage::answer);
        server.start();
        terminal.println(NodeCommand.UNFOUNDED);
        return () -> server.stop(0);
    }

    private HttpServer listen(Address self, InetSocketAddress socket) throws IOException, GeneralSecurityException {
        ListenerSettings listener = securityOptions.at(socket.getAddress());
        if (!listener.passwords()) {
            return HttpServer.create(socket, 0);
        }
        var tls = new HttpsConfigurator(listener.gatewaysTls(secret, self.host()));
        HttpsServer server = HttpsServer.create(socket, 0);
        server.setHttpsConfigurator(tls);
        return server;
    }

    private static void answer(HttpExchange exchange) throws IOException {
        int status = switch (exchange.getRequestURI().getPath()) {
            case "/health" -> HTTP_OK;
            case "/ready", "/metrics" -> HTTP_UNAVAILABLE;
            // On 503, Trino's clients would ask again for minutes.
            default -> HTTP_PRECON_FAILED;
        };
        try (exchange) {
            exchange.getResponseHeaders().set(Probe.NO_CLIENTS_HEADER, REASON);
            exchange.getResponseHeaders().set("Content-Type", "text/plain");
            boolean withBody = !exchange.getRequestMethod().equals("HEAD");
            exchange.sendResponseHeaders(status, withBody ? TEXT.length : -1);
            if (withBody) {
                exchange.getResponseBody().write(TEXT);
            }
        }
    }
}
