package dev.weft.sql.trino.admission;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the statements or tasks that nobody has asked after for a number of rounds. It only notes whether a time has
 * changed, and never reads a clock, so neither a clock that jumps nor a pause of this node is taken for somebody else's
 * silence.
 */
final class IdleTracker<T> {
    private final long roundsMax;
    private Map<T, Quiet> known = Map.of();

    private record Quiet(Instant since, long rounds) {}

    IdleTracker(long roundsMax) {
        this.roundsMax = roundsMax;
    }

    /** @param lastAsked of all that are still running */
    List<T> round(Map<T, Instant> lastAsked) {
        Map<T, Quiet> next = new HashMap<>();
        lastAsked.forEach((each, time) -> {
            Quiet before = known.get(each);
            next.put(each, new Quiet(time, before != null && before.since().equals(time) ? before.rounds() + 1 : 0));
        });
        known = next;
        return next.keySet().stream()
                .filter(each -> next.get(each).rounds() >= roundsMax)
                .toList();
    }
}
