package dev.weft.sql.lake.iceberg;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.plugin.iceberg.system.HistoryTable;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.InMemoryRecordSet;
import io.trino.spi.connector.RecordCursor;
import io.trino.spi.type.DateTimeEncoding;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.util.SnapshotUtil;

/** Mends what a table tells of its past. */
public final class HistoryMends {
    private HistoryMends() {}

    @Fault(
            is =
                    "`$history` lists when each snapshot was made, so it lacks rollbacks and has snapshots that never were current",
            cure = "It lists the table's log of current snapshots",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/system/HistoryTable.cursor")
    public static RecordCursor history(
            MethodHandle original, HistoryTable history, Object transaction, ConnectorSession session, Object filter)
            throws ReflectiveOperationException {
        var table = (Table) PrivateFields.read(history, HistoryTable.class, "icebergTable");
        Set<Long> ancestors = Set.copyOf(SnapshotUtil.currentAncestorIds(table));
        InMemoryRecordSet.Builder rows = InMemoryRecordSet.builder(history.getTableMetadata());
        for (HistoryEntry entry : table.history()) {
            rows.addRow(
                    DateTimeEncoding.packDateTimeWithZone(entry.timestampMillis(), session.getTimeZoneKey()),
                    entry.snapshotId(),
                    Optional.ofNullable(table.snapshot(entry.snapshotId()))
                            .map(Snapshot::parentId)
                            .orElse(null),
                    ancestors.contains(entry.snapshotId()));
        }
        return rows.build().cursor();
    }
}
