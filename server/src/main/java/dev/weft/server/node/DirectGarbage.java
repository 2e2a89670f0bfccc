package dev.weft.server.node;

import static com.google.common.collect.MoreCollectors.onlyElement;

import dev.weft.cluster.base.BackgroundLoop;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Bounds the native memory that only the collector frees. Its owners are tiny, so a quiet heap would leave any amount of it lying.
 * The JVM's own limit would not do, since it also fails the buffers that are in use, and a busy gateway has many.
 */
final class DirectGarbage {
    static final long BYTES_MAX = 64 << 20;

    private static final Duration PERIOD = Duration.ofSeconds(1);

    private final BufferPoolMXBean buffers = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .filter(pool -> pool.getName().equals("direct"))
            .collect(onlyElement());

    /** The least that was held since the last forced collection, which frees its buffers a little later. */
    private long leastBytes = buffers.getMemoryUsed();

    static BackgroundLoop start() {
        return BackgroundLoop.start("direct-garbage", () -> PERIOD, new DirectGarbage()::look);
    }

    /** Returns whether it has forced a collection. */
    boolean look() {
        long bytes = buffers.getMemoryUsed();
        boolean due = bytes - leastBytes > BYTES_MAX;
        if (due) {
            System.gc();
        }
        leastBytes = due ? bytes : Math.min(leastBytes, bytes);
        return due;
    }
}
