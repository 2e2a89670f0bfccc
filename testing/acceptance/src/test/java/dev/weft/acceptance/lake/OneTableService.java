package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weft.harness.Command;
import dev.weft.harness.PortRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** As much of Iceberg's REST catalog as it takes to read and drop one table on S3, which is called {@code main.t}. */
final class OneTableService implements AutoCloseable {
    /** In place of a status, this breaks the connection. */
    static final int NO_ANSWER = 0;

    private static final String TABLES = "/v1/namespaces/main/tables";
    private static final String BELOW_MAIN = "parent=main";
    private static final String TABLE = TABLES + "/t";

    private static final Pattern EXPECTED_SNAPSHOT =
            Pattern.compile("\"assert-ref-snapshot-id\",\"ref\":\"main\",\"snapshot-id\":(\\d+)");

    private final Path folder;
    private final PortRange ports = PortRange.claim(1);
    private final Map<String, String> answers;
    private final HttpServer server;
    private final Map<String, Runnable> events = new ConcurrentHashMap<>();
    private volatile OptionalInt failure = OptionalInt.empty();
    private volatile OptionalInt asksToRepeat = OptionalInt.empty();
    private volatile OptionalInt answerAfterApplying = OptionalInt.empty();
    private volatile boolean hasAskedToRepeat;

    /** @param version the file of the table's current version, below the bucket {@code lake} */
    OneTableService(Path version) throws IOException {
        answers = new ConcurrentHashMap<>(Map.of(
                "/v1/config",
                "{\"defaults\": {}, \"overrides\": {}}",
                "/v1/namespaces/main",
                "{\"namespace\": [\"main\"]}",
                "/v1/namespaces",
                "{\"namespaces\": [[\"main\"]]}",
                "/v1/namespaces/main/views",
                "{\"identifiers\": []}",
                TABLE,
                description(version)));
        folder = version.getParent().getParent();
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.first()), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    /** Adds a second table, which can only be looked at. */
    void alsoList(String table, Path version) throws IOException {
        list(table, description(version));
    }

    /** Adds a table in a second namespace, which lies below main if its name begins with that and a dot. */
    void alsoListIn(String namespace, String table, Path version) throws IOException {
        String levels = "[\"%s\"]".formatted(namespace.replace(".", "\", \""));
        if (namespace.startsWith("main.")) {
            answers.put(BELOW_MAIN, "{\"namespaces\": [%s]}".formatted(levels));
        } else {
            answers.put("/v1/namespaces", "{\"namespaces\": [[\"main\"], %s]}".formatted(levels));
        }
        String tables = "/v1/namespaces/%s/tables".formatted(namespace.replace('.', '\037'));
        answers.put(tables, "{\"identifiers\": [{\"namespace\": %s, \"name\": \"%s\"}]}".formatted(levels, table));
        answers.put(tables + "/" + table, description(version));
    }

    private void list(String table, String description) {
        answers.put(TABLES + "/" + table, description);
    }

    private String listing() {
        return answers.keySet().stream()
                .filter(path -> path.startsWith(TABLES + "/"))
                .map(path -> "{\"namespace\": [\"main\"], \"name\": \"%s\"}".formatted(path.replace(TABLES + "/", "")))
                .collect(Collectors.joining(", ", "{\"identifiers\": [", "]}"));
    }

    /** Gives the table another name, and its name to the table with the given version. */
    void swap(String newName, Path successor) {
        try {
            list(newName, answers.put(TABLE, description(successor)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Has something happen once a drop has been asked for, and before it is made. */
    void beforeDrop(Runnable event) {
        events.put("DELETE " + TABLE, event);
    }

    /** Has something happen while the next list of the tables is on its way. */
    void afterListing(Runnable event) {
        events.put("GET " + TABLES, event);
    }

    /** From now on, each request for a change gets this status. A drop is still made. */
    void answerChangesWith(int status) {
        failure = OptionalInt.of(status);
    }

    /** The next commit is answered with a plea to send it again, and all later ones as if it had been made. */
    void askToRepeatNextCommit(int status) {
        asksToRepeat = OptionalInt.of(status);
    }

    /** The next commit's snapshot becomes the table's, but the answer has this status. */
    void applyNextCommitAndAnswer(int status) {
        answerAfterApplying = OptionalInt.of(status);
    }

    /** Stands for another writer's commit. */
    void advanceTo(Path version) throws IOException {
        answers.put(TABLE, description(version));
    }

    void advanceAfterNextLoadTo(Path version) throws IOException {
        String next = description(version);
        events.put("GET " + TABLE, () -> answers.put(TABLE, next));
    }

    private static String description(Path version) throws IOException {
        String location = version.toString().replaceFirst(".*/buckets/", "s3://");
        return "{\"metadata-location\": \"%s\", \"metadata\": %s}".formatted(location, Files.readString(version));
    }

    /** The statement that attaches this service, with further properties. */
    String attachment(String catalog, String more) {
        return """
                CREATE CATALOG %s USING iceberg WITH (
                    "iceberg.catalog.type" = 'rest', "iceberg.rest-catalog.uri" = 'http://127.0.0.1:%d'%s)
                """.formatted(catalog, ports.first(), more);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            String known = path.equals(TABLES) ? listing() : answers.get(path);
            if (String.valueOf(exchange.getRequestURI().getQuery()).contains(BELOW_MAIN)) {
                known = answers.getOrDefault(BELOW_MAIN, known);
            }
            Optional.ofNullable(events.remove(exchange.getRequestMethod() + " " + path))
                    .ifPresent(Runnable::run);
            String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            boolean commits = path.equals(TABLE) && exchange.getRequestMethod().equals("POST");
            if (commits && asksToRepeat.isPresent() && !hasAskedToRepeat) {
                hasAskedToRepeat = true;
                exchange.getResponseHeaders().add("Retry-After", "1");
                exchange.sendResponseHeaders(asksToRepeat.getAsInt(), -1);
                return;
            }
            if (commits && answerAfterApplying.isPresent()) {
                int status = answerAfterApplying.getAsInt();
                answerAfterApplying = OptionalInt.empty();
                applySnapshot(request);
                send(
                        exchange,
                        status,
                        "{\"error\": {\"message\": \"no\", \"type\": \"No\", \"code\": %d}}".formatted(status));
                return;
            }
            if (commits && (hasAskedToRepeat || isStaleCommit(request))) {
                send(
                        exchange,
                        409,
                        "{\"error\": {\"message\": \"main has changed\", \"type\": \"Conflict\", \"code\": 409}}");
                return;
            }
            boolean drops = known != null && exchange.getRequestMethod().equals("DELETE");
            if (drops) {
                drop(path, String.valueOf(exchange.getRequestURI().getQuery()).contains("purgeRequested=true"));
            }
            if (failure.isPresent()
                    && known != null
                    && (drops || exchange.getRequestMethod().equals("POST"))) {
                if (failure.getAsInt() != NO_ANSWER) {
                    exchange.sendResponseHeaders(failure.getAsInt(), -1);
                }
            } else if (drops) {
                exchange.sendResponseHeaders(204, -1);
            } else if (known == null) {
                send(exchange, 404, "{\"error\": {\"message\": \"none\", \"type\": \"NotFound\", \"code\": 404}}");
            } else {
                send(exchange, 200, known);
            }
        }
    }

    private static void send(HttpExchange exchange, int status, String text) throws IOException {
        byte[] body = text.getBytes(UTF_8);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    private void applySnapshot(String request) throws IOException {
        var json = new ObjectMapper();
        JsonNode snapshot = json.readTree(request).findValue("snapshot");
        var description = (ObjectNode) json.readTree(answers.get(TABLE));
        description.put(
                "metadata-location",
                description.get("metadata-location").asText().replace("/v1.", "/00002-0f."));
        var table = (ObjectNode) description.get("metadata");
        table.withArray("snapshots").add(snapshot);
        table.set("current-snapshot-id", snapshot.get("snapshot-id"));
        table.set("last-sequence-number", snapshot.get("sequence-number"));
        table.remove(List.of("refs", "snapshot-log"));
        answers.put(TABLE, description.toString());
    }

    /** Any other commit is confirmed, but not applied. */
    private boolean isStaleCommit(String request) {
        Matcher expected = EXPECTED_SNAPSHOT.matcher(request);
        return expected.find() && !answers.get(TABLE).contains("\"current-snapshot-id\":" + expected.group(1));
    }

    /** Like some real services, it empties the table's whole folder when it is asked to purge the table. */
    private void drop(String path, boolean purge) {
        answers.remove(path);
        if (purge) {
            Command.run("rm", "-r", folder.toString()).orThrow();
        }
    }

    @Override
    public void close() {
        server.stop(0);
        ports.close();
    }
}
