package dev.weft.trainer.job.steering;

/**
 * Where a job ends: at a version or at a time, whichever comes first.
 *
 * @param version {@link #NONE} for a job that runs for a time
 * @param deadline on the clock that events are timed by, or {@link #NONE}
 * @param commitEvery 0 to commit as often as is cheap
 */
public record Goal(long version, long deadline, long commitEvery) {
    public static final long NONE = Long.MAX_VALUE;
}
