package dev.weft.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.Indivisible;
import io.airlift.log.Logger;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends the process if its heap is ever truly full, since any thread may then have failed half way through anything.
 *
 * <p>A heap that is only nearly full has failed nobody yet. If it stays so, the clients' statements are failed first, and the process
 * ends only if that does not help.
 *
 * <p>The JVM's own {@code ExitOnOutOfMemoryError} would also end it when a query asks for one huge array. That leaves
 * the heap as it was, and should fail only the query, unless it cuts an {@link Indivisible} change short.
 */
final class FullHeapExit {
    private static final Logger LOG = Logger.get(FullHeapExit.class);

    /**
     * The heap counts as full beyond this share of what it can hold, which may be well below its limit. The serial collector leaves a
     * survivor space empty even then, which is over 3% of the heap.
     */
    private static final int FULL_PERCENT = 96;

    private static final int THRASHING_PERCENT = 90;
    private static final int THRASHING_COLLECTIONS = 10;

    /** How long the statements that were failed get to let go of their memory. */
    private static final long RELIEF_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

    private static final FileOutputStream STANDARD_ERROR = new FileOutputStream(FileDescriptor.err);
    private static final byte[] HEAP_IS_FULL = "weft: the node's heap is full, so it ends\n".getBytes(US_ASCII);
    private static final byte[] NO_THREAD =
            "weft: the node cannot start another thread, so it ends; check the machine's memory and its limits on processes\n"
                    .getBytes(US_ASCII);

    private static final byte[] HALF_DONE =
            "weft: the node ran out of memory or threads while it changed its catalog or its files, so it ends\n"
                    .getBytes(US_ASCII);

    /** The same exit status as with the JVM's flag. */
    private static final int EXIT_STATUS = 3;

    private static final List<String> FULL_COLLECTORS =
            List.of("MarkSweepCompact", "PS MarkSweep", "G1 Old Generation");

    /** These threads plan one statement each, and have already failed that statement when they pass an error on. */
    private static final List<String> STATEMENT_THREADS = List.of("query-execution", "dispatcher-query");

    private static final Semaphore RELIEF_WANTED = new Semaphore(0);

    private FullHeapExit() {}

    /** Names what frees the memory that the node can do without. Its thread is started now, since a full heap is no time for that. */
    static void firstTry(Runnable freeMemory) {
        Thread.ofPlatform().daemon().name("heap-relief").start(() -> {
            while (true) {
                RELIEF_WANTED.acquireUninterruptibly();
                try {
                    freeMemory.run();
                    LOG.warn("The heap stayed nearly full, so all clients' statements were failed");
                } catch (RuntimeException e) {
                    LOG.error(e, "Could not fail the clients' statements");
                }
            }
        });
    }

    static void endsTheProcess(int cores) {
        Heap.takeSpareRegions(cores);
        // A first call links its code, for which a full heap has no room.
        lastWords(Thread.currentThread(), new OutOfMemoryError(""));
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            if (lastWords(thread, failure) instanceof byte[] words) {
                exit(words);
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

    /** What to say if a failure that nobody caught ends the process, or else null. It allocates nothing. */
    private static byte[] lastWords(Thread thread, Throwable failure) {
        if (failure == Indivisible.LEFT_HALF_DONE) {
            return HALF_DONE;
        }
        if (!(failure instanceof OutOfMemoryError)) {
            return null;
        }
        for (int index = 0; index < STATEMENT_THREADS.size(); index++) {
            if (thread.getName().startsWith(STATEMENT_THREADS.get(index))) {
                return null;
            }
        }
        return failure.getMessage() instanceof String message && message.contains("native thread")
                ? NO_THREAD
                : HEAP_IS_FULL;
    }

    private static void watchOutcomes(GarbageCollectorMXBean collector) {
        for (long seen = 0; ; LockSupport.parkNanos(PERIOD_NANOS)) {
            long collections = collector.getCollectionCount();
            if (collections > seen && leftHeapFull(collector.getLastGcInfo())) {
                exit(HEAP_IS_FULL);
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
        long whenThereWasRoom = 0;
        long whenNotFull = 0;
        boolean relieving = false;
        long reliefEndsNanos = 0;
        for (; ; LockSupport.parkNanos(PERIOD_NANOS)) {
            long collections = collector.getCollectionCount();
            Heap.keepSpareRegions();
            long capacity = Heap.leastCapacityBytes();
            long used = runtime.totalMemory() - runtime.freeMemory();
            whenNotFull = used > capacity * FULL_PERCENT / 100 ? whenNotFull : collections;
            if (collections - whenNotFull > THRASHING_COLLECTIONS) {
                exit(HEAP_IS_FULL);
            } else if (used < capacity * THRASHING_PERCENT / 100) {
                whenThereWasRoom = collections;
                relieving = false;
            } else if (relieving && System.nanoTime() - reliefEndsNanos < 0) {
                whenThereWasRoom = collections;
            } else if (collections - whenThereWasRoom > THRASHING_COLLECTIONS) {
                if (relieving) {
                    exit(HEAP_IS_FULL);
                }
                RELIEF_WANTED.release();
                relieving = true;
                reliefEndsNanos = System.nanoTime() + RELIEF_NANOS;
            }
        }
    }

    /** The heap may have shrunk since, so what the collection left is compared with the size that the heap had then. */
    private static boolean leftHeapFull(GcInfo collection) {
        List<MemoryUsage> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(pool -> collection.getMemoryUsageAfterGc().get(pool.getName()))
                .toList();
        long capacity = Math.max(
                Heap.leastCapacityBytes(),
                pools.stream().mapToLong(MemoryUsage::getCommitted).sum());
        return pools.stream().mapToLong(MemoryUsage::getUsed).sum() > capacity * FULL_PERCENT / 100;
    }

    /** Ends the process with a prepared message, since logging would need memory. */
    private static void exit(byte[] lastWords) {
        try {
            STANDARD_ERROR.write(lastWords);
        } catch (IOException _) {
            // The exit status says the same.
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }
}
