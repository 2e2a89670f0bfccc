package dev.weft.bench.estate;

import static dev.weft.bench.analysts.Report.print;

import dev.weft.bench.analysts.Client;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** The way to the cluster. It does what a load balancer does, and sends no new statement to a gateway that is not {@code /ready}. */
final class Gateways implements AutoCloseable {
    private static final Duration PROBE_EVERY = Duration.ofMillis(50);
    private static final Duration PROBE_PATIENCE = Duration.ofSeconds(2);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);
    private static final int TRIES = 12;

    private final List<URI> servers;
    private final Set<URI> notReady = ConcurrentHashMap.newKeySet();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private volatile boolean closed;

    Gateways(List<URI> servers) {
        this.servers = servers;
        servers.forEach(server -> Thread.ofPlatform().daemon().start(() -> probe(server)));
    }

    Client client(String user, int number) {
        return new Client(user, servers, number, server -> !notReady.contains(server), true);
    }

    /** A session whose queries are always computed, with a gateway that is ready. */
    Sql connect() {
        URI server = servers.stream()
                .filter(each -> !notReady.contains(each))
                .findFirst()
                .orElse(servers.getFirst());
        return Sql.connect(Client.url(server), "bench");
    }

    /** Repeats a step that is no part of the load, and is safe to repeat, so that one fault does not end a long run. */
    static <T> T persist(String what, Supplier<T> step) {
        for (int tries = 1; ; tries++) {
            try {
                return step.get();
            } catch (Sql.Failure e) {
                if (tries == TRIES) {
                    throw e;
                }
                print("%s failed, and is tried again: %s", what, e.getMessage());
                LockSupport.parkNanos(RETRY_PAUSE.toNanos());
            }
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void probe(URI server) {
        HttpRequest request = HttpRequest.newBuilder(server.resolve("/ready"))
                .timeout(PROBE_PATIENCE)
                .build();
        while (!closed) {
            try {
                if (http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200) {
                    notReady.remove(server);
                } else {
                    notReady.add(server);
                }
            } catch (IOException _) {
                notReady.add(server);
            } catch (InterruptedException _) {
                return;
            }
            LockSupport.parkNanos(PROBE_EVERY.toNanos());
        }
    }
}
