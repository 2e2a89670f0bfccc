package dev.weft.sql.tables.catalog.manifest;

import dev.weft.store.FileRef;
import java.util.Comparator;

/**
 * Where a file's rows came from, which is what decides with which other files it may be merged.
 *
 * @param version the table's version when its oldest rows were written
 * @param lease the number of the lease under which they were, which orders files of one version
 * @param partition the hash of its partition values, or 0 if that was not recorded
 * @param writes how often its most written rows have been written, not counting the copies that users' changes made
 */
public record FileOrigin(Kind kind, long version, long lease, long partition, int writes) {
    public static final Comparator<FileOrigin> OLDEST_FIRST =
            Comparator.comparingLong(FileOrigin::version).thenComparingLong(FileOrigin::lease);

    /** The names are stored. */
    public enum Kind {
        /** Rows of one bucket. A table without buckets has one. */
        DEALT,
        /** Rows of any buckets, which are too few to be dealt yet. */
        LOOSE,
        /** The same, but from an UPDATE or MERGE. They may be of any age, and would spoil the bounds of their neighbours in time. */
        CORRECTIONS,
        /** Corrections to many partitions, which are too few to have a file for each yet. */
        SCATTERED
    }

    /** The origin of a file of which nothing is known but its name. */
    static FileOrigin of(FileRef file) {
        return new FileOrigin(Kind.DEALT, 0, file.id().lease(), 0, 1);
    }

    public FileOrigin as(Kind newKind) {
        return new FileOrigin(newKind, version, lease, partition, writes);
    }

    public FileOrigin inPartition(long hash) {
        return new FileOrigin(kind, version, lease, hash, writes);
    }

    public FileOrigin written(int times) {
        return new FileOrigin(kind, version, lease, partition, times);
    }
}
