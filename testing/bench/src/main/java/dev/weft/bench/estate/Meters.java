package dev.weft.bench.estate;

import dev.weft.bench.analysts.Client;
import dev.weft.harness.Metrics;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Adds up what the workers have used. What a node used between its last reading and its death is missed. */
final class Meters {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final List<String> workers;
    private final Map<String, Reading> last = new ConcurrentHashMap<>();
    private final Map<String, Use> used = new ConcurrentHashMap<>();

    /**
     * @param bytes all that was read, also from the page cache and from sockets
     * @param diskBytes the part that came from a disk
     */
    record Use(double coreSeconds, double bytes, double diskBytes) {
        static final Use NONE = new Use(0, 0, 0);

        Use plus(Use other) {
            return new Use(coreSeconds + other.coreSeconds, bytes + other.bytes, diskBytes + other.diskBytes);
        }

        Use minus(Use other) {
            return new Use(coreSeconds - other.coreSeconds, bytes - other.bytes, diskBytes - other.diskBytes);
        }
    }

    private record Reading(double startedAt, Use use) {}

    Meters(Client client) {
        workers =
                Gateways.persist(
                                "Listing the workers",
                                () -> client.rows("SELECT address FROM system.nodes WHERE computes"))
                        .stream()
                        .map(row -> row.getFirst().toString())
                        .toList();
    }

    int workers() {
        return workers.size();
    }

    /** The total since the first reading. */
    synchronized Use read() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            workers.forEach(worker -> threads.execute(() -> read(worker)));
        }
        return used.values().stream().reduce(Use.NONE, Use::plus);
    }

    private void read(String worker) {
        Metrics metrics;
        try {
            metrics = Metrics.of(worker, PATIENCE);
        } catch (UncheckedIOException _) {
            return;
        }
        var now = new Reading(
                value(metrics, "process_start_time_seconds"),
                new Use(
                        value(metrics, "process_cpu_seconds_total"),
                        value(metrics, "weft_read_bytes_total"),
                        value(metrics, "weft_disk_read_bytes_total")));
        Reading before = last.put(worker, now);
        if (before != null) {
            used.merge(
                    worker,
                    before.startedAt() == now.startedAt() ? now.use().minus(before.use()) : now.use(),
                    Use::plus);
        }
    }

    private static double value(Metrics metrics, String name) {
        return metrics.values(name).stream().findFirst().orElse(0.0);
    }
}
