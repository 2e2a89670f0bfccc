package dev.weft.server.node;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Heap;
import java.time.Duration;

/**
 * Makes a small node's resident memory follow its live data. The serial collector would rather enlarge its space for old
 * objects than collect it, so a steady load takes the whole heap from the system in the course of a few hours, for garbage.
 */
final class GarbageReturn {
    /** A collection pauses the node for about half a second. */
    private static final Duration PERIOD = Duration.ofMinutes(3);

    /** An idle node gains less than this, and is left alone. */
    private static final long GAINED_BYTES_MIN = 16 << 20;

    /** If so much were live, the pause could look like a failure. The collector comes by itself before long. */
    private static final long OLD_BYTES_MAX = 600 << 20;

    /** Collecting more live data than this takes over a second, after which the other gateways choose a new leader. */
    private static final long LIVE_BYTES_MAX = 180 << 20;

    private long leastOldBytes = Long.MAX_VALUE;
    private boolean hasCollected;

    static BackgroundLoop start() {
        return BackgroundLoop.start("garbage-return", () -> PERIOD, new GarbageReturn()::look);
    }

    void look() {
        Heap.oldBytes().ifPresent(old -> {
            leastOldBytes = Math.min(leastOldBytes, old);
            boolean tooMuchIsLive = hasCollected && leastOldBytes > LIVE_BYTES_MAX;
            if (old - leastOldBytes >= GAINED_BYTES_MIN && old <= OLD_BYTES_MAX && !tooMuchIsLive) {
                Heap.shrink();
                hasCollected = true;
                leastOldBytes = Heap.oldBytes().orElseThrow();
            }
        });
    }
}
