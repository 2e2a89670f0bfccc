package dev.weft.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.sql.backup.Transfers;
import dev.weft.store.FileRef;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/** The client's end of {@link Transfers}. */
final class Transfer implements AutoCloseable {
    private static final int FILES_AT_ONCE = 4;
    private static final Duration REQUEST_LIMIT = Duration.ofMinutes(30);
    private static final Duration GOODBYE_LIMIT = Duration.ofSeconds(5);

    private final Gateway gateway;
    private final HttpClient http;
    private final String path;
    private final ScheduledExecutorService keepAlive =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private final ExecutorService movers = Executors.newFixedThreadPool(
            FILES_AT_ONCE, Thread.ofPlatform().daemon().factory());

    interface Move {
        void of(FileRef file) throws IOException;
    }

    Transfer(Gateway gateway, String service, String parameters) {
        gateway.checkReachable();
        this.gateway = gateway;
        http = gateway.httpClient();
        String root = "/weft/" + service + "/" + Transfers.VERSION;
        path = root + "/"
                + Json.read(send(gateway.request(root + parameters).POST(BodyPublishers.noBody())), String.class);
        long period = Transfers.IDLE_MAX.toSeconds() / 6;
        keepAlive.scheduleAtFixedRate(
                () -> http.sendAsync(
                        gateway.request(path).timeout(Transfers.IDLE_MAX).build(), BodyHandlers.discarding()),
                period,
                period,
                SECONDS);
    }

    byte[] get(String step) {
        return send(gateway.request(path + "/" + step));
    }

    <T> T put(String step, BodyPublisher body, Class<T> answer) {
        return Json.read(send(gateway.request(path + "/" + step).PUT(body)), answer);
    }

    /** Moves a few files at a time, and stops at the first failure. */
    void forEach(Collection<FileRef> files, Move move) throws InterruptedException {
        Deque<Future<?>> underWay = new ArrayDeque<>();
        try {
            for (FileRef file : files) {
                if (underWay.size() == 16 * FILES_AT_ONCE) {
                    underWay.remove().get();
                }
                underWay.add(movers.submit(() -> {
                    move.of(file);
                    return null;
                }));
            }
            for (Future<?> moving : underWay) {
                moving.get();
            }
        } catch (ExecutionException e) {
            throw new CommandException(CommandException.describe(e.getCause()), e);
        }
    }

    private byte[] send(HttpRequest.Builder request) {
        try {
            HttpResponse<byte[]> response =
                    http.send(request.timeout(REQUEST_LIMIT).build(), BodyHandlers.ofByteArray());
            if (response.statusCode() != 200) {
                throw new CommandException(new String(response.body(), UTF_8));
            }
            return response.body();
        } catch (IOException e) {
            throw new CommandException("lost the connection to the gateway (" + CommandException.describe(e) + ")", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted", e);
        }
    }

    /** If the gateway does not hear this, it ends the transfer by itself. */
    @Override
    public void close() {
        keepAlive.shutdownNow();
        movers.shutdownNow();
        http.sendAsync(gateway.request(path).DELETE().timeout(GOODBYE_LIMIT).build(), BodyHandlers.discarding())
                .exceptionally(_ -> null)
                .join();
        http.shutdownNow();
    }
}
