package dev.weft.sql.tables.history;

import com.google.common.base.Suppliers;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.SetBack;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.HistoryHorizon;
import dev.weft.sql.tables.catalog.TableHistory;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.store.Store;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Deletes each {@link SetBack} that concerns no version any more. Its age says nothing, since a quiet table keeps its last one for ever. */
record SpentSetBacks(Catalog catalog, Store store) {
    private static final int DELETIONS_MAX = 256;

    void delete() {
        Instant now = catalog.now();
        if (spentIn(catalog.latest(), now).isEmpty()) {
            return;
        }
        // A change that is still under way may rely on one.
        if (catalog.settleUpTo(now).isBefore(now)) {
            return;
        }
        Snapshot snapshot = catalog.snapshot();
        Transaction.Builder change = Transaction.on(snapshot);
        spentIn(snapshot, now).forEach(record -> change.delete(record.key()));
        catalog.commit(change.build());
    }

    private List<Entry> spentIn(Snapshot snapshot, Instant now) {
        Supplier<List<TableHistory>> histories = Suppliers.memoize(() -> Stream.concat(
                        Tables.all(snapshot).values().stream(),
                        DroppedTable.tablesIn(snapshot).stream().map(DroppedTable::table))
                .map(table -> new TableHistory(store, snapshot, table, HistoryHorizon.ALL))
                .toList());
        return snapshot.scan(SetBack.PREFIX).stream()
                .filter(record -> {
                    SetBack step = record.as(SetBack.class);
                    return step.end().isBefore(now)
                            && histories.get().stream()
                                    .noneMatch(
                                            one -> one.mayBeDatedBetween(Instant.ofEpochMilli(step.to()), step.end()));
                })
                .limit(DELETIONS_MAX)
                .toList();
    }
}
