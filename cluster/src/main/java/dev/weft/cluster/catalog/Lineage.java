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

    /** The first number of the lineage that a term or a revision is in: 0 until the first recovery. */
    public static long startOf(long number) {
        return number >> SHIFT << SHIFT;
    }

    /** The start of a lineage after that of the term. The time puts it after those that only the lost disks knew, too. */
    public static long after(long term, Instant now) {
        long minutes = Math.min(Duration.between(ORIGIN, now).toMinutes(), MINUTES_MAX);
        return Math.max((term >> SHIFT) + 1, minutes) << SHIFT;
    }
}
