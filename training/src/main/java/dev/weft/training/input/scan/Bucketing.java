package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowHashes;

/**
 * The ways in which records are divided by their hashes, so that all copies of a row meet. Each is unrelated to the others and
 * to the shuffle, so one can divide a bucket of another. None has any bearing on a batch.
 */
public enum Bucketing {
    HASHES(1),
    GATHERED_ROWS(2),
    PARTS_OF_A_BUCKET(3);

    /** Buckets are small enough to keep many cores busy, and few enough for every node to ask every other for each. */
    private static final int HASHES_IN_A_BUCKET = 1 << 18;

    private static final int BYTES_IN_A_BUCKET = 4 << 20;
    private static final int BUCKETS_MAX = 2048;

    private final long salt;

    Bucketing(long salt) {
        this.salt = salt;
    }

    int of(long content, int buckets) {
        return (int) Math.unsignedMultiplyHigh(RowHashes.combine(salt, content), buckets);
    }

    public static int bucketsOfHashes(long rows) {
        return Math.clamp(Math.ceilDiv(rows, HASHES_IN_A_BUCKET), 1, BUCKETS_MAX);
    }

    public static int bucketsOfBytes(long bytes) {
        return Math.clamp(Math.ceilDiv(bytes, BYTES_IN_A_BUCKET), 1, BUCKETS_MAX);
    }
}
