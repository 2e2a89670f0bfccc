package dev.weft.cluster;

import dev.weft.cluster.base.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * How long a modest disk would still need for what this process has lately read and written. A sync may wait for seconds
 * behind a large model's tiles, and that is no sickness.
 */
final class DiskBacklog {
    private static final double BYTES_PER_MILLI = 50_000;
    private static final double MILLIS_MAX = 10_000;
    private static final Path COUNTERS = Path.of("/proc/self/io");

    /** Those who wait for a disk move bytes only as fast as it does, so a disk at its limit shows by its rate, and not by arrears. */
    private static final double BYTES_PER_MILLI_AT_WORK = BYTES_PER_MILLI / 2;

    private static final double MILLIS_AT_WORK = 1_000;
    private static final double RATE_MEMORY_MILLIS = 2_000;

    private final LongSupplier bytesMoved;
    private final Clock clock;
    private long countedBytes;
    private long countedAtNanos;
    private double millis;
    private double bytesPerMilli;

    DiskBacklog() {
        this(DiskBacklog::bytesMoved, Clock.SYSTEM);
    }

    DiskBacklog(LongSupplier bytesMoved, Clock clock) {
        this.bytesMoved = bytesMoved;
        this.clock = clock;
        countedBytes = bytesMoved.getAsLong();
        countedAtNanos = clock.nanos();
    }

    synchronized double millis() {
        long bytes = bytesMoved.getAsLong() - countedBytes;
        long nanos = clock.nanos() - countedAtNanos;
        countedBytes += bytes;
        countedAtNanos += nanos;
        double passed = nanos / 1e6;
        millis = Math.clamp(millis + bytes / BYTES_PER_MILLI - passed, 0, MILLIS_MAX);
        bytesPerMilli = (bytesPerMilli * RATE_MEMORY_MILLIS + bytes) / (RATE_MEMORY_MILLIS + passed);
        return Math.max(millis, bytesPerMilli >= BYTES_PER_MILLI_AT_WORK ? MILLIS_AT_WORK : 0);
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
