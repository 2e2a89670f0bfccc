package dev.weft.acceptance.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Speaks the client protocol one request at a time, so that a test can see each reply, and leave a statement half way. */
record PlainClient(URI gateway, Map<String, String> headers) {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final ObjectMapper JSON = new ObjectMapper();

    /** What a client makes of all the replies to a statement. */
    record Outcome(JsonNode columns, List<JsonNode> rows, String error) {}

    /** @param computed whether the statement became a query */
    record Exchange(Outcome outcome, int requests, boolean computed) {
        String rows() {
            return outcome.error.isEmpty() ? outcome.rows.toString() : outcome.error;
        }
    }

    PlainClient with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put("X-Trino-" + header, value);
        return new PlainClient(gateway, more);
    }

    Exchange run(String sql) {
        return finish(post(sql));
    }

    JsonNode lastReplyTo(String sql) {
        JsonNode reply = post(sql);
        while (reply.has("nextUri")) {
            reply = next(reply);
        }
        return reply;
    }

    JsonNode post(String sql) {
        return send(HttpRequest.newBuilder(gateway.resolve("/v1/statement"))
                .POST(HttpRequest.BodyPublishers.ofString(sql)));
    }

    JsonNode next(JsonNode reply) {
        return get(reply.get("nextUri").asText());
    }

    JsonNode get(String address) {
        return send(HttpRequest.newBuilder(gateway.resolve(address)));
    }

    void delete(JsonNode uri) {
        send(HttpRequest.newBuilder(URI.create(uri.asText())).DELETE());
    }

    Exchange finish(JsonNode first) {
        List<JsonNode> rows = new ArrayList<>();
        boolean computed = false;
        JsonNode reply = first;
        for (int requests = 1; ; requests++) {
            reply.path("data").forEach(rows::add);
            if (!reply.has("nextUri")) {
                JsonNode error = reply.path("error");
                return error.isMissingNode()
                        ? new Exchange(new Outcome(reply.path("columns"), rows, ""), requests, computed)
                        : new Exchange(
                                new Outcome(
                                        JSON.missingNode(),
                                        List.of(),
                                        error.path("errorName").asText() + ": "
                                                + error.path("message").asText()),
                                requests,
                                true);
            }
            computed |= reply.get("nextUri").asText().contains("/executing/");
            reply = next(reply);
        }
    }

    private JsonNode send(HttpRequest.Builder request) {
        headers.forEach(request::header);
        try {
            HttpResponse<String> reply = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
            if (reply.statusCode() == HttpURLConnection.HTTP_NOT_FOUND) {
                throw new IllegalStateException(reply.body());
            }
            return JSON.readTree(reply.body());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
