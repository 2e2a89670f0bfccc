package dev.weft.training.job.layout;

import java.util.ArrayList;
import java.util.List;

/**
 * The times of one attempt's latest iterations.
 *
 * @param nodes the address of each place's node
 */
public record AttemptTimes(long attempt, List<String> nodes, List<IterationTime> times) {
    /** Adds this attempt to those before it, whose oldest times make room. */
    public List<AttemptTimes> after(List<AttemptTimes> earlier) {
        List<AttemptTimes> kept = new ArrayList<>(List.of(this));
        int room = IterationLog.ENTRIES_MAX - size();
        for (AttemptTimes older : earlier.reversed()) {
            int count = Math.min(older.times.size(), room - older.nodes.size());
            if (count > 0) {
                kept.add(new AttemptTimes(
                        older.attempt,
                        older.nodes,
                        List.copyOf(older.times.subList(older.times.size() - count, older.times.size()))));
                room -= kept.getLast().size();
            }
        }
        return List.copyOf(kept.reversed());
    }

    private int size() {
        return nodes.size() + times.size();
    }
}
