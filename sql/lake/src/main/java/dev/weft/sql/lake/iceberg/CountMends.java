package dev.weft.sql.lake.iceberg;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.plugin.iceberg.ExpressionConverter;
import io.trino.plugin.iceberg.IcebergMetadata;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.catalog.TrinoCatalog;
import io.trino.spi.connector.ConnectorSession;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.ContentFileUtil;

/** Has a {@code DELETE} of whole files report the rows that it has taken. The engine's agent finds this class by its name. */
public final class CountMends {
    private static final ScopedValue<Deletion> COMMITTING = ScopedValue.newInstance();

    /** @param rows those that its latest attempt to commit takes */
    private record Deletion(IcebergTableHandle scan, AtomicLong rows) {}

    private CountMends() {}

    @Fault(
            is =
                    "A `DELETE` of whole files miscounts beside equality deletes, and beside deletions whose files were rewritten. It may also report another statement's count",
            cure =
                    "It counts the files' rows as it commits. Where no manifest tells those, they are deleted one by one",
            test = "`IcebergFiltersTest`, `ServedTablesTest`")
    @Mend("plugin/iceberg/IcebergMetadata.executeDelete")
    public static OptionalLong delete(MethodHandle original, Object metadata, Object session, Object handle)
            throws Throwable {
        var deletion = new Deletion((IcebergTableHandle) handle, new AtomicLong());
        ScopedValue.where(COMMITTING, deletion).call(() -> original.invoke(metadata, session, handle));
        return OptionalLong.of(deletion.rows().get());
    }

    @Fault.SameAs("CountMends.delete")
    @Mend("plugin/iceberg/IcebergMetadata.applyDelete")
    public static Object plan(MethodHandle original, Object metadata, ConnectorSession session, Object handle)
            throws Throwable {
        var scan = (IcebergTableHandle) handle;
        var catalog = (TrinoCatalog) PrivateFields.read(metadata, IcebergMetadata.class, "catalog");
        var ofWholeFiles = (Optional<?>) original.invoke(metadata, session, handle);
        return ofWholeFiles.isPresent()
                        && rowsOf(scan, catalog.loadTable(session, scan.getSchemaTableName()))
                                .isPresent()
                ? ofWholeFiles
                : Optional.empty();
    }

    /** Each attempt reads the table anew, and makes its snapshot from that version. */
    @Fault.SameAs("CountMends.delete")
    @Mend("/org/apache/iceberg/SnapshotProducer.apply")
    public static Object makeSnapshot(MethodHandle original, Object change) throws Throwable {
        if (!COMMITTING.isBound()) {
            return original.invoke(change);
        }
        Deletion deletion = COMMITTING.get();
        IcebergTableHandle scan = deletion.scan();
        var table = (TableOperations) PrivateFields.read(change, original.type().parameterType(0), "ops");
        return OvertakenWrites.prepare(OvertakenWrites.Basis.of(scan), table::current, () -> {
            Object snapshot = original.invoke(change);
            deletion.rows()
                    .set(rowsOf(scan, new BaseTable(table, scan.getTableName()))
                            .orElseThrow(() -> new ValidationException("Found new deletions from those files")));
            return snapshot;
        });
    }

    /** Empty if one of the files has lost rows by a file of deletions that is not about it alone. */
    private static OptionalLong rowsOf(IcebergTableHandle scan, Table table) throws IOException {
        long rows = 0;
        try (var files = table.newScan()
                .filter(ExpressionConverter.toIcebergExpression(scan.getEnforcedPredicate()))
                .planFiles()) {
            for (FileScanTask file : files) {
                if (!file.deletes().stream().allMatch(ContentFileUtil::isFileScoped)) {
                    return OptionalLong.empty();
                }
                rows += file.file().recordCount()
                        - file.deletes().stream()
                                .mapToLong(DeleteFile::recordCount)
                                .sum();
            }
        }
        return OptionalLong.of(rows);
    }
}
