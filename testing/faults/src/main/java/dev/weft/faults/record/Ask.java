package dev.weft.faults.record;

/** The kinds of statement in a record, each with the columns of its answer. */
public enum Ask {
    /** {@code version, part, count, checksum} of all the model's tables. The argument is the version asked for, if any. */
    BLOCKS,
    /** {@code version, part, count, checksum} of the predictions for some fixed rows. */
    PREDICT,
    /** The columns of {@link #PREDICT}, for one block of the weights. */
    BLOCK,
    /** The columns of {@link #PREDICT}, for the tensors in an exported file. */
    EXPORT,
    /** {@code version, fingerprint, min_copies, committed_at} of every kept version; if nightly, {@code best_version, stopped_early}. */
    VERSIONS,
    /** {@code iteration, loss} of every committed iteration; if nightly, {@code holdout_loss}. */
    LOSSES,
    /** {@code version}, and the fewest distinct machines that say they hold one of its files. */
    PLACEMENT,
    /** {@code version}, and the fewest disks on which one of its files was found by looking. */
    DISKS,
    /** How many files all the nodes hold, or nothing while one of them has not said. */
    FILES,
    /** {@code job_id, state, stalled_because, activity, iteration, committed_version, attempt, error}. */
    JOBS,
    /** TRAIN without waiting. */
    START,
    /** TRAIN with waiting: {@code model, version, iterations, loss, seconds, samples_per_second, fingerprint, job_id}. */
    TRAIN,
    /** STOP TRAINING: the columns of {@link #TRAIN}, if it stopped a job. */
    STOP,
    /** {@code job_id, state, query_id, start_version, committed_version, error} of a nightly model's jobs. */
    RUNS,
    /** {@code model, schedule, time_zone, trains, next_run, last_run, last_job_id, skipped_because}. */
    SCHEDULES,
    /** {@code version, checksum} of the weights and the optimizer state of a released model, at the tag {@code published}. */
    PUBLISHED,
    /** {@code version, fingerprint, min_copies, committed_at, restored_from, cloned, tags} of a released model's kept versions. */
    RELEASES,
    /** A job of a released model, to the version that is the argument, whose result may be published. Its answer is that of {@link #TRAIN}. */
    GOOD_NIGHT,
    /** The same, on corrupt labels or with {@code publish = false}, so that its result must not be. */
    BAD_NIGHT,
    /** Gives the version that is the argument a tag of its own, which is never moved. */
    TAG,
    /** Drops that tag. */
    UNTAG,
    /** Restores the version that is the argument. It is sent once only. */
    RESTORE,
    /** Writes the batch of rows that the argument numbers. It is sent once only. */
    APPEND,
    /** Deletes the batch that the argument numbers, once it has been confirmed. */
    DELETE,
    /** {@code batch, rows, distinct ids, intact rows} for batch 0 and all batches above the argument. */
    BATCHES,
    /** The columns of {@link #BATCHES}, for all batches as they were at the time that is the argument. */
    PAST,
    /** Brings back a dropped table. It is read only once that has been answered. */
    UNDROP,
    /** {@code version, files, rows in merged files, most writes of a row} of a table that only the cluster merges. */
    MERGES,
    /** {@code rows, checksum} of a table that never changes. */
    CHECKSUM,
    /** {@code machine, bytes} of that table's files. */
    SHARES,
    /** {@code id, label} of the row of batch 0 whose id is the argument. */
    LOOKUP,
    /** Adds the argument to the end of its key's row, or makes that row. It is sent once only. */
    MARK,
    /** {@code key, marks} for the key that is the argument, or for all. */
    MARKS,
    /** {@code weft backup}. What a restore of it shows is recorded as having been read while it ran. */
    BACKUP,
    /** {@code weft restore} of one table into the running cluster. */
    RESTORE_TABLE,
    /** Gives the user who is the subject the right to read and write a table. It is sent once only. */
    ADMIT,
    /** Takes that right away for good. */
    EXPEL,
    /** A read of that table by that user or, with an argument, a write of that number. */
    VISIT,
    /** All the numbers in that table. */
    SIGNATURES,
    /** Puts the one of the {@link Parts} right that the argument numbers. It is sent until it succeeds. */
    CORRECT,
    /** {@code part, rows, distinct ids, right labels} of those that had mistakes. */
    PARTS,
    /** TRAIN with waiting, on such a table once all of it is right. */
    RETRAIN,
    /** {@code fingerprint} of that model's last version, and the {@code error} of any of its jobs. */
    RETRAINED,
    /** {@code nodes that serve, nodes, missing copies}. */
    HEALTH,
    /** {@code machine} of each witness. */
    WITNESSES,
    /** Announces that a node or a rack will be restarted. */
    ANNOUNCE,
    /** A query that takes several seconds. No rule reads its answer. */
    LONG_READ,
    DROP,
    /** Any other statement. No rule reads its answer. */
    OTHER;

    /** Whether it is SQL that only reads. */
    public boolean isQuery() {
        return switch (this) {
            case BLOCKS,
                    PREDICT,
                    BLOCK,
                    VERSIONS,
                    LOSSES,
                    PLACEMENT,
                    FILES,
                    JOBS,
                    RUNS,
                    SCHEDULES,
                    SIGNATURES,
                    BATCHES,
                    PAST,
                    MERGES,
                    CHECKSUM,
                    SHARES,
                    LOOKUP,
                    MARKS,
                    PUBLISHED,
                    PARTS,
                    RETRAINED,
                    LONG_READ,
                    RELEASES -> true;
            case EXPORT,
                    DISKS,
                    START,
                    TRAIN,
                    STOP,
                    APPEND,
                    DELETE,
                    MARK,
                    BACKUP,
                    RESTORE_TABLE,
                    ADMIT,
                    EXPEL,
                    VISIT,
                    DROP,
                    UNDROP,
                    GOOD_NIGHT,
                    BAD_NIGHT,
                    TAG,
                    UNTAG,
                    RESTORE,
                    CORRECT,
                    RETRAIN,
                    HEALTH,
                    WITNESSES,
                    ANNOUNCE,
                    OTHER -> false;
        };
    }
}
