package dev.weft.training.source;

import dev.weft.training.encoding.Encoding;

/**
 * The held-out rows that a job scores.
 *
 * @param source the query among whose rows they are, at the job's snapshot
 * @param rows how many at most
 */
public record HeldOutSample(SourceQuery source, int rows) {
    /** Fewer rows are drawn of a source whose vectors would take more than this. */
    private static final long BYTES_MAX = 256L << 20;

    public static HeldOutSample of(SourceQuery source, Encoding encoding, int wanted) {
        return new HeldOutSample(source, Math.clamp(BYTES_MAX / Math.max(1, encoding.vectorBytes()), 1, wanted));
    }
}
