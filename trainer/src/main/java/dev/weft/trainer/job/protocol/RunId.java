package dev.weft.trainer.job.protocol;

/** One epoch of one job. */
public record RunId(long job, long epoch) {
    @Override
    public String toString() {
        return job + "." + epoch;
    }
}
