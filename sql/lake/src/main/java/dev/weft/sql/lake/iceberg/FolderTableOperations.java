package dev.weft.sql.lake.iceberg;

import com.google.common.collect.Streams;
import com.google.inject.Inject;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.Location;
import io.trino.plugin.iceberg.IcebergErrorCode;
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
import java.io.FileNotFoundException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;

/** Lets Iceberg commit to a {@link FolderTable}, once the gateway has seen all the files that the commit names. */
final class FolderTableOperations extends AbstractMetastoreTableOperations {
    private final LakeFolder folder;
    private final IcebergMetastore tables;
    private final FolderTable table;

    record Provider(IcebergMetastore tables, ForwardingFileIoFactory io, EncryptionManagerFactory encryption)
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
                    this,
                    tables.named(table),
                    (TrinoHiveCatalog) catalog,
                    session,
                    new SchemaTableName(schema, table),
                    owner,
                    location);
        }
    }

    private FolderTableOperations(
            Provider parts,
            FolderTable table,
            TrinoHiveCatalog catalog,
            ConnectorSession session,
            SchemaTableName name,
            Optional<String> owner,
            Optional<String> location) {
        super(
                parts.io().create(table.home().files(), true),
                catalog.getMetastore(),
                session,
                name.getSchemaName(),
                name.getTableName(),
                owner,
                location,
                parts.encryption());
        folder = table.home().catalog();
        tables = parts.tables();
        this.table = table;
        if (location.isPresent() && !table.home().isAt(location.get())) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A table in this catalog is in the subfolder of its own name, and nowhere else");
        }
    }

    /** A writer that has been overtaken goes on from the table's latest version, but not from that of the next table of its name. */
    @Override
    protected String getRefreshedLocation(boolean invalidateCaches) {
        if (currentMetadata == null) {
            String version = super.getRefreshedLocation(invalidateCaches);
            String loss = getTable().getParameters().get(IcebergMetastore.LOSS);
            if (loss != null) {
                throw new TrinoException(IcebergErrorCode.ICEBERG_MISSING_METADATA, loss);
            }
            return version;
        }
        TableStanding standing = table.look();
        return standing.current()
                .filter(version -> version.location().toString().equals(currentMetadataLocation)
                        || standing.read(version)
                                .map(now -> FileMark.of(now).equals(FileMark.of(currentMetadata)))
                                .orElse(true))
                .orElseThrow(() -> TableStanding.dropped(table.home()))
                .location()
                .toString();
    }

    /** Trino would describe a new table to a metastore, and delete the oldest versions of another. */
    @Override
    public void commit(TableMetadata base, TableMetadata metadata) {
        if (base != null && !base.equals(current())) {
            throw new CommitFailedException("Another writer changed the table %s first", tableName);
        }
        if (!metadata.equals(base)) {
            commitToExistingTable(base, metadata);
        }
    }

    @Override
    protected void commitToExistingTable(TableMetadata base, TableMetadata metadata) {
        checkCanCommit(base, metadata);
        // The connector may ask for the new version, and a failure to look it up would pass for that of the commit.
        currentMetadata = tables.toChange(tableName).commit(Optional.ofNullable(base), metadata);
        currentMetadataLocation = currentMetadata.metadataFileLocation();
        shouldRefresh = false;
        metastore.invalidateTable(database, tableName);
    }

    /** A node that lacks the mount writes to its own disk, and a DROP TABLE deletes the files that a replacement keeps. */
    private void checkCanCommit(TableMetadata base, TableMetadata metadata) {
        table.home().checkWritesHere(metadata);
        var next = new BaseTable(new StaticTableOperations(metadata, io()), tableName);
        List<Snapshot> snapshots = metadata.snapshots().stream()
                .filter(snapshot -> base == null || base.snapshot(snapshot.snapshotId()) == null)
                .toList();
        Optional<String> missingList = snapshots.stream()
                .map(Snapshot::manifestListLocation)
                .filter(list -> !io().newInputFile(list).exists())
                .findAny();
        Optional<String> missing = missingList.or(() -> snapshots.stream()
                .map(snapshot ->
                        SnapshotChanges.builderFor(next).snapshot(snapshot).build())
                .flatMap(added -> Stream.<ContentFile<?>>concat(
                        Streams.stream(added.addedDataFiles()), Streams.stream(added.addedDeleteFiles())))
                .gather(Gatherers.mapConcurrent(
                        LakeFolder.READS_AT_ONCE,
                        file -> Optional.of(file.location()).filter(_ -> !isWhole(file))))
                .flatMap(Optional::stream)
                .findAny());
        if (missing.isPresent()) {
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "The statement wrote " + missing.get()
                            + ", which cannot be seen here; was the table dropped, or do not all nodes share that folder? Nothing was changed");
        }
    }

    private boolean isWhole(ContentFile<?> file) {
        return folder.reach(() -> {
            try {
                return folder.files().newInputFile(Location.of(file.location())).length() == file.fileSizeInBytes();
            } catch (FileNotFoundException _) {
                return false;
            }
        });
    }

    @Override
    protected void commitMaterializedView(TableMetadata base, TableMetadata metadata) {
        throw new TrinoException(StandardErrorCode.NOT_SUPPORTED, "A folder cannot hold materialized views");
    }
}
