package dev.weft.sql.lake.iceberg;

import static com.google.inject.multibindings.MapBinder.newMapBinder;

import com.google.common.reflect.Reflection;
import com.google.inject.Binder;
import com.google.inject.Key;
import com.google.inject.Provider;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.Overlay;
import io.airlift.configuration.AbstractConfigurationAwareModule;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoFileSystemFactory;
import io.trino.filesystem.s3.FileSystemS3;
import io.trino.filesystem.s3.S3FileSystemModule;
import io.trino.metastore.TableInfo;
import io.trino.plugin.iceberg.IcebergErrorCode;
import io.trino.plugin.iceberg.IcebergFileSystemFactory;
import io.trino.plugin.iceberg.IcebergTableCredentials;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.catalog.TrinoCatalog;
import io.trino.plugin.iceberg.catalog.TrinoCatalogFactory;
import io.trino.plugin.iceberg.procedure.IcebergTableExecuteHandle;
import io.trino.plugin.iceberg.procedure.IcebergTableProcedureId;
import io.trino.spi.TrinoException;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.BaseTable;

/**
 * Keeps the connector of a catalog service from deleting files that are not the named table's. The connector deletes by folder in
 * three ways, and each is narrowed to what {@link ServedFolder} allows: it drops a table, it searches for orphans, and it removes the
 * folder of a materialized view or of a damaged table.
 */
final class ServedTables extends AbstractConfigurationAwareModule {
    /** It is bound during a search for orphans. Every other listing, such as the check that a folder is empty, must see all files. */
    private static final ScopedValue<Boolean> SEEKING_ORPHANS = ScopedValue.newInstance();

    /** Amazon's S3 Tables keeps each table in a bucket of its own with this ending, which only the service can list or empty. */
    private static final String MANAGED_BUCKET = "--table-s3";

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
                dropTable(metadata, (ConnectorSession) arguments[0], (ConnectorTableHandle) arguments[1]);
                return null;
            }
            if (method.getName().equals("dropSchema") && (boolean) arguments[2]) {
                dropTablesOf(metadata, (ConnectorSession) arguments[0], (String) arguments[1]);
            }
            if (method.getName().equals("executeTableExecute")
                    && arguments[1] instanceof IcebergTableExecuteHandle execution
                    && execution.procedureId() == IcebergTableProcedureId.REMOVE_ORPHAN_FILES) {
                return ScopedValue.where(SEEKING_ORPHANS, true).call(() -> Overlay.call(metadata, method, arguments));
            }
            return Overlay.call(metadata, method, arguments);
        });
    }

    private static TrinoFileSystem sparingOthers(TrinoFileSystem files) {
        return Reflection.newProxy(TrinoFileSystem.class, (_, method, arguments) -> {
            if (method.getName().equals("deleteDirectory")) {
                files.deleteFiles(
                        ServedFolder.list(files, (Location) arguments[0]).ownFiles(Set.of()));
                return null;
            }
            if (method.getName().equals("listFiles") && SEEKING_ORPHANS.isBound()) {
                return LakeFolder.iterate(
                        ServedFolder.list(files, (Location) arguments[0]).filesOfIcebergWriters());
            }
            return Overlay.call(files, method, arguments);
        });
    }

    /** The service is only told to forget the table, since one that is asked to delete its files may empty the whole folder. */
    private void dropTable(ConnectorMetadata metadata, ConnectorSession session, ConnectorTableHandle handle) {
        if (!(handle instanceof IcebergTableHandle named)
                || Location.of(named.getTableLocation()).host().orElse("").endsWith(MANAGED_BUCKET)) {
            metadata.dropTable(session, handle);
            return;
        }
        try (var _ = new ThreadContextClassLoader(getClass().getClassLoader())) {
            TrinoCatalog catalog = catalogs.get().create(session.getIdentity());
            BaseTable table = catalog.loadTable(session, named.getSchemaTableName());
            TrinoFileSystem files = files(session, Optional.of(IcebergTableCredentials.forFileIO(table.io())));
            List<Location> own = ServedFolder.list(files, Location.of(table.location()))
                    .filesOf(table.operations().current());
            catalog.unregisterTable(session, named.getSchemaTableName());
            files.deleteFiles(own);
        } catch (IOException e) {
            throw new TrinoException(
                    IcebergErrorCode.ICEBERG_FILESYSTEM_ERROR,
                    "Cannot list or delete the files in " + named.getTableLocation(),
                    e);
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
            tables.forEach(table -> dropTable(metadata, session, table));
        }
    }
}
