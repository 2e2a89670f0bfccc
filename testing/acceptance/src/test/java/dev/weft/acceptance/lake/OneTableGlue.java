package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weft.harness.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** As much of Amazon's Glue as it takes to read, change and drop one Iceberg table, which is called {@code main.t}. */
final class OneTableGlue implements AutoCloseable {
    private static final Pattern VERSION = Pattern.compile("\"metadata_location\":\"([^\"]+)\"");

    private static final Pattern EXPECTED_UPDATES = Pattern.compile("\"VersionId\":\"(\\d+)\"");

    private final PortRange ports = PortRange.claim(1);
    private final HttpServer server;

    /** The address of the table's current version, or null once it is dropped. */
    private volatile String version;

    private volatile int updates;
    private volatile boolean failsAfterChange;

    OneTableGlue(String version) throws IOException {
        this.version = version;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.first()), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    /** The next change is made, but is answered with a server's error. */
    void failAfterNextChange() {
        failsAfterChange = true;
    }

    /** The statement that attaches this service, with further properties. */
    String attachment(String catalog, String more) {
        return """
                CREATE CATALOG %s USING iceberg WITH ("iceberg.catalog.type" = 'glue',
                    "hive.metastore.glue.endpoint-url" = 'http://127.0.0.1:%d', "hive.metastore.glue.region" = 'us-east-1',
                    "hive.metastore.glue.aws-access-key" = 'anyone', "hive.metastore.glue.aws-secret-key" = 'anything'%s)
                """.formatted(catalog, ports.first(), more);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String operation = exchange.getRequestHeaders().getFirst("X-Amz-Target");
            String conflict = conflictOf(operation, request);
            int before = updates;
            String known = conflict == null ? answerTo(operation, request) : null;
            if (failsAfterChange && updates != before) {
                failsAfterChange = false;
                exchange.sendResponseHeaders(500, -1);
                return;
            }
            String failure = conflict == null ? "EntityNotFoundException" : conflict;
            byte[] body = (known == null ? "{\"__type\": \"%s\"}".formatted(failure) : known).getBytes(UTF_8);
            exchange.sendResponseHeaders(known == null ? 400 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private String conflictOf(String operation, String request) {
        Matcher expected = EXPECTED_UPDATES.matcher(request);
        if (expected.find() && Integer.parseInt(expected.group(1)) != updates) {
            return "ConcurrentModificationException";
        }
        return operation.equals("AWSGlue.CreateTable") && version != null ? "AlreadyExistsException" : null;
    }

    private String answerTo(String operation, String request) {
        return switch (operation) {
            case "AWSGlue.GetDatabases" -> "{\"DatabaseList\": [{\"Name\": \"main\"}]}";
            case "AWSGlue.GetDatabase" -> "{\"Database\": {\"Name\": \"main\"}}";
            case "AWSGlue.GetTable" -> version == null ? null : """
                    {"Table": {"DatabaseName": "main", "Name": "t", "TableType": "EXTERNAL_TABLE", "VersionId": "%d",
                        "Parameters": {"table_type": "ICEBERG", "metadata_location": "%s"}}}
                    """.formatted(updates, version);
            case "AWSGlue.CreateTable", "AWSGlue.UpdateTable", "AWSGlue.DeleteTable" -> {
                Matcher next = VERSION.matcher(request);
                version = next.find() ? next.group(1) : null;
                updates++;
                yield "{}";
            }
            default -> null;
        };
    }

    @Override
    public void close() {
        server.stop(0);
        ports.close();
    }
}
