package dev.weft.faults.record;

/** The kinds of statement in a record, each with the columns of its answer. */
public enum Ask {
    /** {@code version, part, count, checksum} of all the model's tables. The argument is the version asked for, if any. */
    BLOCKS,
    /** {@code version, part, count, checksum} of the predictions for some fixed rows. */
    PREDICT,
    /** {@code version, fingerprint, min_copies, committed_at} of every kept version. */
    VERSIONS,
    /** {@code iteration, loss} of every committed iteration. */
    LOSSES,
    /** {@code version}, and the fewest distinct machines that say they hold one of its files. */
    PLACEMENT,
    /** {@code version}, and the fewest disks on which one of its files was found by looking. */
    DISKS,
    /** {@code job_id, state, stalled_because, activity, iteration, committed_version, epoch, error}. */
    JOBS,
    /** TRAIN with waiting: {@code model, version, iterations, loss, seconds, samples_per_second, fingerprint, job_id}. */
    TRAIN,
    /** Writes the batch of rows that the argument numbers. It is sent once only. */
    APPEND,
    /** {@code batch, rows, distinct ids, intact rows} for batch 0 and all batches above the argument. */
    BATCHES,
    /** {@code id, label} of the row of batch 0 whose id is the argument. */
    LOOKUP,
    DROP,
    /** Any other statement. No rule reads its answer. */
    OTHER
}
