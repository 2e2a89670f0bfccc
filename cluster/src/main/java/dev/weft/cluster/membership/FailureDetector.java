package dev.weft.cluster.membership;

import dev.weft.cluster.membership.Membership.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Judges members by their heartbeats. Pure: it is told how much time passes, and returns what changed. */
final class FailureDetector {
    static final Duration SILENCE_MAX = Duration.ofMillis(4500);

    /** Time during which the judge itself was stalled says nothing of the others, so no tick counts for more. */
    static final Duration TICK_MAX = Duration.ofMillis(500);

    /** A joiner must fetch the list of members before it can beat, and hundreds may be doing so at once. */
    static final Duration JOINING_TIME = Duration.ofSeconds(10);

    private final Map<String, Health> members = new TreeMap<>();
    private Duration now = Duration.ZERO;

    private record Health(boolean alive, Duration heardAt, Optional<NodeReport> pulse) {}

    /** Follows the catalog's list. When a gateway starts, all count as just heard from; a newcomer gets longer. */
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

    List<Change> heard(NodeReport pulse) {
        String id = pulse.nodeId();
        Health before = members.replace(id, new Health(true, now, Optional.of(pulse)));
        if (before == null) {
            return List.of();
        }
        if (!before.alive()) {
            return List.of(new Change(id, true));
        }
        boolean restarted = before.pulse()
                .filter(last -> !last.bootId().equals(pulse.bootId()))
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

    List<Change> gone(String id) {
        Health health = members.get(id);
        if (health == null || !health.alive()) {
            return List.of();
        }
        members.put(id, new Health(false, health.heardAt(), Optional.empty()));
        return List.of(new Change(id, false));
    }

    Optional<NodeReport> pulse(String id) {
        return Optional.ofNullable(members.get(id)).flatMap(Health::pulse);
    }
}
