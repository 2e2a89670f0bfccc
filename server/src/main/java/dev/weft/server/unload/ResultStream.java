package dev.weft.server.unload;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayLost;
import dev.weft.server.cli.NodeFailed;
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
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows of a query, fetched one response at a time by Trino's client protocol. The JDBC driver would read up to 50,000 rows
 * ahead, however wide they are. A value is null, a list, a map, or the text that the server wrote.
 */
final class ResultStream implements AutoCloseable {
    private static final Set<Integer> TRY_AGAIN = Set.of(429, 502, 503, 504);
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** @param type its signature, as the protocol describes it */
    record Column(String name, JsonNode type) {}

    private final Gateway gateway;
    private final HttpClient client;
    private final Deque<Object> rows = new ArrayDeque<>();
    private final List<Column> columns = new ArrayList<>();
    private String next;

    ResultStream(Gateway gateway, String query) throws IOException, InterruptedException {
        this.gateway = gateway;
        client = gateway.httpClient();
        fetch(gateway.request("/v1/statement")
                .header("X-Trino-Catalog", "weft")
                .header("X-Trino-Schema", gateway.schema())
                .header("X-Trino-Source", "weft")
                .header("X-Trino-Time-Zone", ZoneId.systemDefault().getId())
                .header("X-Trino-Client-Capabilities", "PARAMETRIC_DATETIME")
                .POST(BodyPublishers.ofString(query)));
    }

    List<Column> columns() throws IOException, InterruptedException {
        while (columns.isEmpty() && next != null) {
            fetch(gateway.request(next));
        }
        return columns;
    }

    /** The next row, or null once the query has finished well. */
    List<?> nextRow() throws IOException, InterruptedException {
        while (rows.isEmpty() && next != null) {
            fetch(gateway.request(next));
        }
        return (List<?>) rows.poll();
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

    private void fetch(HttpRequest.Builder request) throws IOException, InterruptedException {
        try (JsonParser parser = Json.MAPPER.createParser(send(request.build()))) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw GatewayLost.midway("it answered without a result", null);
            }
            next = null;
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String field = parser.currentName();
                parser.nextToken();
                switch (field) {
                    case "nextUri" -> next = URI.create(parser.getText()).getRawPath();
                    case "data" -> rows.addAll((List<?>) value(parser));
                    case "error" -> throw failure(parser.readValueAsTree());
                    case "columns" -> {
                        columns.clear();
                        parser.<JsonNode>readValueAsTree()
                                .forEach(column -> columns.add(
                                        new Column(column.path("name").asText(), column.path("typeSignature"))));
                    }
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

    private byte[] send(HttpRequest request) throws InterruptedException {
        Deadline patience = Deadline.after(Duration.ofSeconds(gateway.patienceSeconds()));
        try {
            HttpResponse<byte[]> response = client.send(request, BodyHandlers.ofByteArray());
            while (TRY_AGAIN.contains(response.statusCode()) && !patience.passed()) {
                Thread.sleep(PAUSE);
                response = client.send(request, BodyHandlers.ofByteArray());
            }
            if (response.statusCode() != 200) {
                throw new CommandException("the gateway answered " + response.statusCode() + ": "
                        + new String(response.body(), StandardCharsets.UTF_8));
            }
            return response.body();
        } catch (IOException e) {
            throw new GatewayLost("lost the connection to the gateway at " + gateway.uri(), e);
        }
    }

    private static Object value(JsonParser parser) throws IOException {
        if (parser.hasToken(JsonToken.START_ARRAY)) {
            List<Object> elements = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(value(parser));
            }
            return elements;
        }
        if (parser.hasToken(JsonToken.START_OBJECT)) {
            Map<String, Object> entries = new LinkedHashMap<>();
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String key = parser.currentName();
                parser.nextToken();
                entries.put(key, value(parser));
            }
            return entries;
        }
        return parser.hasToken(JsonToken.VALUE_NULL) ? null : parser.getText();
    }
}
