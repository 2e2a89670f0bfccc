package dev.weft.cluster.catalog;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * How old the catalog's revisions are at least, in time that gateways have seen pass. Whatever is deleted for its age goes
 * by this and not by a date, so no wall clock can end it early.
 *
 * @param marks oldest first
 */
public record Ages(List<Mark> marks) {
    static final String KEY = "cluster/ages";

    /** Marks are thinned out as they grow old, so that an age is too low by at most one part in so many. */
    private static final int PRECISION = 16;

    public record Mark(long revision, long millis) {}

    public static Ages in(Snapshot snapshot) {
        return snapshot.get(KEY, Ages.class).orElse(new Ages(List.of()));
    }

    /** The last revision that is known to have reached an age. Every revision has reached the age of zero. */
    public long lastRevisionAged(Duration age) {
        return age.isZero()
                ? Long.MAX_VALUE
                : marks.stream()
                        .filter(mark -> mark.millis >= age.toMillis())
                        .mapToLong(Mark::revision)
                        .max()
                        .orElse(Long.MIN_VALUE);
    }

    /** @param passed at most the time since the snapshot's ages were recorded */
    public static Transaction advance(Snapshot snapshot, Duration passed) {
        List<Mark> marks = new ArrayList<>();
        for (Mark old : in(snapshot).marks) {
            var mark = new Mark(old.revision, old.millis + passed.toMillis());
            if (marks.size() >= 2 && marks.get(marks.size() - 2).millis - mark.millis <= mark.millis / PRECISION) {
                marks.removeLast();
            }
            marks.add(mark);
        }
        marks.add(new Mark(snapshot.revision(), 0));
        return Transaction.on(snapshot)
                .requireUnchanged(KEY)
                .put(KEY, new Ages(marks))
                .build();
    }
}
