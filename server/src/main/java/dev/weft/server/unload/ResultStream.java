package dev.weft.server.unload;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayLost;
import dev.weft.server.cli.NodeFailed;
import dev.weft.sql.io.unload.FileFormat;
import dev.weft.sql.io.unload.Fragment;
import dev.weft.sql.spi.query.ResultEncoding;
import dev.weft.sql.tables.catalog.WeftError;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** The encoded result of a query, by Trino's client protocol. One response is fetched while the one before it is read. */
final class ResultStream implements AutoCloseable {
    private static final Set<Integer> TRY_AGAIN = Set.of(429, 502, 503, 504);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Gateway gateway;
    private final HttpClient client;
    private final Deque<Fragment> fragments = new ArrayDeque<>();
    private final Set<String> warnings = new LinkedHashSet<>();
    private String next;
    private CompletableFuture<HttpResponse<byte[]>> response;

    ResultStream(Gateway gateway, String query, FileFormat format) {
        this.gateway = gateway;
        client = gateway.httpClient();
        ask(gateway.request("/v1/statement")
                .header("X-Trino-Catalog", "weft")
                .header("X-Trino-Schema", gateway.schema())
                .header("X-Trino-Source", "weft")
                .header("X-Trino-Time-Zone", ZoneId.systemDefault().getId())
                .header("X-Trino-Client-Capabilities", "PARAMETRIC_DATETIME")
                .header("X-Trino-Session", ResultEncoding.PROPERTY + "=" + format)
                .POST(BodyPublishers.ofString(query))
                .build());
    }

    /** The next fragment, or null once the query has finished well. */
    Fragment nextFragment() throws IOException, InterruptedException {
        while (fragments.isEmpty() && response != null) {
            read(receive());
        }
        return fragments.poll();
    }

    Set<String> warnings() {
        return Collections.unmodifiableSet(warnings);
    }

    /** Cancels the query if it has not finished. */
    @Override
    public void close() {
        if (next != null) {
            client.sendAsync(
                            gateway.request(next)
                                    .timeout(Duration.ofSeconds(2))
                                    .DELETE()
                                    .build(),
                            BodyHandlers.discarding())
                    .exceptionally(_ -> null)
                    .join();
        }
    }

    private void ask(HttpRequest request) {
        response = client.sendAsync(request, BodyHandlers.ofByteArray());
    }

    private void read(byte[] body) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw GatewayLost.midway("it answered without a result", null);
            }
            next = null;
            response = null;
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String field = parser.currentName();
                parser.nextToken();
                switch (field) {
                    case "nextUri" -> {
                        next = URI.create(parser.getText()).getRawPath();
                        ask(gateway.request(next).build());
                    }
                    case "data" -> Collections.addAll(fragments, parser.readValueAs(Fragment[].class));
                    case "warnings" ->
                        warnings.addAll(parser.<JsonNode>readValueAsTree().findValuesAsText("message"));
                    case "error" -> throw failure(parser.readValueAsTree());
                    default -> parser.skipChildren();
                }
            }
        }
    }

    private static CommandException failure(JsonNode error) {
        String message = error.path("message").asText();
        return error.path("errorName").asText().equals(WeftError.NODE_FAILED.name())
                ? new NodeFailed(message)
                : new CommandException(message);
    }

    private byte[] receive() throws InterruptedException {
        Deadline patience = Deadline.after(Duration.ofSeconds(gateway.patienceSeconds()));
        try {
            while (TRY_AGAIN.contains(response.get().statusCode()) && !patience.passed()) {
                Thread.sleep(PAUSE);
                ask(response.get().request());
            }
            HttpResponse<byte[]> answer = response.get();
            if (answer.statusCode() != 200) {
                throw new CommandException("the gateway answered " + answer.statusCode() + ": "
                        + new String(answer.body(), StandardCharsets.UTF_8));
            }
            return answer.body();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new GatewayLost("lost the connection to the gateway at " + gateway.uri(), e.getCause());
        }
    }
}
