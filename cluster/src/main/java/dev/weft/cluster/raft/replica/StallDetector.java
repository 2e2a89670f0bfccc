package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Notices a replica that can reach its leader, and is behind it, and yet has made no progress for a long time. */
final class StallDetector {
    static final Duration PATIENCE = Duration.ofSeconds(8);

    private final Clock clock;
    private @Nullable Deadline progressDue;
    private boolean stalled;

    StallDetector(Clock clock) {
        this.clock = clock;
    }

    synchronized void progressed() {
        progressDue = null;
        stalled = false;
    }

    /**
     * Notes that the leader named a commit which this replica did not reach in time. One such miss proves nothing,
     * since the leader may just have died.
     */
    synchronized void fellShort() {
        if (progressDue == null) {
            progressDue = Deadline.after(PATIENCE, clock);
        }
        stalled = progressDue.passed();
    }

    synchronized boolean isStalled() {
        return stalled;
    }
}
