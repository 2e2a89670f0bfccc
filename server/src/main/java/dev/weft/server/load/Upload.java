package dev.weft.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.sql.load.Uploads;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** The client's end of {@link Uploads}. It keeps a few pieces in flight, which bounds its memory. */
final class Upload implements AutoCloseable {
    private static final int PIECES_IN_FLIGHT = 6;
    private static final Duration REQUEST_LIMIT = Duration.ofMinutes(10);
    private static final int GOODBYE_SECONDS = 5;
    private static final byte[] EMPTY = {};

    private final Gateway gateway;
    private final HttpClient http;
    private final ScheduledExecutorService keepAlive =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private final Queue<CompletableFuture<String>> inFlight = new ArrayDeque<>();
    private final String id;

    Upload(Gateway gateway) {
        this.gateway = gateway;
        http = gateway.httpClient();
        id = await(send("POST", "", EMPTY));
        long period = Uploads.IDLE_MAX.toSeconds() / 6;
        keepAlive.scheduleAtFixedRate(() -> send("GET", "/" + id, EMPTY), period, period, SECONDS);
    }

    String id() {
        return id;
    }

    void add(int file, String name, long start, byte[] piece) {
        if (inFlight.size() == PIECES_IN_FLIGHT) {
            await(inFlight.remove());
        }
        String path = "/%s?file=%d&start=%d&name=%s".formatted(id, file, start, URLEncoder.encode(name, UTF_8));
        inFlight.add(send("PUT", path, piece));
    }

    /** Returns when every piece is staged. */
    void finish() {
        while (!inFlight.isEmpty()) {
            await(inFlight.remove());
        }
    }

    private CompletableFuture<String> send(String method, String path, byte[] body) {
        var request = gateway.request(Uploads.PATH + path)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .timeout(REQUEST_LIMIT);
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> {
                    if (response.statusCode() != 200) {
                        throw new CommandException(response.body());
                    }
                    return response.body();
                });
    }

    private String await(CompletableFuture<String> response) {
        try {
            return response.join();
        } catch (CompletionException e) {
            String problem = CommandException.describe(e.getCause());
            throw new CommandException(
                    e.getCause() instanceof IOException
                            ? "lost the connection to the gateway (" + problem + ")"
                            : problem,
                    e);
        }
    }

    /** If the gateway does not hear this, it drops the upload by itself. */
    @Override
    public void close() {
        keepAlive.shutdownNow();
        send("DELETE", "/" + id, EMPTY)
                .exceptionally(_ -> "")
                .completeOnTimeout("", GOODBYE_SECONDS, SECONDS)
                .join();
        http.shutdownNow();
    }
}
