package dev.weft.sql.preempt;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import javax.management.NotificationEmitter;

/**
 * Is raised while the heap may be about to fill. A query can fill it in a fraction of a second, but looking at the heap in each round of
 * each loop would cost too much. So it is looked at once after each collection, and while the alarm is raised, the {@link HotLoops} have their
 * checkpoints, and all checkpoints look often.
 *
 * <p>Most of what a collection leaves is usually old garbage. So the alarm also needs one of two proofs: that a full collection left as much, or that
 * there is much {@link BlindAllocation}.
 */
public final class HeapAlarm {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /**
     * A collection that leaves this much is suspect. The serial collector may let another 27% fill before the next one, and the
     * guard of the heap must act at 88%.
     */
    private static final long RAISED_BYTES = HEAP_BYTES * 60 / 100;

    /** So is one that leaves this much, and {@link #GROWTH_BYTES} more than the one before it. */
    private static final long RISING_BYTES = HEAP_BYTES * 35 / 100;

    private static final long GROWTH_BYTES = HEAP_BYTES / 8;

    /** What a collection leaves beyond this is not just old garbage. */
    private static final long HIGH_BYTES = HEAP_BYTES * 73 / 100;

    /** Blind allocation is dangerous when it takes more than one in so many of the free bytes. */
    private static final int FREE_PER_BLIND_BYTE = 5;

    private static final String SERIAL_FULL_COLLECTOR = "MarkSweepCompact";
    private static final Set<String> FULL_COLLECTORS =
            Set.of(SERIAL_FULL_COLLECTOR, "PS MarkSweep", "G1 Old Generation");

    private static final long HIGH_NANOS = SECONDS.toNanos(1);
    private static final long RISING_NANOS = SECONDS.toNanos(30);

    /** One call in so many of {@link #isRaised} asks the collectors. */
    private static final int CALLS_PER_LOOK = 16;

    private static volatile Level level = Level.CALM;
    private static volatile List<GarbageCollectorMXBean> collectors = List.of();
    private static volatile long collectionsSeen;
    private static long fullCollectionsSeen;
    private static long bytesLeftBefore;
    private static volatile boolean muchIsLeft;
    private static volatile boolean muchIsLive;
    private static volatile boolean proven;
    private static volatile long collectedNanos;

    /** How urgent it is. An alarm fades unless collections follow, as they soon do while anything fills the heap. */
    enum Level {
        CALM,
        RISING,
        HIGH
    }

    private HeapAlarm() {}

    /** Whether the alarm is raised. It is cheap, and soon notices a collection even if the news of that is late. */
    public static boolean isRaised() {
        if (ThreadLocalRandom.current().nextInt(CALLS_PER_LOOK) == 0) {
            lookIfCollected();
        }
        return level != Level.CALM;
    }

    static Level level() {
        return level;
    }

    static void startWatching() {
        collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().contains("Concurrent"))
                .toList();
        for (GarbageCollectorMXBean collector : collectors) {
            ((NotificationEmitter) collector).addNotificationListener((_, _) -> afterCollection(), null, null);
        }
    }

    static void lookIfCollected() {
        long collections = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            collections += collector.getCollectionCount();
        }
        if (collections > collectionsSeen) {
            look(collections);
        } else if (level != Level.CALM) {
            fade();
        }
    }

    private static void afterCollection() {
        lookIfCollected();
        if (proven) {
            HotLoops.switchOn(muchIsLive ? "The heap is nearly full" : "A query is filling the heap");
        } else if (muchIsLeft
                && collectors.stream().anyMatch(collector -> collector.getName().equals(SERIAL_FULL_COLLECTOR))) {
            // Were all of that live, the next collection would come too late. The old space is nearly due for one
            // anyway.
            System.gc();
        }
    }

    private static synchronized void look(long collections) {
        if (collections > collectionsSeen) {
            long used =
                    Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
            long fullCollections = 0;
            for (GarbageCollectorMXBean collector : collectors) {
                fullCollections += FULL_COLLECTORS.contains(collector.getName()) ? collector.getCollectionCount() : 0;
            }
            muchIsLeft = used > RAISED_BYTES;
            muchIsLive = muchIsLeft && (muchIsLive || fullCollections > fullCollectionsSeen);
            boolean suspect = muchIsLeft || used > RISING_BYTES && used - bytesLeftBefore > GROWTH_BYTES;
            proven = muchIsLive || suspect && BlindAllocation.bytesOfAll() * FREE_PER_BLIND_BYTE > HEAP_BYTES - used;
            // Once the loops have their checkpoints, whatever made them need those is no longer blind, but no less
            // hungry.
            boolean raised = proven || suspect && HotLoops.areOn();
            collectedNanos = System.nanoTime();
            level = !raised ? Level.CALM : used > HIGH_BYTES ? Level.HIGH : Level.RISING;
            fullCollectionsSeen = fullCollections;
            bytesLeftBefore = used;
            collectionsSeen = collections;
        }
    }

    private static void fade() {
        if (isStale()) {
            synchronized (HeapAlarm.class) {
                if (isStale()) {
                    level = level == Level.HIGH ? Level.RISING : Level.CALM;
                }
            }
        }
    }

    private static boolean isStale() {
        return System.nanoTime() - collectedNanos > (level == Level.HIGH ? HIGH_NANOS : RISING_NANOS);
    }
}
