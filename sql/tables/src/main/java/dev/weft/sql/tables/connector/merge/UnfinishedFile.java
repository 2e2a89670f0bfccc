package dev.weft.sql.tables.connector.merge;

import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ValueHash;
import dev.weft.store.FileRef;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import java.util.Arrays;

/**
 * What the policy needs to know of a small file. It is far less than the file's entry, so many can be held at once.
 *
 * @param rows how many live
 * @param memoryBytes the size of their values when they are decoded
 */
record UnfinishedFile(FileRef ref, DeletedRows deleted, Chain chain, FileOrigin origin, long rows, long memoryBytes) {
    /** The files that may be joined with one another. */
    record Chain(long partition, FileOrigin.Kind kind, int bucket) {}

    static UnfinishedFile of(ManifestEntry entry, TableDefinition definition) {
        FileOrigin.Kind kind = entry.origin().kind();
        var chain = new Chain(
                kind == FileOrigin.Kind.SCATTERED ? 0 : partitionOf(entry, definition),
                kind,
                kind == FileOrigin.Kind.DEALT ? entry.firstBucket() : 0);
        long memoryBytes = entry.columns().values().stream()
                .mapToLong(ColumnSummary::bytes)
                .sum();
        long rows = entry.tree().rows();
        return new UnfinishedFile(
                entry.ref(),
                entry.deleted(),
                chain,
                entry.origin(),
                rows,
                Math.round((double) memoryBytes * rows / entry.storedRows()));
    }

    /** Goes by the bounds if those are the partition's very values, since not every file has its partition's hash. */
    private static long partitionOf(ManifestEntry entry, TableDefinition definition) {
        long hash = 0;
        for (String field : definition.partitionedBy()) {
            ColumnSummary column = entry.columns().get(field);
            if (column == null
                    || (column.values() > 0 && (column.min() == null || !Arrays.equals(column.min(), column.max())))) {
                return entry.origin().partition();
            }
            hash = ValueHash.combine(
                    hash, column.values() == 0 ? 0 : XxHash64.hash(Slices.wrappedBuffer(column.min())));
        }
        return hash;
    }

    /** About what it adds to a merged file. A tiny file is mostly footer. */
    long bytes() {
        return Math.min(Math.round((double) ref.size() * rows / (rows + deleted.count())), memoryBytes);
    }

    long rowBytes() {
        return memoryBytes / Math.max(1, rows);
    }

    int writes() {
        return origin.writes();
    }
}
