package dev.weft.training.input.scan;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells a node that is lost from one that is down for a moment, as one or another is when a scan overloads a hundred. A
 * killed node needs no watching, since its calls fail. See journal/estate.md.
 */
final class DownWatch {
    private static final Duration GRACE = Duration.ofSeconds(10);

    private final Predicate<String> isAlive;
    private final Clock clock;
    private final Map<String, Deadline> down = new HashMap<>();

    DownWatch(Predicate<String> isAlive, Clock clock) {
        this.isAlive = isAlive;
        this.clock = clock;
    }

    /** Whether one of the nodes has been down at every look for a while. */
    boolean hasLostAnyOf(Set<String> nodes) {
        down.keySet().removeIf(id -> isAlive.test(id) || !nodes.contains(id));
        nodes.stream().filter(isAlive.negate()).forEach(id -> down.putIfAbsent(id, Deadline.after(GRACE, clock)));
        return down.values().stream().anyMatch(Deadline::passed);
    }
}
