package dev.weft.sql.tables.catalog.manifest;

import com.google.common.collect.Maps;
import dev.weft.store.FileRef;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One line of a manifest: enough about a file, or about another manifest, to skip it. Most files hold one partition, so their
 * partition values are simply the bounds of those columns.
 *
 * @param columns by field; a column that was added later is absent
 * @param unfinished how many of its files are small, and did not end because they were full
 * @param origin means nothing for a manifest
 * @param deleted the rows of a file that a reader must leave out. Its tree counts only the others
 * @param exact whether its columns describe only rows that live. If not, their counts and bounds may be too wide, and so may a manifest's count of rows
 */
public record ManifestEntry(
        Subtree tree,
        int firstBucket,
        int lastBucket,
        Map<String, ColumnSummary> columns,
        long unfinished,
        FileOrigin origin,
        DeletedRows deleted,
        boolean exact) {
    /** A file of this size is never merged. */
    public static final long FINISHED_BYTES = 32 << 20;

    /** An entry as it is stored, which knows of no deletion. */
    public ManifestEntry(
            Subtree tree,
            int firstBucket,
            int lastBucket,
            Map<String, ColumnSummary> columns,
            long unfinished,
            FileOrigin origin) {
        this(tree, firstBucket, lastBucket, columns, unfinished, origin, DeletedRows.NONE, true);
    }

    /** An entry of whose files nothing more is known. */
    ManifestEntry(Subtree tree, int firstBucket, int lastBucket, Map<String, ColumnSummary> columns) {
        this(
                tree,
                firstBucket,
                lastBucket,
                columns,
                tree.ref().manifest() || tree.bytes() < FINISHED_BYTES ? tree.files() : 0,
                FileOrigin.of(tree.ref()));
    }

    public static ManifestEntry ofFile(FileRef file, long rows, int bucket, Map<String, ColumnSummary> columns) {
        return new ManifestEntry(new Subtree(file, 1, rows, file.size()), bucket, bucket, columns);
    }

    /** Summarises the entries of a manifest, of which there is at least one. */
    static ManifestEntry over(FileRef manifest, List<ManifestEntry> entries) {
        Subtree tree = new Subtree(
                manifest,
                entries.stream().mapToLong(entry -> entry.tree.files()).sum(),
                entries.stream().mapToLong(entry -> entry.tree.rows()).sum(),
                entries.stream().mapToLong(entry -> entry.tree.bytes()).sum());
        return new ManifestEntry(
                tree,
                entries.stream().mapToInt(ManifestEntry::firstBucket).min().orElseThrow(),
                entries.stream().mapToInt(ManifestEntry::lastBucket).max().orElseThrow(),
                mergeColumns(entries),
                entries.stream().mapToLong(ManifestEntry::unfinished).sum(),
                FileOrigin.of(manifest));
    }

    static Map<String, ColumnSummary> mergeColumns(List<ManifestEntry> entries) {
        Map<String, ColumnSummary> merged = new HashMap<>(entries.getFirst().columns);
        for (ManifestEntry entry : entries.subList(1, entries.size())) {
            merged.keySet().retainAll(entry.columns.keySet());
            merged.replaceAll((field, summary) -> summary.merge(entry.columns.get(field)));
        }
        return merged;
    }

    /** The order in which entries go into manifests: by their partition, and then by their bucket. */
    public static Comparator<ManifestEntry> order(List<String> partitionFields) {
        Comparator<ManifestEntry> order = (_, _) -> 0;
        for (String field : partitionFields) {
            order = order.thenComparing(entry -> entry.columns().get(field).min(), Arrays::compareUnsigned);
        }
        return order.thenComparingInt(ManifestEntry::firstBucket);
    }

    /** Roughly how much heap it takes. */
    public int heapBytes() {
        return 320 + (columns instanceof PackedColumns packed ? packed.heapBytes() : 160 * columns.size());
    }

    /** How many rows were written, deleted or not. */
    public long storedRows() {
        return tree.rows() + deleted.count();
    }

    /** The average size of a row in memory. */
    public long rowBytes() {
        return columns.values().stream().mapToLong(ColumnSummary::bytes).sum() / Math.max(1, storedRows());
    }

    /** A summary whose counts are those of the rows that live, and whose bounds are no wider for the others, if one is known. */
    public Optional<ColumnSummary> exactColumn(String field) {
        return Optional.ofNullable(columns.get(field))
                .flatMap(column -> exact ? Optional.of(column) : column.ofSome(tree.rows()))
                .filter(_ -> knowsRows());
    }

    /** Whether its count of rows is that of those that live. */
    public boolean knowsRows() {
        return exact || !ref().manifest();
    }

    public ManifestEntry withoutBoundsOf(Set<String> fields) {
        Map<String, ColumnSummary> others = Maps.filterKeys(columns, field -> !fields.contains(field));
        return new ManifestEntry(tree, firstBucket, lastBucket, others, unfinished, origin, deleted, exact);
    }

    ManifestEntry without(DeletedRows rows) {
        var live = new Subtree(tree.ref(), tree.files(), tree.rows() - rows.count(), tree.bytes());
        return new ManifestEntry(live, firstBucket, lastBucket, columns, unfinished, origin, rows, false);
    }

    public FileRef ref() {
        return tree.ref();
    }
}
