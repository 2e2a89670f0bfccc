package dev.weft.sql.tables.catalog;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.StandardErrorCode.TRANSACTION_CONFLICT;
import static io.trino.spi.StandardErrorCode.USER_CANCELED;

import com.google.common.util.concurrent.Striped;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.TooManyConflicts;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.statement.LongWait;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.catalog.manifest.TreeDifference;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Turns a statement's changes into manifests and one record in the catalog. */
public final class TableCommitter {
    /** How long to wait for a majority, which covers an election or a gateway's restart. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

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

    /** Applies a rule exactly once, or fails saying whether it may have been applied. */
    public void apply(Consumer<Transaction.Builder> rule) {
        apply(Deadline.after(PATIENCE), rule);
    }

    private void apply(Deadline deadline, Consumer<Transaction.Builder> rule) {
        patiently(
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
     * Commits a new version of a table. There are two kinds of conflict: the statement removes a file that another
     * commit has removed, or it is a {@link TableOperation#CHANGE} that would no longer read the same files because of
     * a commit since it began.
     *
     * @param seen the table as the statement saw it
     * @param scanned passes the files that the statement reads, which include those that it removes
     */
    public void change(
            SchemaTableName name,
            Table seen,
            TableOperation operation,
            Lease lease,
            FileChanges changes,
            Predicate<ManifestEntry> scanned) {
        Set<FileRef> removed = Set.copyOf(changes.removed());
        commit(name, seen, operation, lease, changes, new Removal(removed.size(), _ -> removed::contains), scanned);
    }

    /**
     * Commits new files in the place of all that a filter passes in the table as the statement saw it. It makes no list of those, since
     * they may be millions.
     *
     * @return how many they were
     */
    public long optimize(
            SchemaTableName name, Table seen, Lease lease, FileChanges written, Predicate<ManifestEntry> merged) {
        LongSummaryStatistics read = manifestTree.files(seen.current().roots()).stream(merged)
                .mapToLong(file -> file.tree().rows())
                .summaryStatistics();
        if (read.getSum()
                != written.added().stream()
                        .mapToLong(entry -> entry.tree().rows())
                        .sum()) {
            throw new TrinoException(NOT_SUPPORTED, "OPTIMIZE must keep every row; nothing was changed");
        }
        var removal = new Removal(
                read.getCount(),
                now -> Predicate.not(difference(seen, now, merged).added()::contains));
        commit(name, seen, TableOperation.OPTIMIZE, lease, written, removal, merged);
        return read.getCount();
    }

    /** @param among tells, of the scanned files of the table as it is now, which ones go */
    private record Removal(long files, Function<Table, Predicate<FileRef>> among) {}

    private void commit(
            SchemaTableName name,
            Table seen,
            TableOperation operation,
            Lease lease,
            FileChanges changes,
            Removal removal,
            Predicate<ManifestEntry> scanned) {
        if (changes.added().isEmpty() && removal.files() == 0) {
            return;
        }
        TreeWriter writer = writer(seen, lease);
        List<Subtree> added = newRoots(writer, seen.current().definition(), changes);
        Map<Subtree, Optional<Subtree>> rewritten = new HashMap<>();
        // Those who queue behind a commit that waits for a majority are waiting for it too.
        Deadline deadline = Deadline.after(PATIENCE);
        Runnable endTurn = awaitTurn(turns.get(seen.id()), deadline);
        try (PinnedSnapshot pin = patiently(deadline, store::pin)) {
            Optional<TreeWriter.Merger> merger = writer.mergeCrowdedTier(
                    TableRules.stillThere(pin.snapshot(), name, seen).current().roots());
            Consumer<Transaction.Builder> rule = change -> {
                Table table = TableRules.stillThere(change.snapshot(), name, seen);
                List<Subtree> before = table.current().roots();
                List<Subtree> roots = new ArrayList<>();
                Predicate<FileRef> removed = removal.among().apply(table);
                for (Subtree root : merger.map(merge -> merge.applyTo(before)).orElse(before)) {
                    Optional<Subtree> kept = removal.files() == 0
                            ? Optional.of(root)
                            : rewritten.computeIfAbsent(root, _ -> writer.without(root, removed, scanned));
                    kept.ifPresent(roots::add);
                }
                boolean removedTwice = roots.stream().mapToLong(Subtree::files).sum()
                        != table.current().files() - removal.files();
                if (removedTwice || (operation == TableOperation.CHANGE && isOvertaken(seen, table, scanned))) {
                    throw new TrinoException(
                            TRANSACTION_CONFLICT,
                            "Another statement changed the same files of '%s' meanwhile; nothing was changed, try again"
                                    .formatted(name));
                }
                roots.addAll(added);
                TableRules.commit(
                        lease.guardAndEnd(change),
                        name,
                        table,
                        operation,
                        Instant.now(),
                        table.current().definition(),
                        roots);
            };
            LongWait.givingUp(endTurn, () -> apply(deadline, rule));
        } finally {
            endTurn.run();
        }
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
     * Whether a later commit has changed the files that the statement read. Inserts alone do not count: they read
     * nothing of the table, so they can be taken to have come afterwards.
     */
    private boolean isOvertaken(Table seen, Table now, Predicate<ManifestEntry> scanned) {
        return now.changedAt() > seen.current().number()
                && !difference(seen, now, scanned).isEmpty();
    }

    private TreeDifference difference(Table seen, Table now, Predicate<ManifestEntry> filter) {
        return TreeDifference.between(
                manifestTree, seen.current().roots(), now.current().roots(), filter);
    }

    /** Removes every row, and returns how many there were. */
    public long truncate(SchemaTableName name, Table seen) {
        AtomicLong rows = new AtomicLong();
        apply(change -> {
            Table table = TableRules.stillThere(change.snapshot(), name, seen);
            rows.set(table.current().rows());
            TableRules.commit(
                    change,
                    name,
                    table,
                    TableOperation.DELETE,
                    Instant.now(),
                    table.current().definition(),
                    List.of());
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
                    Instant.now(),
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
                        1, Instant.now(), TableOperation.CREATE, empty.current().definition(), roots));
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
    private static <T> T patiently(Deadline deadline, Supplier<T> call) {
        while (true) {
            try {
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
