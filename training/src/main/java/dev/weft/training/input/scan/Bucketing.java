package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowHashes;

/**
 * The ways in which records are divided by their hashes, so that all copies of a row meet. Each is unrelated to the others and
 * to the shuffle, so one can divide a bucket of another. None has any bearing on a batch.
 */
enum Bucketing {
    HASHES(1),
    GATHERED_ROWS(2),
    PARTS_OF_A_BUCKET(3);

    private final long salt;

    Bucketing(long salt) {
        this.salt = salt;
    }

    int of(long content, int buckets) {
        return (int) Math.unsignedMultiplyHigh(RowHashes.combine(salt, content), buckets);
    }
}
