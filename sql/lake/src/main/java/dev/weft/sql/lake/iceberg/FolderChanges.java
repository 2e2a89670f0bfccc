package dev.weft.sql.lake.iceberg;

import com.google.common.reflect.Reflection;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.SafeOperations;
import dev.weft.sql.spi.Overlay;
import io.airlift.slice.Slice;
import io.trino.filesystem.FileEntry;
import io.trino.plugin.iceberg.CorruptedIcebergTableHandle;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.IcebergTableProperties;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableMetadata;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.exceptions.CommitFailedException;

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

    /** Bound while the connector begins a table in a folder that Weft has found vacant, though it may not be empty. */
    static final ScopedValue<Boolean> VACANT = ScopedValue.newInstance();

    private static final String DROP = "dropTable";
    private static final Set<String> ALL = Stream.of(CHANGES_TO_A_TABLE, CREATIONS, LATER_STEPS, Set.of(DROP))
            .flatMap(Set::stream)
            .collect(Collectors.toUnmodifiableSet());

    private final LakeFolder folder;
    private final IcebergMetastore tables;

    /** The creation of a table that this transaction has begun, and has not tried to commit. */
    private final AtomicReference<Creation> unfinished = new AtomicReference<>();

    private record Creation(TableFolder home, String query) {
        /**
         * Deletes the files that the statement has written. They bear its id, and a statement writes to one table only.
         *
         * @param kept texts that name the files to leave
         */
        void deleteData(List<String> kept) {
            Pattern name = Pattern.compile(Pattern.quote(query) + "-[0-9a-f-]{36}");
            Set<String> keptNames = kept.stream()
                    .flatMap(text -> name.matcher(text).results())
                    .map(MatchResult::group)
                    .collect(Collectors.toSet());
            home.catalog()
                    .tidy(
                            home.location(),
                            () -> home.files()
                                    .deleteFiles(home.allFiles().values().stream()
                                            .map(FileEntry::location)
                                            .filter(file -> name.matcher(file.fileName())
                                                    .results()
                                                    .anyMatch(found -> !keptNames.contains(found.group())))
                                            .toList()));
        }
    }

    /** @param folder in which one transaction makes its changes */
    FolderChanges(LakeFolder folder, IcebergMetastore tables) {
        this.folder = folder;
        this.tables = tables;
    }

    ConnectorMetadata guard(ConnectorMetadata metadata) {
        return SafeOperations.only(ALL, Reflection.newProxy(ConnectorMetadata.class, (_, method, arguments) -> {
            // The connector would delete whatever the table's metadata names, and then the whole folder.
            if (method.getName().equals(DROP)) {
                tables.toChange(nameOf(arguments[1])).drop();
                return null;
            }
            if (CREATIONS.contains(method.getName())) {
                TableFolder home = prepareCreation((ConnectorTableMetadata) arguments[1]);
                unfinished.set(new Creation(home, ((ConnectorSession) arguments[0]).getQueryId()));
                return ScopedValue.where(VACANT, true).call(() -> Overlay.call(metadata, method, arguments));
            }
            if (method.getName().equals("finishCreateTable")) {
                return finishCreation((Collection<?>) arguments[2], () -> Overlay.call(metadata, method, arguments));
            }
            if (CHANGES_TO_A_TABLE.contains(method.getName())) {
                Stream.of(arguments)
                        .filter(IcebergTableHandle.class::isInstance)
                        .forEach(table -> tables.toChange(nameOf(table)).checkIsChangeable());
            }
            return Overlay.call(metadata, method, arguments);
        }));
    }

    /** Deletes the data files of a creation that failed, since no later table will take them for its own. */
    void abandon() {
        Creation creation = unfinished.getAndSet(null);
        if (creation != null) {
            creation.deleteData(List.of());
        }
    }

    /**
     * Commits a creation, once it has deleted what earlier attempts have written, which a program that reads every file would take for rows.
     *
     * @param fragments describe the files of the attempt that has succeeded
     */
    private Object finishCreation(Collection<?> fragments, ScopedValue.CallableOp<Object, Throwable> commit)
            throws Throwable {
        Creation creation = unfinished.getAndSet(null);
        if (creation == null) {
            throw new TrinoException(StandardErrorCode.GENERIC_USER_ERROR, "The statement has ended");
        }
        creation.deleteData(fragments.stream()
                .map(fragment -> ((Slice) fragment).toStringUtf8())
                .toList());
        try {
            return commit.call();
        } catch (TrinoException e) {
            if (e.getCause() instanceof CommitFailedException) {
                creation.deleteData(List.of());
            }
            throw e;
        }
    }

    private TableFolder prepareCreation(ConnectorTableMetadata wanted) {
        String name = wanted.getTable().getTableName();
        var home = new TableFolder(folder, folder.locateNew(name));
        IcebergTableProperties.getDataLocation(wanted.getProperties()).ifPresent(home::checkIsDataFolder);
        tables.toChange(name).prepareCreation();
        return home;
    }

    private static String nameOf(Object handle) {
        return handle instanceof CorruptedIcebergTableHandle damaged
                ? damaged.schemaTableName().getTableName()
                : ((IcebergTableHandle) handle).getTableName();
    }
}
