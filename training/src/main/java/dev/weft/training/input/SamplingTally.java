package dev.weft.training.input;

/**
 * What has been sampled for a job.
 *
 * @param bytes of one copy of the spools
 * @param seconds the time that their scans took, whether or not training went on meanwhile
 */
public record SamplingTally(int spools, long rows, long bytes, double seconds) {
    public static final SamplingTally NONE = new SamplingTally(0, 0, 0, 0);

    public SamplingTally plus(SamplingTally other) {
        return new SamplingTally(
                spools + other.spools, rows + other.rows, bytes + other.bytes, seconds + other.seconds);
    }
}
