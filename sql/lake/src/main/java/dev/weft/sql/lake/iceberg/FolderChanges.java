package dev.weft.sql.lake.iceberg;

import com.google.common.reflect.Reflection;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.SafeOperations;
import dev.weft.sql.spi.Overlay;
import io.airlift.slice.Slice;
import io.trino.plugin.iceberg.CorruptedIcebergTableHandle;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.IcebergTableProperties;
import io.trino.plugin.iceberg.procedure.IcebergTableExecuteHandle;
import io.trino.plugin.iceberg.procedure.IcebergTableProcedureId;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableMetadata;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All that may be done to the Iceberg tables in a folder, and what is checked before any of it touches a file. */
final class FolderChanges {
    /** The procedures that stay within one table. The others hand files from one owner to another. */
    static final Set<String> PROCEDURES = Set.of(
            "optimize",
            "optimize_manifests",
            "drop_extended_stats",
            "rollback_to_snapshot",
            "expire_snapshots",
            "remove_orphan_files");

    /** The calls that begin a change to an existing table, whose handle they are given. */
    static final Set<String> CHANGES_TO_A_TABLE = Set.of(
            "beginInsert",
            "beginMerge",
            "executeDelete",
            "truncateTable",
            "beginStatisticsCollection",
            "getTableHandleForExecute",
            "setTableProperties",
            "setTableComment",
            "setColumnComment",
            "addColumn",
            "addField",
            "dropColumn",
            "dropField",
            "renameColumn",
            "renameField",
            "setColumnType",
            "setFieldType",
            "setDefaultValue",
            "dropDefaultValue",
            "dropNotNullConstraint");

    static final Set<String> CREATIONS = Set.of("createTable", "beginCreateTable");

    /** The calls that go on with a change which one of the others has begun. */
    private static final Set<String> LATER_STEPS = Set.of(
            "finishCreateTable",
            "finishInsert",
            "finishMerge",
            "finishStatisticsCollection",
            "beginTableExecute",
            "finishTableExecute",
            "executeTableExecute");

    private static final String DROP = "dropTable";
    private static final Set<String> ALL = Stream.of(CHANGES_TO_A_TABLE, CREATIONS, LATER_STEPS, Set.of(DROP))
            .flatMap(Set::stream)
            .collect(Collectors.toUnmodifiableSet());

    private final LakeFolder folder;

    /** The creation of a table that this transaction has begun, and has not tried to commit. */
    private final AtomicReference<Creation> unfinished = new AtomicReference<>();

    private record Creation(TableFolder home, String query) {}

    /** @param folder in which one transaction makes its changes */
    FolderChanges(LakeFolder folder) {
        this.folder = folder;
    }

    ConnectorMetadata guard(ConnectorMetadata metadata) {
        return SafeOperations.only(ALL, Reflection.newProxy(ConnectorMetadata.class, (_, method, arguments) -> {
            // The connector would delete whatever the table's metadata names, and then the whole folder.
            if (method.getName().equals(DROP)) {
                TableFolder.of(folder, nameOf(arguments[1])).drop();
                return null;
            }
            if (CREATIONS.contains(method.getName())) {
                TableFolder home = prepareCreation((ConnectorTableMetadata) arguments[1]);
                unfinished.set(new Creation(home, ((ConnectorSession) arguments[0]).getQueryId()));
            } else if (method.getName().equals("finishCreateTable")) {
                prepareCommit((Collection<?>) arguments[2]);
            } else if (method.getName().equals("executeTableExecute")
                    && arguments[1] instanceof IcebergTableExecuteHandle execution
                    && execution.procedureId() == IcebergTableProcedureId.REMOVE_ORPHAN_FILES) {
                TableFolder.of(folder, execution.schemaTableName().getTableName())
                        .lodgers()
                        .checkNone();
            } else if (CHANGES_TO_A_TABLE.contains(method.getName())) {
                Stream.of(arguments)
                        .filter(IcebergTableHandle.class::isInstance)
                        .forEach(table -> TableFolder.of(folder, nameOf(table)).checkIsChangeable());
            }
            return Overlay.call(metadata, method, arguments);
        }));
    }

    /** Deletes the data files of a creation that failed, since no drop could later tell whose they are. */
    void abandon() {
        Creation creation = unfinished.getAndSet(null);
        if (creation != null) {
            creation.home().deleteDataOf(creation.query(), List.of());
        }
    }

    /**
     * Deletes what earlier attempts of a creation have written, which a program that reads every file would take for rows.
     *
     * @param fragments describe the files of the attempt that has succeeded
     */
    private void prepareCommit(Collection<?> fragments) {
        Creation creation = unfinished.getAndSet(null);
        if (creation == null) {
            throw new TrinoException(StandardErrorCode.GENERIC_USER_ERROR, "The statement has ended");
        }
        creation.home()
                .deleteDataOf(
                        creation.query(),
                        fragments.stream()
                                .map(fragment -> ((Slice) fragment).toStringUtf8())
                                .toList());
    }

    private TableFolder prepareCreation(ConnectorTableMetadata table) {
        var home = new TableFolder(folder, folder.locateNew(table.getTable().getTableName()));
        IcebergTableProperties.getDataLocation(table.getProperties()).ifPresent(home::checkIsDataFolder);
        home.prepareCreation();
        return home;
    }

    private static String nameOf(Object handle) {
        return handle instanceof CorruptedIcebergTableHandle damaged
                ? damaged.schemaTableName().getTableName()
                : ((IcebergTableHandle) handle).getTableName();
    }
}
