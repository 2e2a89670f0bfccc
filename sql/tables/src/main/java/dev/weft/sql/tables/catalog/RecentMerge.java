package dev.weft.sql.tables.catalog;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.RowMoves;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A merge that a running DELETE, UPDATE or MERGE may not have seen. Its record says where the rows went, so that such a statement can
 * {@linkplain ChosenRows follow} them.
 *
 * @param version the table's version, which a merge leaves as it is
 * @param before the table's roots just before
 * @param after its roots just after
 * @param steps a file that says which files took the place of which
 */
public record RecentMerge(long version, List<Subtree> before, List<Subtree> after, FileRef steps) {
    public static final String PREFIX = "table-merge/";

    /** @param storedRows how many rows each input holds */
    record Step(List<FileRef> inputs, List<Long> storedRows, List<RowMoves> moves) {}

    static FileRef write(Store store, Lease lease, List<FileChanges> merged, Map<FileRef, Long> storedRows) {
        List<Step> steps = merged.stream()
                .map(step -> new Step(
                        step.removed(),
                        step.removed().stream().map(storedRows::get).toList(),
                        step.moves()))
                .toList();
        List<FileRef> packs = steps.stream()
                .flatMap(step -> step.moves.stream())
                .flatMap(moves -> moves.runs().pack().stream())
                .distinct()
                .toList();
        return store.writeManifest(lease, CopyPlacement.table(), new Manifest(packs, Json.pack(steps)))
                .ref();
    }

    List<Step> readSteps(Store store) {
        return List.of(Json.unpack(store.readManifest(steps).payload(), Step[].class));
    }

    /** The id of the table to which a record belongs. */
    public static String tableOf(String key) {
        return key.substring(PREFIX.length(), key.lastIndexOf('/'));
    }

    /** The merges that came after a state of a table, oldest first. */
    static List<RecentMerge> since(Snapshot now, Table seen) {
        TableVersion then = seen.current();
        return now.scan(prefix(seen)).stream()
                .map(entry -> entry.as(RecentMerge.class))
                .dropWhile(merge -> merge.version < then.number()
                        || (merge.version == then.number() && !merge.before.equals(then.roots())))
                .toList();
    }

    /** Records it as the table's latest. The transaction must require that the table is unchanged. */
    void append(Transaction.Builder change, Table table) {
        String key = prefix(table) + "%019d".formatted(change.snapshot().revision());
        Stream<FileRef> roots = Stream.concat(before.stream(), after.stream()).map(Subtree::ref);
        change.requireUnchanged(key)
                .put(
                        key,
                        this,
                        FileRef.names(Stream.concat(roots, Stream.of(steps))
                                .distinct()
                                .toList()));
    }

    static String prefix(Table table) {
        return PREFIX + table.id() + "/";
    }
}
