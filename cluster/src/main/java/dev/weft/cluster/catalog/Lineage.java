package dev.weft.cluster.catalog;

import java.time.Duration;
import java.time.Instant;

/**
 * A stretch of the catalog's history within which nothing was lost. A forced recovery may give up changes that running
 * nodes have seen, so it begins a new lineage.
 *
 * <p>The lineage is the upper half of a Raft term and of a revision. Recovering gateways elect a leader only in a term of
 * the new lineage, and the state machine moves its revision there when it meets that term's first entry. So nothing is
 * read or committed in between, no revision is used twice, and any revision tells which lineage it is from. Revisions
 * also count their own way into the next lineage, once in four billion changes; that fails the writes then under way.
 */
public final class Lineage {
    private static final int SHIFT = 32;
    private static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");
    private static final long MINUTES_MAX = 1 << 30;

    private Lineage() {}

    /** The first number of the lineage that a term or a revision is in. It is 0 until the first recovery. */
    public static long startOf(long number) {
        return number >> SHIFT << SHIFT;
    }

    /**
     * The start of a new lineage, after the one that the term is in. It is derived from the time, so that it also comes
     * after any lineage that only the lost disks knew.
     */
    public static long after(long term, Instant now) {
        long minutes = Math.min(Duration.between(ORIGIN, now).toMinutes(), MINUTES_MAX);
        return Math.max((term >> SHIFT) + 1, minutes) << SHIFT;
    }
}
