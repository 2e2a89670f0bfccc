package dev.weft.training.job.layout;

import dev.weft.cluster.base.BanList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/**
 * Limits the attempts that a job spends on laggards. A node may be fast when it is measured alone and slow at work, say
 * for its links, so it waits four times as long for each new chance. Times are in milliseconds.
 */
final class EvictionBudget {
    /** The most evictions in an hour. If nodes keep seeming to lag, it is not their fault. */
    private static final int PER_HOUR_MAX = 5;

    private static final long HOUR = 3_600_000;

    private final Deque<Long> recent = new ArrayDeque<>();
    private final BanList<String> evicted = new BanList<>(Duration.ofSeconds(30), 4, 10, Duration.ofDays(365));

    /** Records an eviction. It returns false, and records nothing, if there have been too many lately. */
    synchronized boolean record(Collection<String> nodes, long now) {
        recent.removeIf(at -> now - at >= HOUR);
        if (recent.size() == PER_HOUR_MAX) {
            return false;
        }
        recent.add(now);
        nodes.forEach(node -> evicted.ban(node, now));
        return true;
    }

    /** Whether to think about the node again. That goes too for one that stayed, because the model needs its memory. */
    synchronized boolean isDue(String node, long now) {
        return !evicted.isBanned(node, now);
    }
}
