package dev.weft.training.job.control;

import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Verdict;
import dev.weft.store.FileWriter;

/** How long an attempt waits for progress, given the work that is at stake. It blames nobody. Times are in milliseconds. */
final class Patience {
    private static final long GRACE_MILLIS_MAX = 12_000;
    /**
     * A job waits for a node that is down for at most its unsaved time over this number, since a node that stays away for
     * long seldom comes back soon.
     */
    private static final long UNSAVED_PER_GRACE = 5;
    /** With less unsaved work than this, a new attempt is cheaper than any wait. */
    private static final long WORTH_WAITING_MILLIS = 4_000;

    private static final long NOTICEABLE_MILLIS = 5_000;

    /**
     * The most by which slow iterations can stretch the wait for progress. A job that crawls must not come to take that
     * for normal.
     */
    private static final int SLOWDOWN_MAX = 4;

    private static final long STANDSTILL_MILLIS = 60_000;

    /** Failures of any kind double the patience at most so often. */
    private static final int FAILURE_DOUBLINGS_MAX = 4;

    /** Standstills double it on, to two years, since the work may simply take that long. */
    private static final int STANDSTILL_DOUBLINGS_MAX = 20;

    private final OpenedAttempt attempt;
    private final GrantPolicy grantPolicy;
    private final long standstillMillisMax;
    private long progressAt;
    private long savingAt = Long.MIN_VALUE;
    private long forgivenAt = Long.MIN_VALUE;

    Patience(OpenedAttempt attempt, GrantPolicy grantPolicy, int failuresBefore, int standstillsBefore, long now) {
        this.attempt = attempt;
        this.grantPolicy = grantPolicy;
        // If the nodes were merely slow, or faults come faster than commits, the same again would never get anywhere.
        this.standstillMillisMax = STANDSTILL_MILLIS
                << Math.max(
                        Math.min(failuresBefore, FAILURE_DOUBLINGS_MAX),
                        Math.min(standstillsBefore, STANDSTILL_DOUBLINGS_MAX));
        this.progressAt = now;
    }

    void progressed(long at) {
        progressAt = Math.max(progressAt, at);
    }

    /** Notes that a node is at work on a save, which has not moved for so long. */
    void saving(long standstillMillis, long now) {
        savingAt = now;
        progressed(now - standstillMillis);
    }

    void forgive(long now) {
        forgivenAt = now;
    }

    /** Iterations go on while a version is saved, so a save has a limit of its own. */
    long saveStandstillMillisMax() {
        return Math.max(standstillMillisMax, syncMillisMax());
    }

    /**
     * How long to wait for a node that is down. Among hundreds of machines one now and then stands still for a few seconds.
     * Giving up on it costs all the work that was unsaved when it stopped, so the job waits longer the more of it there
     * is. A node that has died breaks its links, and gets no grace.
     */
    long graceMillis(long stoppedAt) {
        long unsaved = Math.max(stoppedAt - grantPolicy.committedAt(), attempt.iterationMillis());
        return unsaved < WORTH_WAITING_MILLIS
                ? 0
                : Math.clamp(unsaved / UNSAVED_PER_GRACE, WORTH_WAITING_MILLIS, GRACE_MILLIS_MAX);
    }

    /** Any arithmetic counts as progress, since the same work would be no quicker in a new attempt. Beside a stuck node it soon runs out. */
    boolean isExhausted(long workedAt, long now) {
        long millis = standstillMillisMax / STANDSTILL_MILLIS * Math.max(STANDSTILL_MILLIS, 20 * iterationMillis());
        return workedAt < now - millis && hasStoodStillFor(millis, now);
    }

    /**
     * Whether to stop waiting for the commit at which a sick node would be left. One that slows every iteration may delay an iteration
     * by a few seconds, and the commit by half the time of the unsaved work. With any other the job is at full speed for as long as it moves.
     */
    boolean isExhaustedBy(Verdict sick, long leavingSince, long now) {
        long unsaved = leavingSince - grantPolicy.committedAt();
        long standstillMax = Math.max(WORTH_WAITING_MILLIS, unsaved / (2 * UNSAVED_PER_GRACE));
        long movedAt = Math.max(progressAt, forgivenAt);
        if (sick.has(Ailment.PAUSES) || sick.has(Ailment.SLOW_LINK)) {
            long iteration = grantPolicy.quickestIterationMillis();
            long usual = GrantPolicy.ITERATIONS_TO_END * iteration + grantPolicy.commitCost();
            long waited = now - Math.max(leavingSince, forgivenAt);
            return waited > standstillMax
                    && (now - movedAt > iteration + standstillMax
                            || waited > usual + Math.max(standstillMax, unsaved / 2));
        }
        return now - movedAt > standstillMax + 2 * iterationMillis();
    }

    /**
     * Whether a job that must end should stop waiting. The longer the nodes' work takes, and the more of it is unsaved, the longer
     * they get. A commit needs the same disks as its save.
     */
    boolean isExhaustedAtTheEnd(long millisMin, long savingMillis, long now) {
        long usual = 3 * Math.max(iterationMillis(), Math.max(grantPolicy.commitCost(), savingMillis));
        long atStake = (progressAt - grantPolicy.committedAt()) / UNSAVED_PER_GRACE;
        return hasStoodStillFor(Math.max(millisMin, Math.max(usual, atStake)), now);
    }

    /**
     * Whether the job should be shown as stalled. Until it has timed an iteration it has only the plan to go by, so then any
     * arithmetic counts as progress.
     */
    boolean isNoticeablyLate(long workedAt, long now) {
        long movedAt = grantPolicy.iterationMillis() == 0 ? Math.max(progressAt, workedAt) : progressAt;
        long usual = Math.min(iterationMillis(), SLOWDOWN_MAX * attempt.iterationMillis());
        return now - movedAt > Math.max(NOTICEABLE_MILLIS, 3 * usual);
    }

    /**
     * A sync shows no progress, however well it goes. So while a node says that it is at work on a save, the attempt also
     * gets the time that the store allows the slowest disk.
     */
    private boolean hasStoodStillFor(long millis, long now) {
        long syncMillis = savingAt > now - Crew.REPORT_GAP_MILLIS_MAX ? syncMillisMax() : 0;
        return now - Math.max(progressAt, forgivenAt) > Math.max(millis, syncMillis);
    }

    private long syncMillisMax() {
        return FileWriter.syncTimeMax(attempt.bytesPerNode()).toMillis();
    }

    private long iterationMillis() {
        return Math.max((long) grantPolicy.iterationMillis(), attempt.iterationMillis());
    }
}
