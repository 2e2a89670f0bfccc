package dev.weft.server.node;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Heap;
import java.time.Duration;

/**
 * Keeps a small node's heap at the size that its bursts of work have needed. The serial collector would rather enlarge its
 * space for old objects than collect it, so under a steady load the heap would grow for hours, for garbage alone.
 *
 * <p>This collects that space just before it would grow. The launcher keeps it from shrinking, so that such pauses are about as
 * rare as the collector's own.
 */
final class SteadyHeap {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    /** For so long after the start the heap finds its size, and the collector runs often by itself. */
    private static final Duration WARMING = Duration.ofMinutes(10);

    /** A space that fills sooner than this after a full collection is too small, and may grow. */
    private static final Duration BETWEEN_COLLECTIONS_MIN = Duration.ofMinutes(3);

    /** What may grow old between two looks. */
    private static final long HEADROOM_BYTES = 48 << 20;

    /** Collecting more live data than this takes about a second, after which the other gateways choose a new leader. */
    private static final long LIVE_BYTES_MAX = 200 << 20;

    private SteadyHeap() {}

    static BackgroundLoop start() {
        return BackgroundLoop.start("steady-heap", () -> PERIOD, () -> look(WARMING, BETWEEN_COLLECTIONS_MIN));
    }

    static void look(Duration warming, Duration betweenCollectionsMin) {
        if (Heap.oldSpace()
                .filter(old -> isDue(old, warming, betweenCollectionsMin))
                .isPresent()) {
            System.gc();
        }
    }

    private static boolean isDue(Heap.OldSpace old, Duration warming, Duration betweenCollectionsMin) {
        return old.age().compareTo(warming) >= 0
                && old.sinceCollection().compareTo(betweenCollectionsMin) >= 0
                && old.usedBytes() > old.sizeBytes() - HEADROOM_BYTES
                && old.usedBytes() > 2 * old.survivedBytes()
                && old.survivedBytes() <= LIVE_BYTES_MAX;
    }
}
