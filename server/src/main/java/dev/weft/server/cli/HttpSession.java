package dev.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.BackgroundLoop;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/**
 * Something that a gateway holds open for this command: an upload, a backup or a restore. A POST begins it and returns
 * its id; under that id, a GET keeps it from expiring and a DELETE ends it. No request has a time limit: that is for a {@link GatewayWatchdog}.
 */
public final class HttpSession implements AutoCloseable {
    private static final int GOODBYE_SECONDS = 5;

    private final Gateway gateway;
    private final HttpClient http;
    private final String root;
    private final String id;
    private final BackgroundLoop keepAlive;

    /**
     * @param query the query string of the first request, with its question mark, or empty
     * @param idIn finds the id in the first answer
     * @param idleMax how long the gateway waits to hear from us
     */
    public HttpSession(Gateway gateway, String root, String query, Function<byte[], String> idIn, Duration idleMax) {
        this(gateway, root, query, BodyPublishers.noBody(), idIn, idleMax);
    }

    /** @param body of the first request */
    public HttpSession(
            Gateway gateway,
            String root,
            String query,
            BodyPublisher body,
            Function<byte[], String> idIn,
            Duration idleMax) {
        this.gateway = gateway;
        this.http = gateway.httpClient();
        this.root = root;
        this.id = idIn.apply(await(request("POST", root + query, body)));
        this.keepAlive = BackgroundLoop.start("keep-alive", () -> idleMax.dividedBy(6), () -> get(""));
    }

    public String id() {
        return id;
    }

    /** @param suffix what follows the id in the path */
    public CompletableFuture<byte[]> get(String suffix) {
        return request("GET", path(suffix), BodyPublishers.noBody());
    }

    public CompletableFuture<byte[]> put(String suffix, BodyPublisher body) {
        return request("PUT", path(suffix), body);
    }

    /** The body of the answer. A refusal or a lost connection is a {@link CommandException}. */
    public static byte[] await(CompletableFuture<byte[]> answer) {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            Throwables.throwIfInstanceOf(e.getCause(), GatewayLeaving.class);
            String problem = CommandException.describe(e.getCause());
            throw e.getCause() instanceof IOException
                    ? GatewayLost.midway(problem, e)
                    : new CommandException(problem, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted", e);
        }
    }

    private String path(String suffix) {
        return root + "/" + id + suffix;
    }

    private CompletableFuture<byte[]> request(String method, String path, BodyPublisher body) {
        var request = gateway.request(path).method(method, body);
        return http.sendAsync(request.build(), BodyHandlers.ofByteArray()).thenApply(response -> {
            if (response.statusCode() != 200) {
                throw GatewayLeaving.orOtherRefusal(response, new String(response.body(), UTF_8));
            }
            return response.body();
        });
    }

    /** Lets go of the gateway, where the session goes on. */
    public void leave() {
        keepAlive.close();
        http.shutdownNow();
    }

    @Override
    public void close() {
        keepAlive.close();
        try {
            await(request("DELETE", path(""), BodyPublishers.noBody()).orTimeout(GOODBYE_SECONDS, SECONDS));
        } catch (CommandException _) {
            // The gateway will end the session by itself.
        } finally {
            http.shutdownNow();
        }
    }
}
