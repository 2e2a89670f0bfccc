package dev.weft.sql.tables.history;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.table.ProvidedTable;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.TimestampWithTimeZoneType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** How much history has gone before its time, for want of room. It is forgotten once none has for a whole retention. */
record GivenUpHistory(Instant lastAt, long droppedTables, long versions) {
    private static final String KEY = "cluster/given-up-history";
    private static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("last_at", TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("dropped_tables", BIGINT),
            new ColumnMetadata("versions", BIGINT));

    static Transaction adding(Snapshot snapshot, long droppedTables, long versions) {
        GivenUpHistory before = snapshot.get(KEY, GivenUpHistory.class).orElse(new GivenUpHistory(Instant.EPOCH, 0, 0));
        Transaction.Builder change = Transaction.on(snapshot).requireUnchanged(KEY);
        return change.put(
                        KEY,
                        new GivenUpHistory(
                                change.commitDate(), before.droppedTables + droppedTables, before.versions + versions))
                .build();
    }

    static Optional<Transaction> forgetting(Snapshot snapshot, Duration retention) {
        return snapshot.get(KEY)
                .filter(record -> record.revision() <= Ages.in(snapshot).lastRevisionAged(retention))
                .map(_ -> Transaction.on(snapshot)
                        .requireUnchanged(KEY)
                        .delete(KEY)
                        .build());
    }

    /** The table {@code system.given_up_history}. {@code weft status} reads it, so it needs no majority. */
    static ProvidedTable table(Catalog catalog) {
        return new ProvidedTable.Computed(
                COLUMNS,
                _ -> catalog.latest().get(KEY, GivenUpHistory.class).stream()
                        .map(gone -> List.<Object>of(gone.lastAt, gone.droppedTables, gone.versions))
                        .toList());
    }
}
