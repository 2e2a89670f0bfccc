package dev.weft.cluster.membership;

import dev.weft.cluster.membership.Membership.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides from their heartbeats which members are alive. It has no clock: it is told how much time has passed, and
 * returns what changed.
 */
final class FailureDetector {
    static final Duration SILENCE_MAX = Duration.ofMillis(4500);

    /**
     * The most that one tick counts for. Time during which this node itself was stalled says nothing about the others.
     */
    static final Duration TICK_MAX = Duration.ofMillis(500);

    /**
     * The extra time that a new member gets. It must fetch the list of members before it can send heartbeats, and
     * hundreds may be doing so at once.
     */
    static final Duration JOINING_TIME = Duration.ofSeconds(10);

    private final Map<String, Health> members = new TreeMap<>();
    /** The members that count as down whatever they say, because they cannot be called. */
    private final Set<String> uncallable = new HashSet<>();

    private Duration now = Duration.ZERO;

    private record Health(boolean alive, Duration heardAt, Optional<NodeReport> lastReport) {}

    /**
     * Updates the set of members that are watched. When a gateway starts, all count as just heard from; a member that
     * joins later gets extra time.
     */
    List<Change> track(Set<String> ids) {
        Duration heardAt = members.isEmpty() ? now : now.plus(JOINING_TIME);
        List<Change> changes = new ArrayList<>();
        for (String id : List.copyOf(members.keySet())) {
            if (!ids.contains(id) && members.remove(id).alive()) {
                changes.add(new Change(id, false));
            }
        }
        for (String id : ids) {
            if (members.putIfAbsent(id, new Health(true, heardAt, Optional.empty())) == null) {
                changes.add(new Change(id, true));
            }
        }
        return changes;
    }

    List<Change> heard(NodeReport report) {
        String id = report.nodeId();
        if (uncallable.contains(id)) {
            return List.of();
        }
        Health before = members.replace(id, new Health(true, now, Optional.of(report)));
        if (before == null) {
            return List.of();
        }
        if (!before.alive()) {
            return List.of(new Change(id, true));
        }
        boolean restarted = before.lastReport()
                .filter(last -> !last.bootId().equals(report.bootId()))
                .isPresent();
        return restarted ? List.of(new Change(id, false), new Change(id, true)) : List.of();
    }

    List<Change> tick(Duration elapsed) {
        now = now.plus(elapsed.compareTo(TICK_MAX) < 0 ? elapsed : TICK_MAX);
        Duration cutoff = now.minus(SILENCE_MAX);
        return members.keySet().stream().filter(id -> members.get(id).heardAt().compareTo(cutoff) < 0).toList().stream()
                .flatMap(id -> gone(id).stream())
                .toList();
    }

    /** Takes a member for down until it is {@link #callable}. If half could not be called, the fault would rather be here. */
    List<Change> uncallable(String id) {
        if (2 * (uncallable.size() + 1) >= members.size()) {
            return List.of();
        }
        uncallable.add(id);
        return gone(id);
    }

    /** Lets the member's next heartbeat count again. */
    void callable(String id) {
        uncallable.remove(id);
    }

    List<Change> gone(String id) {
        Health health = members.get(id);
        if (health == null || !health.alive()) {
            return List.of();
        }
        members.put(id, new Health(false, health.heardAt(), Optional.empty()));
        return List.of(new Change(id, false));
    }

    Optional<NodeReport> lastReport(String id) {
        return Optional.ofNullable(members.get(id)).flatMap(Health::lastReport);
    }
}
