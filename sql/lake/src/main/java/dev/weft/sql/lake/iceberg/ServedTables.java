package dev.weft.sql.lake.iceberg;

import static com.google.inject.multibindings.MapBinder.newMapBinder;

import com.google.common.reflect.Reflection;
import com.google.inject.Binder;
import com.google.inject.Key;
import com.google.inject.Provider;
import dev.weft.sql.spi.Overlay;
import io.airlift.configuration.AbstractConfigurationAwareModule;
import io.airlift.log.Logger;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoFileSystemFactory;
import io.trino.filesystem.s3.FileSystemS3;
import io.trino.filesystem.s3.S3FileSystemModule;
import io.trino.metastore.TableInfo;
import io.trino.plugin.iceberg.CorruptedIcebergTableHandle;
import io.trino.plugin.iceberg.IcebergFileSystemFactory;
import io.trino.plugin.iceberg.IcebergTableCredentials;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.IcebergTableName;
import io.trino.plugin.iceberg.catalog.TrinoCatalog;
import io.trino.plugin.iceberg.catalog.TrinoCatalogFactory;
import io.trino.plugin.iceberg.procedure.IcebergTableExecuteHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.SchemaTableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.TableMetadata;

/**
 * Keeps the connector of a catalog service from deleting files that are not the named table's. The connector deletes by
 * folder when it drops a table or a materialized view, which is narrowed to what {@link FolderListing} allows. It also deletes whatever
 * expired snapshots name, which is narrowed to the table's folder.
 */
final class ServedTables extends AbstractConfigurationAwareModule {
    /** The folder of the table whose snapshots are expiring. */
    private static final ScopedValue<Location> EXPIRING = ScopedValue.newInstance();

    /** Amazon's S3 Tables keeps each table in a bucket of its own with this ending, which only the service can list or empty. */
    private static final String MANAGED_BUCKET = "--table-s3";

    /** A table that the service was told to forget, and the files that are its own. */
    private record Forgotten(SchemaTableName name, String identity, TrinoFileSystem files, List<Location> own) {}

    private Provider<TrinoCatalogFactory> catalogs;
    private Provider<IcebergFileSystemFactory> fileSystems;

    @Override
    protected void setup(Binder binder) {
        install(new S3FileSystemModule());
        Provider<TrinoFileSystemFactory> s3 =
                binder.getProvider(Key.get(TrinoFileSystemFactory.class, FileSystemS3.class));
        for (String scheme : List.of("s3", "s3a", "s3n")) {
            newMapBinder(binder, String.class, TrinoFileSystemFactory.class)
                    .addBinding(scheme)
                    .toInstance(identity -> sparingOthers(s3.get().create(identity)));
        }
        catalogs = binder.getProvider(TrinoCatalogFactory.class);
        fileSystems = binder.getProvider(IcebergFileSystemFactory.class);
    }

    /** A table's files, opened with the keys that the service has handed out for it, if any. */
    TrinoFileSystem files(ConnectorSession session, Optional<ConnectorTableCredentials> credentials) {
        return fileSystems
                .get()
                .create(
                        session.getIdentity(),
                        credentials
                                .map(IcebergTableCredentials.class::cast)
                                .orElseGet(() -> new IcebergTableCredentials(Map.of(), List.of())));
    }

    ConnectorMetadata guard(ConnectorMetadata metadata) {
        return Reflection.newProxy(ConnectorMetadata.class, (_, method, arguments) -> {
            if (method.getName().equals("dropTable")) {
                dropTables(metadata, (ConnectorSession) arguments[0], List.of((ConnectorTableHandle) arguments[1]));
                return null;
            }
            if (method.getName().equals("dropSchema") && (boolean) arguments[2]) {
                dropTablesOf(metadata, (ConnectorSession) arguments[0], (String) arguments[1]);
            }
            if (FolderChanges.CHANGES_TO_A_TABLE.contains(method.getName())
                    || FolderChanges.CREATIONS.contains(method.getName())) {
                checkIsNoCopy(metadata, arguments);
            }
            if (method.getName().equals("executeTableExecute")
                    && arguments[1] instanceof IcebergTableExecuteHandle execution) {
                ScopedValue.CallableOp<Object, Throwable> procedure = () -> Overlay.call(metadata, method, arguments);
                var session = (ConnectorSession) arguments[0];
                return switch (execution.procedureId()) {
                    case REMOVE_ORPHAN_FILES -> {
                        checkHasOneName(session, currentVersion(session, execution.schemaTableName()));
                        yield procedure.call();
                    }
                    case EXPIRE_SNAPSHOTS ->
                        ScopedValue.where(EXPIRING, Location.of(execution.tableLocation()))
                                .where(ExpiryMends.SOLE_OWNER, expiry -> checkIsSoleOwner(session, expiry))
                                .call(procedure);
                    default -> procedure.call();
                };
            }
            return Overlay.call(metadata, method, arguments);
        });
    }

    private static TrinoFileSystem sparingOthers(TrinoFileSystem files) {
        return Reflection.newProxy(TrinoFileSystem.class, (_, method, arguments) -> {
            if (method.getName().equals("deleteDirectory")) {
                files.deleteFiles(
                        FolderListing.of(files, (Location) arguments[0]).filesOfOnlyTable());
                return null;
            }
            if (method.getName().startsWith("deleteFile") && EXPIRING.isBound()) {
                files.deleteFiles(Deletions.filesToDelete(arguments).stream()
                        .filter(file -> FolderListing.holds(EXPIRING.get(), file))
                        .toList());
                return null;
            }
            return Overlay.call(files, method, arguments);
        });
    }

    /** Refuses to change or replace a table that would write its versions among those of its original. */
    private void checkIsNoCopy(ConnectorMetadata metadata, Object[] arguments) {
        var session = (ConnectorSession) arguments[0];
        for (Object argument : arguments) {
            Object handle = argument instanceof ConnectorTableMetadata replacement
                    ? metadata.getTableHandle(session, replacement.getTable(), Optional.empty(), Optional.empty())
                    : argument;
            if (handle instanceof IcebergTableHandle named
                    && !IcebergTableName.isMaterializedViewStorage(named.getTableName())) {
                TableMetadata table = currentVersion(session, named.getSchemaTableName());
                if (isCopy(table)) {
                    throw new TrinoException(
                            StandardErrorCode.NOT_SUPPORTED,
                            "The table " + named.getSchemaTableName() + " was copied or moved from " + table.location()
                                    + " and still names the files there, so it cannot be changed; copy it with CREATE TABLE AS");
                }
            }
        }
    }

    private void checkIsSoleOwner(ConnectorSession session, Expiry expiry) {
        TrinoFileSystem files = files(session, Optional.of(IcebergTableCredentials.forFileIO(expiry.io())));
        FolderListing.of(files, Location.of(expiry.after().location())).checkIsUpToDate(expiry.after());
        checkHasOneName(session, expiry.after());
    }

    /** A table that is registered twice goes on as two, and what one of them needs would pass for unused by the other. */
    private void checkHasOneName(ConnectorSession session, TableMetadata table) {
        Set<String> names = new TreeSet<>(census(session).names().get(FileMark.identityOf(table)));
        if (names.size() > 1) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Weft cannot tell which files are unused, because one table has the names "
                            + String.join(" and ", names));
        }
    }

    private TableCensus census(ConnectorSession session) {
        return TableCensus.take(() -> ListedTable.all(() -> catalogs.get().create(session.getIdentity()), session));
    }

    SnapshotFiles snapshotFiles(ConnectorSession session, SchemaTableName name) {
        try (var _ = new ThreadContextClassLoader(getClass().getClassLoader())) {
            BaseTable table = catalogs.get().create(session.getIdentity()).loadTable(session, name);
            return new SnapshotFiles(
                    table.operations().current(),
                    files(session, Optional.of(IcebergTableCredentials.forFileIO(table.io()))));
        }
    }

    private TableMetadata currentVersion(ConnectorSession session, SchemaTableName table) {
        try (var _ = new ThreadContextClassLoader(getClass().getClassLoader())) {
            return catalogs.get()
                    .create(session.getIdentity())
                    .loadTable(session, table)
                    .operations()
                    .current();
        }
    }

    /** Whether a table's current version is neither in its folder {@code metadata} nor where it says that its versions go. */
    private static boolean isCopy(TableMetadata table) {
        String usual = Location.of(table.location()).appendPath("metadata").toString();
        return table.metadataFileLocation() != null
                && Stream.of(usual, table.property(TableFolder.METADATA_PATH, usual))
                        .noneMatch(folder -> FolderListing.holdsDirectly(
                                Location.of(folder), Location.of(table.metadataFileLocation())));
    }

    /**
     * A service drops by name, and two names can stand for one table. So a table that it was told to forget may still be listed: it
     * was registered twice, or was renamed just before. Its files then stay.
     */
    private void dropTables(ConnectorMetadata metadata, ConnectorSession session, List<ConnectorTableHandle> tables) {
        List<Forgotten> forgotten = new ArrayList<>();
        try (var _ = new ThreadContextClassLoader(getClass().getClassLoader())) {
            try {
                tables.forEach(table -> forget(metadata, session, table).ifPresent(forgotten::add));
            } finally {
                deleteUnlessListed(session, forgotten);
            }
        }
    }

    /**
     * The service is only told to forget the table, since one that is asked to delete its files may empty the whole folder. A damaged
     * table cannot say which files are its own, and a copy names those of its original, so all their files stay.
     */
    private Optional<Forgotten> forget(
            ConnectorMetadata metadata, ConnectorSession session, ConnectorTableHandle handle) {
        TrinoCatalog catalog = catalogs.get().create(session.getIdentity());
        if (handle instanceof CorruptedIcebergTableHandle damaged) {
            catalog.unregisterTable(session, damaged.schemaTableName());
            return Optional.empty();
        }
        var named = (IcebergTableHandle) handle;
        if (Location.of(named.getTableLocation()).host().orElse("").endsWith(MANAGED_BUCKET)) {
            metadata.dropTable(session, handle);
            return Optional.empty();
        }
        SchemaTableName name = named.getSchemaTableName();
        BaseTable table = catalog.loadTable(session, name);
        TrinoFileSystem files = files(session, Optional.of(IcebergTableCredentials.forFileIO(table.io())));
        TableMetadata version = table.operations().current();
        List<Location> own = isCopy(version)
                ? List.of()
                : FolderListing.of(files, Location.of(version.location())).filesOf(version);
        if (!FileMark.identityOf(currentVersion(session, name)).equals(FileMark.identityOf(version))) {
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "Another table took the name " + name + " while the statement ran, and was not dropped");
        }
        catalog.unregisterTable(session, name);
        return Optional.of(new Forgotten(name, FileMark.identityOf(version), files, own));
    }

    /** The tables are gone by now, so a failure only leaves their files, and must not be taken for a refusal. */
    private void deleteUnlessListed(ConnectorSession session, List<Forgotten> tables) {
        if (tables.stream().allMatch(table -> table.own().isEmpty())) {
            return;
        }
        try {
            TableCensus census = census(session);
            if (census.hasGaps()) {
                throw new IOException("a table or schema that is closed to Weft's keys may still need them");
            }
            for (Forgotten table : tables) {
                if (!census.seen().contains(table.identity())) {
                    table.files().deleteFiles(table.own());
                }
            }
        } catch (IOException | RuntimeException e) {
            Logger.get(ServedTables.class)
                    .warn(
                            "Dropped %s, but files stay: %s",
                            tables.stream().map(Forgotten::name).toList(), e.getMessage());
        }
    }

    /** The connector would drop them in its own way. It refuses a schema that has others below it, which is then left as it is. */
    private void dropTablesOf(ConnectorMetadata metadata, ConnectorSession session, String schema) {
        try (var _ = new ThreadContextClassLoader(getClass().getClassLoader())) {
            TrinoCatalog catalog = catalogs.get().create(session.getIdentity());
            Optional<String> below = catalog.getNamespaceSeparator().map(schema::concat);
            if (below.isPresent()
                    && catalog.listNamespaces(session).stream().anyMatch(name -> name.startsWith(below.get()))) {
                return;
            }
            // All are looked up first, since one that is not Iceberg's refuses the statement.
            List<ConnectorTableHandle> tables = catalog.listTables(session, Optional.of(schema)).stream()
                    .filter(table -> table.extendedRelationType() == TableInfo.ExtendedRelationType.TABLE)
                    .map(table ->
                            metadata.getTableHandle(session, table.tableName(), Optional.empty(), Optional.empty()))
                    .filter(Objects::nonNull)
                    .toList();
            dropTables(metadata, session, tables);
        }
    }
}
