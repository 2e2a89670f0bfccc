package dev.weft.cluster.catalog;

import dev.weft.cluster.catalog.ReadMoments.Span;
import java.time.Instant;
import java.util.List;

/**
 * Records that changes were given dates which had passed already. It is committed with the first of them. Times are in
 * milliseconds. See journal/catalog-time.md.
 *
 * @param from the time before the step, or the same as {@code to} if the leader did not see the step itself
 * @param to the date of that first change
 * @param read the moments from that date on that had been read
 */
public record SetBack(long from, long to, List<Span> read) {
    public static final String PREFIX = "cluster/set-back/";

    /**
     * Whether a change that is dated by a moment may have come after it. While the time before a step is still to come, the
     * clock counts as having been put right, and only the moments that were read before are in doubt.
     *
     * @param revision one by which the change had been made
     */
    public static boolean leavesInDoubt(Snapshot snapshot, long revision, Instant date, Instant moment, Instant now) {
        long millis = moment.toEpochMilli();
        return snapshot.scan(PREFIX).stream()
                .filter(entry -> entry.revision() <= revision)
                .map(entry -> entry.as(SetBack.class))
                .filter(step -> step.to <= date.toEpochMilli())
                .anyMatch(step -> (millis < step.from && step.from <= now.toEpochMilli())
                        || step.read.stream().anyMatch(span -> span.holds(millis)));
    }

    /** The last moment that this can put in doubt. It concerns only changes that are dated from {@link #to} until then. */
    public Instant end() {
        return Instant.ofEpochMilli(read.stream().mapToLong(Span::last).reduce(from, Math::max));
    }

    /** Whether this puts anything in doubt that the snapshot's records do not. */
    boolean addsTo(Snapshot snapshot) {
        return (from > to || !read.isEmpty())
                && snapshot.scan(PREFIX).stream().noneMatch(entry -> liesWithin(entry.as(SetBack.class)));
    }

    private boolean liesWithin(SetBack other) {
        return other.to <= to
                && (from == to || from == other.from)
                && read.stream()
                        .allMatch(span -> other.read.stream()
                                .anyMatch(
                                        wider -> wider.holds(Math.max(span.first(), to)) && wider.holds(span.last())));
    }
}
