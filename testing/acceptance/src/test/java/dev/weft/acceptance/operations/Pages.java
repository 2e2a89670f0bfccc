package dev.weft.acceptance.operations;

import dev.weft.harness.Await;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Metrics;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;

/** What a node tells a monitor. */
public final class Pages {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private Pages() {}

    static HttpResponse<String> get(LocalNode node, String path) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.port() + path))
                .timeout(Await.PATIENCE);
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    static void awaitReady(LocalNode node) {
        Await.until(node + " is ready", () -> get(node, "/ready").statusCode() == 200);
    }

    /** A metric's values, whatever their labels. */
    public static List<Double> metric(LocalNode node, String name) {
        return Metrics.of(node, Await.PATIENCE).values(name);
    }
}
