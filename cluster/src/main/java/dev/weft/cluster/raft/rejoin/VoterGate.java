package dev.weft.cluster.raft.rejoin;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.rejoin.RejoinRule.Bound;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restarted gateway behave as if it remembered all that it may have promised. It starts shut; once
 * {@link RejoinRule} has given a bound it admits what is safe under that bound; once the log has reached the bound, Raft's
 * own rules protect the log again.
 */
public final class VoterGate {
    private @Nullable Bound bound;
    private boolean forced;
    private boolean caughtUp;
    private boolean unvouched;

    public synchronized void learn(Bound found) {
        unvouched |= found.leaderless();
        // Each bound is valid alone. The first term stands, as a later one would only bar us from new elections. The
        // latest log stands, as an earlier one may end in an uncommitted entry that has since gone with its disk.
        bound = bound == null ? found : new Bound(bound.term(), found.last(), found.leaderless());
    }

    /** Opens for a log that keeps all that was promised. It is caught up at once, since its replica may stop at once. */
    public synchronized void resume(long term, LogPosition last) {
        learn(new Bound(term, last, false));
        caughtUp(last);
    }

    /**
     * Takes a bound that the operator forced. It may give up commits, so from now on we help only a leader of a new
     * {@link Lineage}.
     */
    public synchronized void learnByForce(Bound found, Instant now) {
        long term = forced ? termFloor() : Lineage.after(Math.max(found.term(), termFloor()), now);
        bound = new Bound(term, found.last(), found.leaderless());
        forced = true;
    }

    /**
     * Whether the bound rests on most disks being current, rather than on a working majority, and no leader has answered
     * a read since. Only the workers can tell whether they are.
     */
    public synchronized boolean isUnvouched() {
        return unvouched;
    }

    public synchronized boolean isForced() {
        return forced;
    }

    public synchronized void vouchedFor() {
        unvouched = false;
    }

    public synchronized boolean isShut() {
        return bound == null;
    }

    /** The log that we had to reach, if we have reached it. */
    public synchronized Optional<LogPosition> reached() {
        return Optional.ofNullable(bound).filter(_ -> caughtUp).map(Bound::last);
    }

    /** Notes our log's progress, and tells whether it has ever reached the bound. */
    public synchronized boolean caughtUp(LogPosition ourLast) {
        caughtUp |= bound != null && ourLast.reaches(bound.last());
        return caughtUp;
    }

    /**
     * The lowest term whose leader we may follow. A leader of an earlier term may have been replaced with our forgotten
     * vote, and must not have our help.
     */
    public synchronized long termFloor() {
        return bound == null ? 0 : bound.term();
    }

    /** Whether to let Raft consider a vote in this term, for a candidate that may be ourselves. */
    public synchronized boolean mayVote(long term, LogPosition candidateLast, LogPosition ourLast) {
        if (bound == null || term <= bound.term()) {
            return false;
        }
        return caughtUp(ourLast) || (bound.leaderless() && candidateLast.reaches(bound.last()));
    }
}
