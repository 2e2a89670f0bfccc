package dev.weft.training.job.control;

/**
 * Where a job ends: at a version or at a time, whichever comes first.
 *
 * @param version {@link #NONE} for a job that runs for a time
 * @param deadline on the clock that events are timed by, or {@link #NONE}
 * @param commitEvery 0 to commit as often as is cheap
 * @param validateEvery whose multiples are committed too, and scored first; {@link #NONE} without a holdout
 */
public record JobGoal(long version, long deadline, long commitEvery, long validateEvery) {
    public static final long NONE = Long.MAX_VALUE;

    public JobGoal(long version, long deadline, long commitEvery) {
        this(version, deadline, commitEvery, NONE);
    }

    /** The last iteration that a job could need, if it starts with {@code from} and none is quicker than given. */
    public long lastReachable(long from, double iterationMillis, long now) {
        return deadline == NONE
                ? version
                : Math.min(version, from + 1 + (int) (Math.max(0, deadline - now) / iterationMillis));
    }

    boolean validates(long iteration) {
        return iteration > 0 && iteration % validateEvery == 0;
    }
}
