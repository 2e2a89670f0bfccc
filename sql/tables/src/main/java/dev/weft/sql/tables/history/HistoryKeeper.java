package dev.weft.sql.tables.history;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.CatalogQuota;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.HistoryHorizon;
import dev.weft.sql.tables.catalog.HistoryPage;
import dev.weft.sql.tables.catalog.PastVersion;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableHistory;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import io.airlift.log.Logger;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** On the leading gateway, moves tables' earlier versions from the catalog into pages, and lets go of versions and dropped tables whose time is up. */
public final class HistoryKeeper {
    private static final Logger LOG = Logger.get(HistoryKeeper.class);

    private static final Duration ROOM_KNOWN_FOR = Duration.ofSeconds(3);
    private static final int PAGE_VERSIONS_MAX = 2048;
    private static final int PAGE_TEXT_BYTES_MAX = 1 << 20;
    private static final int PURGES_AT_ONCE = 64;

    private final Catalog catalog;
    private final Store store;
    private final InstantSource clock;
    private final Supplier<Duration> retention;

    HistoryKeeper(Catalog catalog, Store store, InstantSource clock, Supplier<Duration> retention) {
        this.catalog = catalog;
        this.store = store;
        this.clock = clock;
        this.retention = retention;
    }

    public static Registration start(Catalog catalog, Store store, Duration retention) {
        var room = new HistoryRoom(retention);
        Supplier<Duration> affordable = Suppliers.memoizeWithExpiration(
                () -> retention.isZero()
                        ? retention
                        : room.affordable(store.status().nodes()),
                ROOM_KNOWN_FOR);
        var clock = new CautiousClock(InstantSource.system(), System::nanoTime);
        var keeper = new HistoryKeeper(catalog, store, clock, affordable);
        return BackgroundLoop.start("table-history", () -> Tables.pauseBetweenVisits(catalog.latest()), () -> {
            // A gateway that does not lead must not save up the right to a jump.
            var _ = clock.instant();
            if (catalog.isLeader()) {
                unlessOutOfReach(keeper::round);
            }
        });
    }

    void round() {
        Snapshot snapshot = catalog.latest();
        List<DroppedTable> dropped = DroppedTable.allIn(snapshot);
        for (List<DroppedTable> batch : Lists.partition(overdue(snapshot, dropped), PURGES_AT_ONCE)) {
            commit(snapshot, change -> batch.forEach(table -> table.purge(change)));
        }
        List<TableHistory> histories = Tables.all(snapshot).values().stream()
                .map(table -> new TableHistory(
                        store, snapshot, table, HistoryHorizon.of(table, clock.instant(), retention.get())))
                .toList();
        limitVersions(histories);
        histories.forEach(history -> unlessOutOfReach(() -> tend(history)));
    }

    private List<DroppedTable> overdue(Snapshot snapshot, List<DroppedTable> dropped) {
        List<DroppedTable> overdue = new ArrayList<>();
        long bytes = 0;
        for (DroppedTable table : dropped.reversed()) {
            bytes += CatalogQuota.bytesOf(snapshot, table);
            Duration kept = retention.get();
            if (table.relation() instanceof Relation.View
                    || bytes > CatalogQuota.DROPPED_BYTES_MAX
                    || kept.isZero()
                    || table.droppedAt().plus(kept).isBefore(clock.instant())) {
                overdue.add(table);
            }
        }
        return overdue;
    }

    /** If there are too many versions in all, the longest history loses its oldest page. */
    private void limitVersions(List<TableHistory> histories) {
        ToLongFunction<TableHistory> length = history ->
                history.pages().stream().mapToLong(HistoryPage::versions).sum();
        if (histories.stream().mapToLong(length).sum() > HistoryRoom.VERSIONS_MAX) {
            histories.stream()
                    .filter(history -> history.pages().stream()
                            .anyMatch(page -> page.last() < history.horizon().oldestCounted()))
                    .max(Comparator.comparingLong(length))
                    .ifPresent(longest -> commit(
                            longest.snapshot(),
                            change -> longest.replace(
                                    change, longest.pages().stream().skip(1).toList(), List.of())));
        }
    }

    private void tend(TableHistory history) {
        HistoryPlan plan = HistoryPlan.of(history, retention.get());
        if (plan.writes()) {
            try (OpenLease open = store.openLease("the history of a table")) {
                List<HistoryPage> pages = writePages(history, plan, open.lease());
                commit(
                        history.snapshot(),
                        change -> history.replace(open.lease().guardAndEnd(change), pages, plan.toPage()));
            }
        } else if (plan.changes(history)) {
            commit(history.snapshot(), change -> history.replace(change, plan.pages(), plan.expired()));
        }
    }

    private List<HistoryPage> writePages(TableHistory history, HistoryPlan plan, Lease lease) {
        List<HistoryPage> pages = new ArrayList<>(plan.pages());
        if (plan.trimsFirstPage()) {
            List<PastVersion> kept = readIfPossible(pages.getFirst()).stream()
                    .dropWhile(past -> !history.horizon().keeps(past))
                    .toList();
            if (!kept.isEmpty()) {
                pages.set(0, HistoryPage.write(store, lease, history.table(), kept));
            }
        }
        List<PastVersion> versions = new ArrayList<>(plan.toPage());
        // The new page takes in those before it that are not far longer, so there are few pages, and a version is
        // rewritten a few times.
        while (!pages.isEmpty()
                && fitsBefore(pages.getLast(), versions.size())
                && versions.addAll(0, readIfPossible(pages.getLast()))) {
            pages.removeLast();
        }
        if (!versions.isEmpty()) {
            pages.add(HistoryPage.write(store, lease, history.table(), versions));
        }
        return pages;
    }

    private static boolean fitsBefore(HistoryPage page, int versions) {
        return page.versions() < 2L * versions
                && page.versions() + versions <= PAGE_VERSIONS_MAX
                && page.textBytes() <= PAGE_TEXT_BYTES_MAX;
    }

    /** A page that cannot be read gives no versions, and stays as it is. Its disk may come back. */
    private List<PastVersion> readIfPossible(HistoryPage page) {
        try {
            return page.read(store);
        } catch (UnreadableFileException _) {
            return List.of();
        }
    }

    /** A change that conflicts is left to the next round. */
    private void commit(Snapshot snapshot, Consumer<Transaction.Builder> rule) {
        Transaction.Builder change = Transaction.on(snapshot);
        rule.accept(change);
        catalog.commit(change.build());
    }

    private static void unlessOutOfReach(Runnable work) {
        try {
            work.run();
        } catch (ClusterException e) {
            LOG.debug("The tables' history waits: %s", e.getMessage());
        }
    }
}
