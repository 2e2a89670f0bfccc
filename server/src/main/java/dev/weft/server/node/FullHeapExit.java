package dev.weft.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import io.airlift.log.Logger;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends the process if its heap is ever truly full, since any thread may then have failed half way through anything.
 *
 * <p>The JVM's own {@code ExitOnOutOfMemoryError} would also end it when a query asks for one huge array. That leaves
 * the heap as it was, and should fail only the query.
 */
final class FullHeapExit {
    private static final Logger LOG = Logger.get(FullHeapExit.class);

    /**
     * The heap counts as full beyond this. The serial collector leaves a survivor space empty even then, which is over
     * 3% of the heap.
     */
    private static final long FULL_BYTES = Runtime.getRuntime().maxMemory() * 96 / 100;

    private static final long THRASHING_BYTES = Runtime.getRuntime().maxMemory() * 90 / 100;
    private static final int THRASHING_COLLECTIONS = 10;
    private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

    private static final FileOutputStream STANDARD_ERROR = new FileOutputStream(FileDescriptor.err);
    private static final byte[] LAST_WORDS = "weft: the node's heap is full, so it ends\n".getBytes(US_ASCII);

    /** The same exit status as with the JVM's flag. */
    private static final int EXIT_STATUS = 3;

    private static final List<String> FULL_COLLECTORS =
            List.of("MarkSweepCompact", "PS MarkSweep", "G1 Old Generation");

    /** These threads plan one statement each, and have already failed that statement when they pass an error on. */
    private static final List<String> STATEMENT_THREADS = List.of("query-execution", "dispatcher-query");

    private FullHeapExit() {}

    static void endsTheProcess() {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            if (failure instanceof OutOfMemoryError
                    && STATEMENT_THREADS.stream().noneMatch(thread.getName()::startsWith)) {
                exit();
            }
            LOG.error(failure, "Thread %s failed", thread.getName());
        });
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                .filter(collector -> FULL_COLLECTORS.contains(collector.getName()))
                .forEach(collector -> {
                    Thread.ofPlatform().daemon().name("full-heap").start(() -> watchOutcomes(collector));
                    Thread.ofPlatform().daemon().name("stuck-heap").start(() -> watchForThrashing(collector));
                });
    }

    private static void watchOutcomes(GarbageCollectorMXBean collector) {
        for (long seen = 0; ; LockSupport.parkNanos(PERIOD_NANOS)) {
            long collections = collector.getCollectionCount();
            if (collections > seen && bytesLeftBy(collector.getLastGcInfo()) > FULL_BYTES) {
                exit();
            }
            seen = collections;
        }
    }

    /**
     * Watches for endless collections that free nothing. It allocates nothing, because among hundreds of threads that
     * wait for memory, the other watcher can wait for minutes.
     */
    private static void watchForThrashing(GarbageCollectorMXBean collector) {
        Runtime runtime = Runtime.getRuntime();
        for (long whenThereWasRoom = 0; ; LockSupport.parkNanos(PERIOD_NANOS)) {
            long collections = collector.getCollectionCount();
            if (runtime.totalMemory() - runtime.freeMemory() < THRASHING_BYTES) {
                whenThereWasRoom = collections;
            } else if (collections - whenThereWasRoom > THRASHING_COLLECTIONS) {
                exit();
            }
        }
    }

    private static long bytesLeftBy(GcInfo collection) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getName)
                .mapToLong(pool -> collection.getMemoryUsageAfterGc().get(pool).getUsed())
                .sum();
    }

    /** Ends the process with a prepared message, since logging would need memory. */
    private static void exit() {
        try {
            STANDARD_ERROR.write(LAST_WORDS);
        } catch (IOException _) {
            // The exit status says the same.
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }
}
