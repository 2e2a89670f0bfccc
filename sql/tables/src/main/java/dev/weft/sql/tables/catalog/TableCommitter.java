package dev.weft.sql.tables.catalog;

import static io.trino.spi.StandardErrorCode.TRANSACTION_CONFLICT;
import static io.trino.spi.StandardErrorCode.USER_CANCELED;

import com.google.common.util.concurrent.Striped;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.TooManyConflicts;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.statement.LongWait;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.RowRemoval;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Turns a statement's changes into manifests and one record in the catalog. */
public final class TableCommitter {
    /** How long to wait for a majority, which covers an election or a gateway's restart. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final int MERGE_ATTEMPTS = 3;

    private final Catalog catalog;
    private final Store store;
    private final ManifestTree manifestTree;
    /**
     * Locks by which commits to one table take turns on each gateway, so that each commit competes only with those of
     * other gateways.
     */
    private final Striped<Lock> turns = Striped.lock(256);

    public TableCommitter(Catalog catalog, Store store, ManifestTree manifestTree) {
        this.store = store;
        this.catalog = catalog;
        this.manifestTree = manifestTree;
    }

    /** Applies a rule exactly once, or fails saying whether it may have been applied. Returns the snapshot to which it was. */
    public Snapshot apply(Consumer<Transaction.Builder> rule) {
        return apply(Deadline.after(PATIENCE), rule);
    }

    private Snapshot apply(Deadline deadline, Consumer<Transaction.Builder> rule) {
        return patiently(
                deadline,
                () -> catalog.update(snapshot -> {
                    Transaction.Builder change = Transaction.on(snapshot);
                    rule.accept(change);
                    return change.build();
                }));
    }

    /**
     * Creates a table, with the files written for it.
     *
     * @param claim records its owner in the same transaction
     */
    public void create(
            SchemaTableName name,
            Table empty,
            boolean replace,
            Lease lease,
            FileChanges changes,
            Consumer<Transaction.Builder> claim) {
        Table table =
                filled(empty, newRoots(writer(empty, lease), empty.current().definition(), changes));
        Consumer<Transaction.Builder> create =
                change -> TableRules.createTable(lease.guardAndEnd(change), name, table, replace);
        apply(create.andThen(claim));
    }

    public void createEmpty(SchemaTableName name, Table empty, boolean replace, Consumer<Transaction.Builder> claim) {
        Consumer<Transaction.Builder> create =
                change -> TableRules.createTable(change, name, filled(empty, List.of()), replace);
        apply(create.andThen(claim));
    }

    /**
     * Commits a new version of a table. There are two kinds of conflict: the statement deletes a row that another has deleted, or it is a
     * {@link TableOperation#CHANGE} whose condition matches other rows because of a commit since it began. A merge is neither.
     *
     * @param seen the table as the statement saw it
     * @param conditions match all the rows that it has read, and so those that it deletes
     */
    public void change(
            SchemaTableName name,
            Table seen,
            TableOperation operation,
            Lease lease,
            FileChanges changes,
            List<ChangeCondition> conditions) {
        if (changes.isEmpty()) {
            return;
        }
        TreeWriter writer = writer(seen, lease);
        List<Subtree> added = newRoots(writer, seen.current().definition(), changes);
        Remainder remainder = operation == TableOperation.INSERT
                ? (_, _, roots) -> roots
                : remainder(name, seen, writer, changes, conditions);
        commit(
                name,
                seen,
                writer,
                // An insert needs no layer of deleted rows, so it does not wait for one, nor fail with one that is
                // lost.
                root -> operation != TableOperation.INSERT || !root.isDeletions(),
                (change, table, before) -> TableRules.commit(
                        lease.guardAndEnd(change),
                        name,
                        table,
                        operation,
                        table.current().definition(),
                        concat(remainder.of(change.snapshot(), table, before), added)));
    }

    private interface Remainder {
        /** A table's roots without the rows that a statement deletes. It throws if there is a conflict. */
        List<Subtree> of(Snapshot snapshot, Table table, List<Subtree> roots);
    }

    private Remainder remainder(
            SchemaTableName name,
            Table seen,
            TreeWriter writer,
            FileChanges changes,
            List<ChangeCondition> conditions) {
        List<RivalChanges> rivals = conditions.stream()
                .map(condition -> new RivalChanges(store, manifestTree, seen, condition))
                .toList();
        var chosen = new ChosenRows(store, manifestTree.liveRows(seen.current().roots()), changes);
        var removal = new RowRemoval(
                store, manifestTree, writer, entry -> conditions.stream().anyMatch(condition -> condition.test(entry)));
        Remainder remainder = (snapshot, table, roots) -> {
            List<RecentMerge> merges = RecentMerge.since(snapshot, seen);
            if (rivals.stream().anyMatch(rival -> rival.areBefore(table, merges))) {
                throw conflict(name);
            }
            return chosen.takenFrom(roots, merges, removal).orElseThrow(() -> conflict(name));
        };
        // Most of the reading and writing is done here, where no other statement waits for it.
        try (PinnedSnapshot pin = patiently(Deadline.after(PATIENCE), store::pin)) {
            Table table = TableRules.stillThere(pin.snapshot(), name, seen);
            remainder.of(pin.snapshot(), table, table.current().roots());
        }
        return remainder;
    }

    /**
     * Puts merged files in the place of their inputs, without making a version. Rows that were deleted meanwhile are deleted where they lie
     * now. A step is left out if the table has lost one of its inputs.
     *
     * @param seen the table whose live rows were copied
     * @param steps each adds files that hold the rows of those that it removes
     * @param among passes at least those that are removed
     * @return the steps that were committed
     */
    public List<FileChanges> merge(
            SchemaTableName name, Table seen, Lease lease, List<FileChanges> steps, Predicate<ManifestEntry> among) {
        TreeWriter writer = writer(seen, lease);
        var removal = new RowRemoval(store, manifestTree, writer, among);
        Set<FileRef> inputs = Set.copyOf(FileChanges.union(steps).removed());
        for (int attempt = 0; attempt < MERGE_ATTEMPTS; attempt++) {
            try (PinnedSnapshot pin = store.pin()) {
                List<Subtree> recent = TableRules.stillThere(pin.snapshot(), name, seen)
                        .current()
                        .roots();
                Map<FileRef, Long> stored = removal.storedRows(recent, inputs);
                List<FileChanges> possible = steps.stream()
                        .filter(step -> stored.keySet().containsAll(step.removed()))
                        .toList();
                if (possible.isEmpty()) {
                    return possible;
                }
                List<Subtree> added = newRoots(writer, seen.current().definition(), FileChanges.union(possible));
                var swap = new FileSwap(store, manifestTree, writer, removal, seen, possible, added);
                // Most manifests are rewritten here, where no statement waits for it.
                if (swap.in(recent).isPresent()
                        && tryMerge(name, seen, lease, swap, RecentMerge.write(store, lease, possible, stored))) {
                    return possible;
                }
            }
        }
        return List.of();
    }

    private boolean tryMerge(SchemaTableName name, Table seen, Lease lease, FileSwap swap, FileRef stepsFile) {
        AtomicBoolean merged = new AtomicBoolean();
        commit(name, seen, writer(seen, lease), _ -> true, (change, table, before) -> {
            Optional<List<Subtree>> after = swap.in(before)
                    .filter(_ ->
                            table.current().definition().equals(seen.current().definition()));
            merged.set(after.isPresent());
            after.ifPresent(roots -> {
                TableRules.replaceFiles(lease.guardAndEnd(change), name, table, roots);
                new RecentMerge(table.current().number(), table.current().roots(), roots, stepsFile)
                        .append(change, table);
            });
        });
        return merged.get();
    }

    private static List<Subtree> concat(List<Subtree> some, List<Subtree> others) {
        return Stream.concat(some.stream(), others.stream()).toList();
    }

    private interface Edit {
        /** @param roots list the same files as the table's own, but may be fewer */
        void apply(Transaction.Builder change, Table table, List<Subtree> roots);
    }

    /** @param joinable the roots that this commit may join with others */
    private void commit(SchemaTableName name, Table seen, TreeWriter writer, Predicate<Subtree> joinable, Edit edit) {
        // Those who queue behind a commit that waits for a majority are waiting for it too.
        Deadline deadline = Deadline.after(PATIENCE);
        Runnable endTurn = awaitTurn(turns.get(seen.id()), deadline);
        try (PinnedSnapshot pin = patiently(deadline, store::pin)) {
            Optional<TreeWriter.Merger> merger =
                    writer.mergeCrowdedTier(TableRules.stillThere(pin.snapshot(), name, seen).current().roots().stream()
                            .filter(joinable)
                            .toList());
            Consumer<Transaction.Builder> rule = change -> {
                Table table = TableRules.stillThere(change.snapshot(), name, seen);
                List<Subtree> before = table.current().roots();
                edit.apply(
                        change,
                        table,
                        merger.map(merge -> merge.applyTo(before)).orElse(before));
            };
            LongWait.givingUp(endTurn, () -> apply(deadline, rule));
        } finally {
            endTurn.run();
        }
    }

    private static TrinoException conflict(SchemaTableName name) {
        return new TrinoException(
                TRANSACTION_CONFLICT,
                "Another statement changed or added matching rows of '%s' meanwhile; nothing was changed, try again"
                        .formatted(name));
    }

    /**
     * Taking turns only spares conflicts, so a commit whose turn does not come in time goes ahead without it, and one
     * that has to wait for its client gives it up.
     *
     * @return what ends the turn, and may be run more than once
     */
    private static Runnable awaitTurn(Lock turn, Deadline deadline) {
        try {
            AtomicBoolean held =
                    new AtomicBoolean(turn.tryLock(deadline.remaining().toNanos(), TimeUnit.NANOSECONDS));
            return () -> {
                if (held.getAndSet(false)) {
                    turn.unlock();
                }
            };
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TrinoException(USER_CANCELED, "The statement was cancelled; nothing was changed", e);
        }
    }

    /**
     * Gives up lost files and manifests without reading them, and with them the earlier versions that need them.
     *
     * @return how many rows the table has lost
     */
    public long writeOff(SchemaTableName name, Table seen, Set<FileRef> lost) {
        AtomicLong rows = new AtomicLong();
        try (OpenLease open = store.openLease("writing off files of " + name)) {
            TreeWriter writer = writer(seen, open.lease());
            apply(change -> {
                Table table = TableRules.stillThere(change.snapshot(), name, seen);
                TableVersion old = table.current();
                var loss = new TableLoss(manifestTree, store, change.snapshot(), table, lost::contains);
                List<Subtree> roots = loss.remainingRoots(writer);
                loss.keepWholeVersions(open.lease().guardAndEnd(change), open.lease());
                rows.set(old.rows() - roots.stream().mapToLong(Subtree::rows).sum());
                if (!roots.equals(old.roots())) {
                    TableRules.commit(change, name, table, TableOperation.CHANGE, old.definition(), roots);
                }
                change.requireUnchanged(Tables.key(name))
                        .delete(Tables.historyKey(table, old.number()))
                        .deleteUnder(RecentMerge.prefix(table));
            });
        }
        return rows.get();
    }

    /** The same for a dropped table, whose other rows can still be brought back. */
    public long writeOff(DroppedTable seen, Set<FileRef> lost) {
        AtomicLong rows = new AtomicLong();
        try (OpenLease open = store.openLease("writing off files of " + seen.name())) {
            TreeWriter writer = writer(seen.table(), open.lease());
            apply(change -> rows.set(seen.writeOff(open.lease().guardAndEnd(change), lost, table -> {
                var loss = new TableLoss(manifestTree, store, change.snapshot(), table, lost::contains);
                loss.keepWholeVersions(change, open.lease());
                return loss.remainingRoots(writer);
            })));
        }
        return rows.get();
    }

    /** Removes every row, and returns how many there were. */
    public long truncate(SchemaTableName name, Table seen) {
        AtomicLong rows = new AtomicLong();
        apply(change -> {
            Table table = TableRules.stillThere(change.snapshot(), name, seen);
            rows.set(table.current().rows());
            TableRules.commit(
                    change, name, table, TableOperation.DELETE, table.current().definition(), List.of());
        });
        return rows.get();
    }

    /** Changes a table's columns or comments, provided that nobody else has since the statement began. */
    public void redefine(SchemaTableName name, Table seen, TableDefinition definition) {
        apply(change -> {
            Table table = TableRules.stillThere(change.snapshot(), name, seen);
            if (!table.current().definition().equals(seen.current().definition())) {
                throw new TrinoException(
                        TRANSACTION_CONFLICT,
                        "Table '%s' was altered meanwhile; nothing was changed, try again".formatted(name));
            }
            TableRules.commit(
                    change,
                    name,
                    table,
                    TableOperation.ALTER,
                    definition,
                    table.current().roots());
        });
    }

    private static Table filled(Table empty, List<Subtree> roots) {
        return new Table(
                empty.id(),
                1,
                0,
                empty.keepVersions(),
                new TableVersion(
                        1,
                        empty.current().committedAt(),
                        TableOperation.CREATE,
                        empty.current().definition(),
                        roots));
    }

    private TreeWriter writer(Table table, Lease lease) {
        return new TreeWriter(manifestTree, lease, table.id());
    }

    private static List<Subtree> newRoots(TreeWriter writer, TableDefinition definition, FileChanges changes) {
        List<ManifestEntry> sorted = changes.added().stream()
                .sorted(ManifestEntry.order(definition.partitionedBy()))
                .toList();
        return sorted.isEmpty() ? List.of() : List.of(writer.build(sorted, changes.distinct()));
    }

    /**
     * Repeats a call to the catalog through an outage. The statement's work is done by now, so it waits longer than
     * others for a majority of the gateways.
     */
    private <T> T patiently(Deadline deadline, Supplier<T> call) {
        while (true) {
            try {
                if (catalog.isInLongOutage()) {
                    throw WeftError.ofCommand(
                            new CatalogUnavailable(CatalogRetries.NO_MAJORITY + CatalogRetries.reasonOf(catalog)));
                }
                return call.get();
            } catch (TooManyConflicts e) {
                throw new TrinoException(TRANSACTION_CONFLICT, e.getMessage(), e);
            } catch (CatalogUnavailable.DuringCommit e) {
                throw WeftError.ofCommand(e);
            } catch (CatalogUnavailable e) {
                if (deadline.passed()) {
                    throw WeftError.CATALOG_UNAVAILABLE.because("Nothing was changed: " + e.getMessage(), e);
                }
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        }
    }
}
