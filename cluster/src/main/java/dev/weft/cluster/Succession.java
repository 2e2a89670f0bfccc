package dev.weft.cluster;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import java.time.Duration;
import java.util.Optional;

/** Gives the leader's jobs notice of a handover that can wait, since its successor goes on from their last commits. */
public final class Succession {
    /** Jobs that have committed stand still until the lead has passed, so one that cannot commit is not waited for longer. */
    private static final Duration NOTICE = Duration.ofMinutes(1);

    private final Clock clock;
    private Optional<Deadline> due = Optional.empty();
    private boolean saved;

    Succession(Clock clock) {
        this.clock = clock;
    }

    /** Whether work is to be saved, and no more begun. */
    public synchronized boolean isNear() {
        return due.filter(deadline -> !deadline.passed()).isPresent();
    }

    public synchronized void workIsSaved() {
        saved = due.isPresent();
    }

    /** Gives notice, unless that has been done, and returns whether the lead may pass now. */
    synchronized boolean prepare() {
        due = due.or(() -> Optional.of(Deadline.after(NOTICE, clock)));
        return saved || !isNear();
    }

    synchronized void callOff() {
        due = Optional.empty();
        saved = false;
    }
}
