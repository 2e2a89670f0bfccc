package dev.weft.server.node;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.weft.cluster.StartNotice;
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
import java.util.function.Supplier;

/** Holds the clients' port while a gateway cannot join its cluster, and says why to whoever asks anything. */
record WaitingPage(SecurityOptions securityOptions, Secret secret, PrintStream terminal) implements StartNotice {
    @Override
    public Registration show(Address self, InetAddress bindAddress, Supplier<Reason> reason) {
        HttpServer server;
        try {
            server = listen(self, new InetSocketAddress(bindAddress, self.port()));
        } catch (IOException | GeneralSecurityException e) {
            throw new ClusterException("Cannot serve clients on port %d: %s".formatted(self.port(), e.getMessage()), e);
        }
        server.setExecutor(Thread::startVirtualThread);
        // Nobody can sign in without the catalog.
        boolean forStrangers = securityOptions.at(bindAddress).passwords();
        server.createContext("/", exchange -> answer(exchange, reason.get(), forStrangers));
        server.start();
        if (reason.get().equals(UNFOUNDED)) {
            terminal.println(NodeCommand.UNFOUNDED);
        }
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

    /** A client may still be asking after a statement that the gateway ran before it restarted. */
    private static String adviceFor(HttpExchange exchange) {
        String path = exchange.getRequestURI().getPath();
        if (path.equals("/v1/statement")) {
            return ". Nothing was changed; try again later, or at another gateway";
        }
        return path.startsWith("/v1/statement/") ? ". The statement may or may not have taken effect" : "";
    }

    private static void answer(HttpExchange exchange, Reason reason, boolean forStrangers) throws IOException {
        String why = forStrangers ? reason.brief() : reason.full();
        byte[] text = ("This gateway serves nothing, because " + why + adviceFor(exchange) + "\n").getBytes(UTF_8);
        int status = switch (exchange.getRequestURI().getPath()) {
            case "/health" -> HTTP_OK;
            case "/ready", "/metrics" -> HTTP_UNAVAILABLE;
            // On 503, Trino's clients would ask again for minutes.
            default -> HTTP_PRECON_FAILED;
        };
        try (exchange) {
            exchange.getResponseHeaders()
                    .set(
                            Probe.NO_CLIENTS_HEADER,
                            CharMatcher.inRange(' ', '~').negate().replaceFrom(why, '?'));
            exchange.getResponseHeaders().set("Content-Type", "text/plain");
            boolean withBody = !exchange.getRequestMethod().equals("HEAD");
            exchange.sendResponseHeaders(status, withBody ? text.length : -1);
            if (withBody) {
                exchange.getResponseBody().write(text);
            }
        }
    }
}
