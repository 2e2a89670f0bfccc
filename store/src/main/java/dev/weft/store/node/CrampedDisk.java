package dev.weft.store.node;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DiskReserve;
import dev.weft.cluster.health.Ailment;
import dev.weft.store.disk.LocalCopies;
import java.time.Duration;
import java.util.Optional;

/**
 * Keeps work off a node whose disk has refused a file. The refused draft is deleted, so the disk does not look full, and
 * would fail the restarted statement too.
 */
final class CrampedDisk {
    /** This outlasts a statement's restarts, however much room its drafts have given back. */
    private static final Duration TIME_MIN = Duration.ofSeconds(10);

    /** A small disk may never be roomy. */
    private static final Duration TIME_MAX = Duration.ofMinutes(5);

    private static final long ROOMY_BYTES = 2 * DiskReserve.BYTES;

    private final LocalCopies copies;
    private final Clock clock;
    private long refusalsSeen;
    private Deadline earliestEnd;
    private Deadline latestEnd;
    private volatile boolean cramped;

    CrampedDisk(LocalCopies copies, Clock clock) {
        this.copies = copies;
        this.clock = clock;
        this.earliestEnd = Deadline.after(Duration.ZERO, clock);
        this.latestEnd = earliestEnd;
    }

    void look() {
        long refusals = copies.refusals();
        if (refusals > refusalsSeen) {
            refusalsSeen = refusals;
            earliestEnd = Deadline.after(TIME_MIN, clock);
            latestEnd = Deadline.after(TIME_MAX, clock);
            cramped = true;
        } else if (cramped && earliestEnd.passed()) {
            cramped = !latestEnd.passed() && copies.freeBytes() < ROOMY_BYTES;
        }
    }

    Optional<Ailment> trouble() {
        return cramped ? Optional.of(Ailment.DISK_NEARLY_FULL) : Optional.empty();
    }
}
