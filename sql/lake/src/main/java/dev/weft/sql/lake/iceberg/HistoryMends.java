package dev.weft.sql.lake.iceberg;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.plugin.iceberg.system.HistoryTable;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.InMemoryRecordSet;
import io.trino.spi.connector.RecordCursor;
import io.trino.spi.type.DateTimeEncoding;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;

/** Mends what a table tells of its past. */
public final class HistoryMends {
    private HistoryMends() {}

    /** Iceberg has a table of its own with the same columns. */
    @Fault(
            is =
                    "`$history` lists when each snapshot was made, so it lacks rollbacks and has snapshots that never were current",
            cure = "It lists the table's log of current snapshots",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/system/HistoryTable.cursor")
    public static RecordCursor history(
            MethodHandle original, HistoryTable history, Object transaction, ConnectorSession session, Object filter)
            throws ReflectiveOperationException, IOException {
        var table = (Table) PrivateFields.read(history, HistoryTable.class, "icebergTable");
        InMemoryRecordSet.Builder rows = InMemoryRecordSet.builder(history.getTableMetadata());
        Table icebergs = MetadataTableUtils.createMetadataTableInstance(table, MetadataTableType.HISTORY);
        try (CloseableIterable<StructLike> log = CloseableIterable.concat(CloseableIterable.transform(
                icebergs.newScan().planFiles(), task -> task.asDataTask().rows()))) {
            for (StructLike row : log) {
                Object[] values = new Object[row.size()];
                Arrays.setAll(values, column -> row.get(column, Object.class));
                long millis = TimeUnit.MICROSECONDS.toMillis((long) values[0]);
                values[0] = DateTimeEncoding.packDateTimeWithZone(millis, session.getTimeZoneKey());
                rows.addRow(values);
            }
        }
        return rows.build().cursor();
    }
}
