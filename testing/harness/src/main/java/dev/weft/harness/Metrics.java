package dev.weft.harness;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;

/** One scrape of a node's metrics. */
public record Metrics(List<String> lines) {
    /** @throws UncheckedIOException if the node is down, or silent for that long */
    public static Metrics of(LocalNode node, Duration patience) {
        return of("127.0.0.1:" + node.port(), patience);
    }

    /** @param address a node's host and first port */
    public static Metrics of(String address, Duration patience) {
        try {
            URLConnection connection =
                    URI.create("http://" + address + "/metrics").toURL().openConnection();
            connection.setConnectTimeout((int) patience.toMillis());
            connection.setReadTimeout((int) patience.toMillis());
            try (InputStream body = connection.getInputStream()) {
                return new Metrics(new String(body.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .toList());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A metric's values, whatever their labels. */
    public List<Double> values(String name) {
        return values(name, ".*");
    }

    /** @param labels a pattern that must occur in a value's labels */
    public List<Double> values(String name, String labels) {
        return lines.stream()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .filter(line -> line.substring(name.length()).matches(".*(%s).*".formatted(labels)))
                .map(line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1)))
                .toList();
    }
}
