package dev.weft.acceptance.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weft.harness.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** As much of Iceberg's REST catalog as it takes to read views that someone has put into its schema {@code main}. */
final class ViewService implements AutoCloseable {
    private final PortRange ports = PortRange.claim(1);
    private final HttpServer server;
    private final Map<String, String> answers = new ConcurrentHashMap<>(Map.of(
            "/v1/config", "{\"defaults\": {}, \"overrides\": {}}",
            "/v1/namespaces/main", "{\"namespace\": [\"main\"]}",
            "/v1/namespaces", "{\"namespaces\": [[\"main\"]]}"));

    ViewService() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.first()), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    /** The statement that attaches this service. */
    String attachment(String catalog) {
        return """
                CREATE CATALOG %s USING iceberg WITH (
                    "iceberg.catalog.type" = 'rest', "iceberg.rest-catalog.uri" = 'http://127.0.0.1:%d', "s3.region" = 'us-east-1')
                """.formatted(catalog, ports.first());
    }

    /**
     * Adds a view with one column of text, {@code x}.
     *
     * @param properties the inside of a JSON object
     */
    void add(String name, String query, String properties) {
        add(name, "trino", query, properties);
    }

    /** @param view one whose query ends in its column's name */
    void renameColumn(String view, String name) {
        answers.computeIfPresent(
                "/v1/namespaces/main/views/" + view, (_, answer) -> answer.replaceAll("(?<=[ \"])x(?=\")", name));
    }

    /** Lists a view that Spark has made, and a table and a view that are closed to whoever asks. */
    void listOthersObjects() {
        add("of_spark", "spark", "select 'x' x", "");
        String listing = "{\"identifiers\": [%s]}";
        String entry = "{\"namespace\": [\"main\"], \"name\": \"%s\"}";
        answers.put(
                "/v1/namespaces/main/views",
                listing.formatted(entry.formatted("of_spark") + ", " + entry.formatted("shut")));
        answers.put("/v1/namespaces/main/tables", listing.formatted(entry.formatted("closed")));
    }

    private void add(String name, String dialect, String query, String properties) {
        answers.put("/v1/namespaces/main/views/" + name, """
                {"metadata-location": "s3://lake/view.json", "metadata": {
                    "view-uuid": "%s", "format-version": 1, "location": "s3://lake/view", "properties": {%s},
                    "schemas": [{"schema-id": 0, "type": "struct", "fields": [{"id": 1, "name": "x", "required": false, "type": "string"}]}],
                    "current-version-id": 1, "version-log": [],
                    "versions": [{"version-id": 1, "timestamp-ms": 1, "schema-id": 0, "summary": {}, "default-namespace": ["main"],
                        "representations": [{"type": "sql", "dialect": "%s", "sql": "%s"}]}]}}
                """.formatted(UUID.randomUUID(), properties, dialect, query));
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            int status = answers.containsKey(path) ? 200 : path.matches(".*/(tables/closed|views/shut)") ? 403 : 404;
            byte[] body = answers.getOrDefault(
                            path,
                            "{\"error\": {\"message\": \"no\", \"type\": \"No\", \"code\": %d}}".formatted(status))
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
        ports.close();
    }
}
