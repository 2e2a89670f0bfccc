package dev.weft.training.job.control;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongToDoubleFunction;

/**
 * Decides, within one attempt, how far the nodes may run and which versions they save. A grant is the driver's permission to run up to some
 * iteration. All times are in milliseconds.
 */
public final class GrantPolicy {
    private static final int ITERATIONS_AHEAD_MIN = 2;

    /** An attempt of long iterations that is to end runs those that are granted, and one more, which it saves. */
    static final int ITERATIONS_TO_END = ITERATIONS_AHEAD_MIN + 1;

    private static final int ITERATIONS_AHEAD_MAX = 20_000;
    private static final long ITERATIONS_FORESEEN = 1_000_000_000;
    private static final long TIME_AHEAD = 1_000;

    /** An iteration this long is granted only when the one before it is half over, since granting it fixes each node's share of its work. */
    private static final long LONG_ITERATION = 5_000;

    private static final double SPEED_MEMORY = 3_000;
    private static final double SAMPLING_MARGIN = 1.25;
    private static final double PLAN_ERROR = 2;
    private static final double COMMIT_SHARE = 0.03;
    /** Training goes on while a version is saved, and is delayed by about this share of the time that the saving takes. */
    private static final double SHARE_THAT_DELAYS = 0.3;

    private static final long COMMIT_INTERVAL_MIN = 1_000;
    private static final long COMMIT_INTERVAL_MAX = 60_000;

    /**
     * The most state that may wait to be saved on a node. A version that is being saved is a second copy of the node's
     * state, in memory.
     */
    private static final long UNCOMMITTED_BYTES_MAX = 64L << 20;

    /**
     * So many versions may always be uncommitted. With only one, two commits in a row would drain the pipeline. The
     * executor holds back by itself if memory is short.
     */
    private static final int UNCOMMITTED_MIN = 2;

    /** The driver holds the loss of every iteration until that is committed, so no {@code commit_every} puts it off for longer. */
    static final long UNSAVED_ITERATIONS_MAX = 100_000;

    /** Half the time for which a leader that is to be away waits for its jobs. The other half is for their commits. */
    private static final long NOTICE = 30_000;

    private static final int UNCOMMITTED_MAX = 8;
    private static final long BYTES_SAVED_PER_MILLI_GUESS = 50_000;

    private final long commitEvery;
    private final long validateEvery;
    private final long deadline;
    private final int uncommittedMax;
    private final long plannedMillis;
    private final int slack;
    private final LongToDoubleFunction millisBetweenFailures;
    private final NavigableSet<Long> uncommitted = new TreeSet<>();

    private long end;

    /** Where the attempt is to give way to another. Unlike {@link #end}, this can be taken back. */
    private long interruption = JobGoal.NONE;

    private long earliestStop = JobGoal.NONE;
    private long noticeEndsAt = JobGoal.NONE;
    private long granted;
    private long finished;
    private long committed;
    private long committedAt;
    private long commitCost;
    private long finishedAt = -1;
    private long begunAt;
    private double earlierMillis;
    private double recentMillis;
    private double recentIterations;
    private double iterationMillis;
    private double quickestMillis;
    private double latestMillis = Double.POSITIVE_INFINITY;
    private double lesserOfTwoMillis = Double.POSITIVE_INFINITY;
    private boolean commitAtOnce;
    private boolean holdingBack;

    public GrantPolicy(
            long from,
            JobGoal goal,
            long bytesPerNode,
            long plannedMillis,
            int slack,
            LongToDoubleFunction millisBetweenFailures,
            long now) {
        this.millisBetweenFailures = millisBetweenFailures;
        this.plannedMillis = plannedMillis;
        this.slack = slack;
        this.end = goal.version();
        this.deadline = goal.deadline();
        this.commitEvery = goal.commitEvery();
        this.validateEvery = goal.validateEvery();
        this.uncommittedMax =
                Math.clamp(UNCOMMITTED_BYTES_MAX / Math.max(1, bytesPerNode), UNCOMMITTED_MIN, UNCOMMITTED_MAX);
        this.commitCost = bytesPerNode / BYTES_SAVED_PER_MILLI_GUESS;
        this.granted = from;
        this.finished = from;
        this.committed = from;
        this.committedAt = now;
    }

    /**
     * Grants as many iterations as it can now, but none after {@code fed}, the last one whose batch has been sampled. Returns whether it
     * granted any.
     */
    public boolean advance(long fed, long now) {
        long before = granted;
        holdingBack = false;
        while (granted
                < Math.min(Math.min(end(), earliestStop), Math.min(fed, finished + slack + iterationsAhead(now)))) {
            long next = granted + 1;
            begunAt = granted == finished ? now : begunAt;
            if (next > 0 && expectedEndOf(next, now) >= deadline && isDeadlineNear(next, now)) {
                end = next;
            }
            if (next == 0 || next == end() || next % validateEvery == 0 || isCommitDue(next, fed, now)) {
                if (uncommitted.size() == uncommittedMax) {
                    break;
                }
                uncommitted.add(next);
            } else if (next == fed) {
                // A spool's last batch is held back until the next spool is there. Otherwise a stop would have no
                // iteration left to save, and would have to wait for that scan.
                holdingBack = true;
                break;
            }
            granted = next;
        }
        return granted > before;
    }

    /** Ends the attempt at the nearest version that can still be saved. */
    void endSoon() {
        end = Math.min(end, nearestSaved());
    }

    private long nearestSaved() {
        // Nodes may be past the point where they could set aside an iteration that was granted without being kept.
        boolean saved = granted == committed || uncommitted.contains(granted);
        return Math.max(0, saved ? granted : granted + 1);
    }

    /**
     * Works like {@link #endSoon}, except that it can be taken back, and that a job with {@code commit_every} goes on to its next regular
     * version, since the user asked for no others.
     */
    void endForNow() {
        long version = commitEvery == 0 || granted == committed
                ? nearestSaved()
                : Math.ceilDiv(granted, commitEvery) * commitEvery;
        interruption = Math.min(interruption, version);
    }

    /** An announced absence does not wait long for a regular version. */
    void endOnNotice(long now) {
        noticeEndsAt = Math.min(noticeEndsAt, now + NOTICE);
        if (now + (double) (end() - granted) * quickestMillis > noticeEndsAt) {
            interruption = Math.min(interruption, nearestSaved());
        }
    }

    /** Takes back {@link #endForNow} and {@link #endOnNotice}. A version that is being saved for them is still committed. */
    void carryOn() {
        interruption = JobGoal.NONE;
        noticeEndsAt = JobGoal.NONE;
    }

    /** Grants nothing beyond a check that may stop the training, so that whatever is computed can be committed. */
    void holdAt(long check) {
        earliestStop = check;
    }

    /** Asks for the attempt's first iteration to be saved as a version. This has no effect on a job with {@code commit_every}. */
    void commitEarly() {
        commitAtOnce = true;
    }

    /** Notes that every node has finished this iteration. */
    public void finished(long iteration, long now) {
        if (iteration <= finished) {
            return;
        }
        // The first iteration of an attempt includes its start-up, and says nothing about the others.
        if (finishedAt >= 0) {
            double remembered = Math.exp(-(now - finishedAt) / SPEED_MEMORY);
            recentMillis = recentMillis * remembered + (now - finishedAt);
            recentIterations = recentIterations * remembered + (iteration - finished);
            double each = (double) (now - begunAt) / (iteration - finished);
            lesserOfTwoMillis = Math.min(latestMillis, each);
            latestMillis = each;
            earlierMillis = iterationMillis;
            iterationMillis = Math.max(1, recentMillis) / recentIterations;
            quickestMillis = quickestMillis == 0 ? iterationMillis : Math.min(quickestMillis, iterationMillis);
        }
        finished = iteration;
        finishedAt = iteration > 0 ? now : -1;
        begunAt = now;
    }

    void committed(long version, long cost, long now) {
        uncommitted.remove(version);
        committed = version;
        committedAt = now;
        commitCost = cost;
        commitAtOnce = false;
    }

    /** Whether to commit this iteration. Version 0, the last iteration and those that are validated are committed regardless. */
    private boolean isCommitDue(long iteration, long fed, long now) {
        if (commitEvery > 0) {
            return iteration % commitEvery == 0
                    || (commitEvery != JobGoal.NONE
                            && commitEvery > UNSAVED_ITERATIONS_MAX
                            && iteration % UNSAVED_ITERATIONS_MAX == 0);
        }
        // The next spool may take minutes, and work should not lie unsaved meanwhile.
        if (iteration == fed) {
            return true;
        }
        long interval = commitInterval(now);
        // A commit just before the last one would save little, so then the interval may stretch.
        boolean nearlyOver =
                Math.min(deadline, expectedEndOf(Math.min(end(), finished + ITERATIONS_FORESEEN), now)) + commitCost
                        < committedAt + Math.min(2 * interval, COMMIT_INTERVAL_MAX);
        boolean overdue = expectedEndOf(iteration + 1, now) + commitCost > committedAt + interval;
        return uncommitted.isEmpty() && (commitAtOnce || (overdue && !nearlyOver));
    }

    /**
     * Commits come as often as is cheap, and more often while nodes keep failing. By Young's rule, the least is lost if they are
     * {@code sqrt(2 * cost * time between failures)} apart.
     */
    private long commitInterval(long now) {
        double young =
                Math.sqrt(2 * SHARE_THAT_DELAYS * Math.max(1, commitCost) * millisBetweenFailures.applyAsDouble(now));
        return Math.clamp((long) Math.min(commitCost / COMMIT_SHARE, young), COMMIT_INTERVAL_MIN, COMMIT_INTERVAL_MAX);
    }

    private long expectedEndOf(long iteration, long now) {
        double each = iterationMillis == 0 && plannedMillis >= LONG_ITERATION ? plannedMillis : iterationMillis;
        long begun = each < LONG_ITERATION ? now : Math.max(begunAt, now - (long) each);
        return begun + (long) ((iteration - finished) * each);
    }

    /** One long wait stretches the average for a while. The end is fixed for good, so the last two measurements must bear it out. */
    private boolean isDeadlineNear(long iteration, long now) {
        return deadline - now <= Math.max(TIME_AHEAD, PLAN_ERROR * lesserOfTwoMillis * (iteration - finished));
    }

    private long iterationsAhead(long now) {
        // One long iteration may have been a stall.
        double expected = earlierMillis > 0 ? Math.min(earlierMillis, iterationMillis) : plannedMillis;
        if (finished >= 0 && expected >= LONG_ITERATION && (granted == finished || now < begunAt + expected / 2)) {
            return 1;
        }
        return iterationMillis == 0
                ? ITERATIONS_AHEAD_MIN
                : Math.clamp(
                        (long) Math.ceil(TIME_AHEAD / iterationMillis), ITERATIONS_AHEAD_MIN, ITERATIONS_AHEAD_MAX);
    }

    /**
     * The last iteration worth sampling for. For a timed run it is a generous guess, and always beyond the next.
     *
     * @param plannedMillis what an iteration is expected to take, until that has been measured
     */
    long lastNeeded(long plannedMillis, long now) {
        double millis = iterationMillis > 0 ? iterationMillis : plannedMillis / PLAN_ERROR;
        if (deadline == JobGoal.NONE || millis == 0) {
            return end();
        }
        double left = SAMPLING_MARGIN * Math.max(0, deadline - now) / millis;
        return Math.min(end(), granted + ITERATIONS_AHEAD_MIN + (long) Math.min(left, ITERATIONS_FORESEEN));
    }

    boolean isOver() {
        return committed >= end();
    }

    long end() {
        return Math.min(end, interruption);
    }

    public long granted() {
        return granted;
    }

    public long finished() {
        return finished;
    }

    /** Whether the last iteration that has a batch waits for the next spool. */
    boolean isHoldingBack() {
        return holdingBack;
    }

    long commitCost() {
        return commitCost;
    }

    long committedAt() {
        return committedAt;
    }

    long committed() {
        return committed;
    }

    /** The versions that are to be saved and are not committed yet, in ascending order. */
    List<Long> uncommitted() {
        return List.copyOf(uncommitted);
    }

    /** The least that {@link #iterationMillis} has been, which no sickness has stretched, or else the plan's. */
    long quickestIterationMillis() {
        return quickestMillis == 0 ? plannedMillis : (long) quickestMillis;
    }

    /** The time of an iteration, which is zero until it has been measured. */
    double iterationMillis() {
        return iterationMillis;
    }
}
