package dev.weft.store.transfer;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Nodes that have just failed us, so that not every call waits to learn it again. Heartbeats miss a broken link. */
final class SuspectHolders {
    private static final Duration MEMORY = Duration.ofSeconds(10);

    private final Clock clock;
    private final Map<String, Deadline> until = new ConcurrentHashMap<>();

    SuspectHolders(Clock clock) {
        this.clock = clock;
    }

    void add(String node) {
        until.put(node, Deadline.after(MEMORY, clock));
    }

    /** The nodes that are suspected now, as a set that the caller may change. */
    Set<String> current() {
        until.values().removeIf(Deadline::passed);
        return new HashSet<>(until.keySet());
    }
}
