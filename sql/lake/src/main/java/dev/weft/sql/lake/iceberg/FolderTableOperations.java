package dev.weft.sql.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.inject.Inject;
import dev.weft.sql.lake.folder.LakeFolder;
import io.airlift.log.Logger;
import io.trino.filesystem.Location;
import io.trino.plugin.iceberg.catalog.IcebergTableOperations;
import io.trino.plugin.iceberg.catalog.IcebergTableOperationsProvider;
import io.trino.plugin.iceberg.catalog.TrinoCatalog;
import io.trino.plugin.iceberg.catalog.hms.AbstractMetastoreTableOperations;
import io.trino.plugin.iceberg.catalog.hms.TrinoHiveCatalog;
import io.trino.plugin.iceberg.encryption.EncryptionManagerFactory;
import io.trino.plugin.iceberg.fileio.ForwardingFileIoFactory;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;

/** Commits to an Iceberg table by creating its next numbered version, which only one of several writers can do. */
final class FolderTableOperations extends AbstractMetastoreTableOperations {
    private final LakeFolder folder;

    record Provider(LakeFolder folder, ForwardingFileIoFactory io, EncryptionManagerFactory encryption)
            implements IcebergTableOperationsProvider {
        @Inject
        Provider {}

        @Override
        public IcebergTableOperations createTableOperations(
                TrinoCatalog catalog,
                ConnectorSession session,
                String schema,
                String table,
                Optional<String> owner,
                Optional<String> location) {
            return new FolderTableOperations(
                    this, (TrinoHiveCatalog) catalog, session, new SchemaTableName(schema, table), owner, location);
        }
    }

    private FolderTableOperations(
            Provider parts,
            TrinoHiveCatalog catalog,
            ConnectorSession session,
            SchemaTableName name,
            Optional<String> owner,
            Optional<String> location) {
        super(
                parts.io().create(parts.folder().files(), true),
                catalog.getMetastore(),
                session,
                name.getSchemaName(),
                name.getTableName(),
                owner,
                location,
                parts.encryption());
        folder = parts.folder();
        if (location.isPresent()
                && !location.get().equals(folder.locate(name.getTableName()).toString())) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A table in this catalog is in the subfolder of its own name, and nowhere else");
        }
    }

    @Override
    protected void commitToExistingTable(TableMetadata base, TableMetadata metadata) {
        IcebergMetastore.checkIsWritable(Location.of(currentMetadataLocation));
        writeNewMetadata(metadata, version.orElseThrow() + 1);
        metastore.invalidateTable(database, tableName);
    }

    @Override
    protected void commitMaterializedView(TableMetadata base, TableMetadata metadata) {
        throw new TrinoException(StandardErrorCode.NOT_SUPPORTED, "A folder cannot hold materialized views");
    }

    @Override
    protected String writeNewMetadata(TableMetadata metadata, int newVersion) {
        // If old versions were deleted, a slow writer could create one of them again and believe that it had committed.
        if (metadata.propertyAsBoolean(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, false)) {
            metadata = TableMetadata.buildFrom(metadata)
                    .setProperties(Map.of(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "false"))
                    .build();
        }
        int number = Math.max(1, newVersion);
        Location versions = folder.locate(tableName).appendPath("metadata");
        Location file = versions.appendPath("v" + number + ".metadata.json");
        try {
            if (!folder.publish(file, TableMetadataParser.toJson(metadata).getBytes(UTF_8))) {
                throw new CommitFailedException("Another writer changed the table %s first", tableName);
            }
        } catch (IOException e) {
            throw new CommitStateUnknownException(e);
        }
        try {
            folder.files()
                    .newOutputFile(versions.appendPath("version-hint.text"))
                    .createOrOverwrite(String.valueOf(number).getBytes(UTF_8));
        } catch (IOException e) {
            Logger.get(FolderTableOperations.class)
                    .warn("Committed %s, but could not update the hint for other readers", file);
        }
        return file.toString();
    }
}
