package dev.weft.sql.tables.history;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Member;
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
import dev.weft.store.StoreException;
import dev.weft.store.StoreStatus;
import io.airlift.log.Logger;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** On the leading gateway, moves tables' earlier versions from the catalog into pages, and lets go of versions and dropped tables whose time is up. */
public final class HistoryKeeper {
    private static final Logger LOG = Logger.get(HistoryKeeper.class);

    private static final Duration ROOM_KNOWN_FOR = Duration.ofSeconds(3);
    private static final int PURGES_AT_ONCE = 64;
    private static final int SHELVED_IN_A_ROUND_MAX = 256;

    private final Catalog catalog;
    private final Store store;
    private final Duration promised;
    private final Supplier<Duration> affordable;

    /** @param affordable as much of the promised retention as there is room for */
    HistoryKeeper(Catalog catalog, Store store, Duration promised, Supplier<Duration> affordable) {
        this.catalog = catalog;
        this.store = store;
        this.promised = promised;
        this.affordable = affordable;
    }

    public static Registration start(ClusterNode node, Store store, Duration retention) {
        Catalog catalog = node.catalog();
        var room = new HistoryRoom(retention);
        Supplier<Duration> affordable = Suppliers.memoizeWithExpiration(
                () -> retention.isZero()
                        ? retention
                        : room.affordable(soundDisks(node, store), storingIn(catalog.latest())),
                ROOM_KNOWN_FOR);
        var keeper = new HistoryKeeper(catalog, store, retention, affordable);
        return BackgroundLoop.start("table-history", () -> Tables.pauseBetweenVisits(catalog.latest()), () -> {
            if (catalog.isLeader()) {
                unlessOutOfReach(keeper::round);
            }
        });
    }

    /** A disk that has failed may report that it has no room. */
    private static List<StoreStatus.Node> soundDisks(ClusterNode node, Store store) {
        return store.status().nodes().stream()
                .filter(disk -> !node.membership().verdict(disk.id()).has(Ailment.DISK_FAILING))
                .toList();
    }

    private static Set<String> storingIn(Snapshot snapshot) {
        return Member.allIn(snapshot).stream()
                .filter(Member::computes)
                .map(Member::id)
                .collect(Collectors.toSet());
    }

    void round() {
        Snapshot snapshot = catalog.latest();
        List<DroppedTable> overdue = new ArrayList<>();
        List<DroppedTable> staying = new ArrayList<>();
        for (DroppedTable dropped : DroppedTable.allIn(snapshot)) {
            boolean goes =
                    dropped.relation() instanceof Relation.View || dropped.hasOutlived(snapshot, affordable.get());
            (goes ? overdue : staying).add(dropped);
        }
        Lists.partition(overdue, PURGES_AT_ONCE).forEach(batch -> purge(snapshot, batch));
        List<Named> live = Tables.all(snapshot).entrySet().stream()
                .map(table -> historyOf(table.getKey(), table.getValue(), snapshot))
                .toList();
        limitVersions(live);
        limitVersions(staying.stream()
                .map(dropped -> historyOf(dropped.name(), dropped.table(), snapshot))
                .toList());
        live.forEach(table -> unlessOutOfReach(() -> tend(table)));
        GivenUpHistory.forgetting(snapshot, promised).ifPresent(catalog::commit);
        unlessOutOfReach(new SpentSetBacks(catalog, store)::delete);
        shelve(snapshot, staying);
    }

    private record Named(SchemaTableName name, TableHistory history) {}

    private Named historyOf(SchemaTableName name, Relation.Table table, Snapshot snapshot) {
        return new Named(
                name, new TableHistory(store, snapshot, table, HistoryHorizon.of(table, snapshot, affordable.get())));
    }

    private void purge(Snapshot snapshot, List<DroppedTable> batch) {
        Transaction.Builder change = Transaction.on(snapshot);
        batch.forEach(dropped -> dropped.purge(change));
        List<SchemaTableName> early = batch.stream()
                .filter(dropped ->
                        dropped.relation() instanceof Relation.Table && !dropped.hasOutlived(snapshot, promised))
                .map(DroppedTable::name)
                .toList();
        if (commit(change) && !early.isEmpty()) {
            report("the dropped tables " + early, early.size(), 0);
        }
    }

    private void shelve(Snapshot snapshot, List<DroppedTable> staying) {
        List<DroppedTable> large = staying.stream()
                .filter(dropped -> !dropped.isShelved() && dropped.bytesIn(snapshot) > DroppedTable.SMALL_BYTES)
                .limit(SHELVED_IN_A_ROUND_MAX)
                .toList();
        if (!large.isEmpty()) {
            try (OpenLease open = store.openLease("the records of dropped tables")) {
                large.forEach(dropped -> shelve(snapshot, dropped, open.lease()));
            }
        }
    }

    private void shelve(Snapshot snapshot, DroppedTable dropped, Lease lease) {
        var history = new TableHistory(store, snapshot, dropped.table(), HistoryHorizon.ALL);
        HistoryPlan plan = HistoryPlan.ofShelving(history);
        Transaction.Builder change = lease.guard(Transaction.on(snapshot)).requireUnchanged(dropped.key());
        history.replace(change, new PageWriter(history, lease).write(plan), plan.toPage());
        if (plan.toPage().size() == history.recorded().size()) {
            dropped.shelve(change, store, lease);
        }
        var _ = commit(change);
    }

    /** If there are too many versions in all, the longest history loses its oldest page. */
    private void limitVersions(List<Named> tables) {
        ToLongFunction<Named> length = table ->
                table.history.pages().stream().mapToLong(HistoryPage::versions).sum();
        if (tables.stream().mapToLong(length).sum() > HistoryRoom.VERSIONS_MAX) {
            tables.stream()
                    .filter(table -> table.history.pages().stream()
                            .anyMatch(page ->
                                    page.last() < table.history.horizon().oldestCounted()))
                    .max(Comparator.comparingLong(length))
                    .ifPresent(longest -> replace(
                            longest,
                            Transaction.on(longest.history.snapshot()),
                            longest.history.pages().stream().skip(1).toList(),
                            List.of()));
        }
    }

    private void tend(Named table) {
        TableHistory history = table.history;
        HistoryPlan plan = HistoryPlan.of(history, affordable.get());
        if (!plan.writes()) {
            replace(table, Transaction.on(history.snapshot()), plan.pages(), plan.expired());
            return;
        }
        try (OpenLease open = store.openLease("the history of a table")) {
            List<HistoryPage> pages = new PageWriter(history, open.lease()).write(plan);
            replace(table, open.lease().guardAndEnd(Transaction.on(history.snapshot())), pages, plan.toPage());
        } catch (StoreException _) {
            // Full disks take no page, and it is they that need the room.
            replace(
                    table,
                    Transaction.on(history.snapshot()),
                    plan.trimsFirstPage()
                            ? plan.pages().stream().map(history::cut).toList()
                            : plan.pages(),
                    List.of());
        }
    }

    private void replace(
            Named table, Transaction.Builder change, List<HistoryPage> pages, List<PastVersion> unrecorded) {
        TableHistory history = table.history;
        if (unrecorded.isEmpty() && pages.equals(history.pages())) {
            return;
        }
        history.replace(change, pages, unrecorded);
        long early = versionsGoingEarly(history, pages, unrecorded);
        if (commit(change) && early > 0) {
            report("%d earlier versions of %s".formatted(early, table.name), 0, early);
        }
    }

    /** How many of the versions that a change gives up are still within the promised retention. */
    private long versionsGoingEarly(TableHistory history, List<HistoryPage> pages, List<PastVersion> unrecorded) {
        var horizon = HistoryHorizon.of(history.table(), history.snapshot(), promised);
        long firstStaying = pages.isEmpty() ? Long.MAX_VALUE : pages.getFirst().first();
        Stream<PastVersion> paged = history.pages().stream()
                .filter(page -> page.first() < firstStaying && horizon.keeps(page))
                .flatMap(page -> page.readIfPossible(store).stream());
        return Stream.concat(paged, unrecorded.stream())
                .filter(past -> past.number() < firstStaying && horizon.keeps(past))
                .count();
    }

    private void report(String what, long droppedTables, long versions) {
        LOG.warn("Given up for want of room, before the retention ended: %s", what);
        catalog.update(snapshot -> GivenUpHistory.adding(snapshot, droppedTables, versions));
    }

    /** A change that conflicts is left to the next round. */
    private boolean commit(Transaction.Builder change) {
        return catalog.commit(change.build()).committed();
    }

    private static void unlessOutOfReach(Runnable work) {
        try {
            work.run();
        } catch (ClusterException e) {
            LOG.debug("The tables' history waits: %s", e.getMessage());
        } catch (RuntimeException e) {
            // One table's trouble must not hold up the others.
            LOG.error(e, "The tables' history could not be tended");
        }
    }
}
