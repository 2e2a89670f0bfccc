package dev.weft.sql.tables.catalog;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A merge that a running DELETE, UPDATE or MERGE may not have seen. Its record keeps the files that it replaced, so that
 * such a statement can {@linkplain MergeUndo undo} it.
 *
 * @param version the table's version, which a merge leaves as it is
 * @param before the table's roots just before
 * @param after its roots just after
 * @param steps a file that says which files took the place of which
 * @param undone the positions of the steps that have been undone
 */
public record RecentMerge(long version, List<Subtree> before, List<Subtree> after, FileRef steps, Set<Integer> undone) {
    public static final String PREFIX = "table-merge/";

    /** Two sets of files that hold the same rows. */
    record Step(List<FileRef> inputs, List<FileRef> outputs) {}

    static FileRef write(Store store, Lease lease, List<Step> steps) {
        return store.write(lease, CopyPlacement.table(), ByteBuffer.wrap(Json.pack(steps)))
                .ref();
    }

    List<Step> readSteps(Store store) {
        return List.of(Json.unpack(store.readAll(steps), Step[].class));
    }

    /** The id of the table to which a record belongs. */
    public static String tableOf(String key) {
        return key.substring(PREFIX.length(), key.lastIndexOf('/'));
    }

    /** The records of the merges that came after a state of a table, oldest first. */
    static List<Entry> since(Snapshot now, Table seen) {
        TableVersion then = seen.current();
        return now.scan(prefix(seen)).stream()
                .dropWhile(entry -> {
                    RecentMerge merge = entry.as(RecentMerge.class);
                    return merge.version < then.number()
                            || (merge.version == then.number() && !merge.before.equals(then.roots()));
                })
                .toList();
    }

    /** Records it as the table's latest. The transaction must require that the table is unchanged. */
    void append(Transaction.Builder change, Table table) {
        put(change, prefix(table) + "%019d".formatted(change.snapshot().revision()));
    }

    void put(Transaction.Builder change, String key) {
        Stream<FileRef> roots = Stream.concat(before.stream(), after.stream()).map(Subtree::ref);
        change.requireUnchanged(key)
                .put(
                        key,
                        this,
                        FileRef.names(Stream.concat(roots, Stream.of(steps))
                                .distinct()
                                .toList()));
    }

    RecentMerge withUndone(Set<Integer> more) {
        return new RecentMerge(
                version, before, after, steps, Sets.union(undone, more).immutableCopy());
    }

    static String prefix(Table table) {
        return PREFIX + table.id() + "/";
    }
}
