package dev.weft.store.maintenance;

import dev.weft.cluster.base.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tells which things have been in some state, such as silence, for long enough. */
final class StateTimers<T> {
    /**
     * The most that the gap between two looks counts for. Time in which the observer itself was paused says nothing
     * about the others.
     */
    private static final Duration GAP_MAX = Duration.ofSeconds(10);

    private final Clock clock;
    private final Duration limit;
    private Map<T, Long> elapsedNanos = Map.of();
    private long lastNanos;

    StateTimers(Clock clock, Duration limit) {
        this.clock = clock;
        this.limit = limit;
    }

    /**
     * Takes everything that is in the state now, and returns what has been in it at every look for the whole time
     * limit.
     */
    Set<T> overdue(Collection<T> inState) {
        long now = clock.nanos();
        long gap = Math.min(now - lastNanos, GAP_MAX.toNanos());
        Map<T, Long> next = new HashMap<>();
        Set<T> overdue = new HashSet<>();
        for (T thing : inState) {
            long elapsed = elapsedNanos.containsKey(thing) ? elapsedNanos.get(thing) + gap : 0;
            next.put(thing, elapsed);
            if (elapsed >= limit.toNanos()) {
                overdue.add(thing);
            }
        }
        elapsedNanos = next;
        lastNanos = now;
        return overdue;
    }
}
