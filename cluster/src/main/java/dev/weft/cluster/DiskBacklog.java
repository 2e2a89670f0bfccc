package dev.weft.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How long a modest disk would still need for what this process has lately read and written. A sync may wait for seconds
 * behind a large model's tiles, and that is no sickness.
 */
final class DiskBacklog {
    private static final double BYTES_PER_MILLI = 50_000;
    private static final double MILLIS_MAX = 10_000;
    private static final Path COUNTERS = Path.of("/proc/self/io");

    private long countedBytes = bytesMoved();
    private long countedAtNanos = System.nanoTime();
    private double millis;

    synchronized double millis() {
        long bytes = bytesMoved();
        long now = System.nanoTime();
        millis = Math.clamp(
                millis + (bytes - countedBytes) / BYTES_PER_MILLI - (now - countedAtNanos) / 1e6, 0, MILLIS_MAX);
        countedBytes = bytes;
        countedAtNanos = now;
        return millis;
    }

    private static long bytesMoved() {
        try {
            return Files.readAllLines(COUNTERS).stream()
                    .filter(line -> line.startsWith("read_bytes:") || line.startsWith("write_bytes:"))
                    .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                    .sum();
        } catch (IOException _) {
            // Only Linux counts them.
            return 0;
        }
    }
}
