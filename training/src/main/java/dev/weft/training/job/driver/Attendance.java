package dev.weft.training.job.driver;

import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.training.input.SuspectFailure;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;

/** Decides whether a suspect failure counts against a job, or may have come only because some node was down. */
final class Attendance {
    /** A member stays one until it is drained. After so long, the cluster has settled without it. */
    private static final Duration SETTLING_TIME = Duration.ofMinutes(10);

    private final Membership membership;
    private final Clock clock;
    private Set<String> up = Set.of();
    private Deadline settled;

    Attendance(Membership membership, Clock clock) {
        this.membership = membership;
        this.clock = clock;
        this.settled = Deadline.after(SETTLING_TIME, clock);
    }

    /** Looks at the nodes before some work, and returns what says whether a failure of that work counts. */
    Predicate<Throwable> beforeWork() {
        boolean allWereUp = membership.areAllAlive();
        hasSettled();
        return failure -> (allWereUp && membership.areAllAlive()) || (isInternalErrorOfAQuery(failure) && hasSettled());
    }

    /** A query that exceeds a limit may lack just the memory of the node that is down. */
    private static boolean isInternalErrorOfAQuery(Throwable failure) {
        return failure instanceof SuspectFailure suspect && !suspect.isOverALimit();
    }

    /** Takes a look, and returns whether the same nodes have been up at each look for long. */
    private synchronized boolean hasSettled() {
        Set<String> now = membership.alive().stream().map(Member::id).collect(toSet());
        if (!now.equals(up)) {
            up = now;
            settled = Deadline.after(SETTLING_TIME, clock);
        }
        return settled.passed();
    }
}
