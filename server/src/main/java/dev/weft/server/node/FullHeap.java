package dev.weft.server.node;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import io.airlift.log.Logger;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;

/**
 * Ends the process if its heap is ever truly full, since any thread may then have failed half way through anything.
 *
 * <p>The JVM's own {@code ExitOnOutOfMemoryError} would also end it when a query asks for one huge array. That leaves
 * the heap as it was, and should fail only the query.
 */
final class FullHeap {
    private static final Logger LOG = Logger.get(FullHeap.class);

    /** The serial collector leaves a survivor space empty even then, which is over 3% of the heap. */
    private static final long FULL_BYTES = Runtime.getRuntime().maxMemory() * 96 / 100;

    private static final Duration PERIOD = Duration.ofMillis(250);

    /** As with the JVM's flag. */
    private static final int EXIT_STATUS = 3;

    private static final List<String> FULL_COLLECTORS =
            List.of("MarkSweepCompact", "PS MarkSweep", "G1 Old Generation");

    /** These plan one statement each, and have failed it before they pass an error on. */
    private static final List<String> STATEMENT_THREADS = List.of("query-execution", "dispatcher-query");

    private FullHeap() {}

    static void endsTheProcess() {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            if (failure instanceof OutOfMemoryError
                    && STATEMENT_THREADS.stream().noneMatch(thread.getName()::startsWith)) {
                exit(failure);
            }
            LOG.error(failure, "Thread %s failed", thread.getName());
        });
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                .filter(collector -> FULL_COLLECTORS.contains(collector.getName()))
                .forEach(collector ->
                        Thread.ofPlatform().daemon().name("full-heap").start(() -> watch(collector)));
    }

    private static void watch(GarbageCollectorMXBean collector) {
        try {
            for (long seen = 0; ; Thread.sleep(PERIOD)) {
                long collections = collector.getCollectionCount();
                if (collections > seen && bytesLeftBy(collector.getLastGcInfo()) > FULL_BYTES) {
                    exit(new OutOfMemoryError("A full collection freed next to nothing"));
                }
                seen = collections;
            }
        } catch (InterruptedException _) {
            // Nothing interrupts it.
        }
    }

    private static long bytesLeftBy(GcInfo collection) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getName)
                .mapToLong(pool -> collection.getMemoryUsageAfterGc().get(pool).getUsed())
                .sum();
    }

    private static void exit(Throwable reason) {
        try {
            LOG.error(reason, "The node is out of memory, and ends");
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }
}
