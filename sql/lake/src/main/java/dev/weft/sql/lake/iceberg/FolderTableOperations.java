package dev.weft.sql.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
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
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.NotFoundException;

/** Commits to an Iceberg table by creating its next numbered version, which only one of several writers can do. */
final class FolderTableOperations extends AbstractMetastoreTableOperations {
    private static final int LOOKUPS_AT_ONCE = 16;

    private final LakeFolder folder;
    private final TableFolder home;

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
                    this,
                    TableFolder.of(folder, table),
                    (TrinoHiveCatalog) catalog,
                    session,
                    new SchemaTableName(schema, table),
                    owner,
                    location);
        }
    }

    private FolderTableOperations(
            Provider parts,
            TableFolder home,
            TrinoHiveCatalog catalog,
            ConnectorSession session,
            SchemaTableName name,
            Optional<String> owner,
            Optional<String> location) {
        super(
                parts.io().create(home.files(), true),
                catalog.getMetastore(),
                session,
                name.getSchemaName(),
                name.getTableName(),
                owner,
                location,
                parts.encryption());
        folder = parts.folder();
        this.home = home;
        if (location.isPresent()
                && !folder.pathWithin(home.location(), Location.of(location.get()))
                        .equals(Optional.of(""))) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A table in this catalog is in the subfolder of its own name, and nowhere else");
        }
    }

    /** A new table is made by its first version alone. Trino would go on to describe it to a metastore, which can fail. */
    @Override
    public void commit(TableMetadata base, TableMetadata metadata) {
        if (base != null) {
            super.commit(base, metadata);
            return;
        }
        if (home.holdsTable()) {
            throw new CommitFailedException("Another writer changed the table %s first", tableName);
        }
        checkCanCreate(metadata);
        publishAndConfirm(metadata, 1, () -> canStillCreate(metadata) && isVersionOf(metadata, versionFile(1)));
    }

    private void checkCanCreate(TableMetadata metadata) {
        home.markers().checkOnlyCommitsTo(metadata.uuid());
        checkCanCommit(null, metadata);
    }

    /** Another table of this name may have come and gone since the first check, and its drop may still delete this one's version. */
    private boolean canStillCreate(TableMetadata metadata) {
        try {
            checkCanCreate(metadata);
            return true;
        } catch (RuntimeException e) {
            if (isOfMissingFile(e)
                    || e instanceof TrinoException refusal
                            && refusal.getErrorCode().equals(StandardErrorCode.TRANSACTION_CONFLICT.toErrorCode())) {
                return false;
            }
            throw e;
        }
    }

    /**
     * A table that is dropped and made again repeats the names of its versions, so a name does not show that this is still the table
     * that the statement began with. That is checked on both sides of the commit, since the table can be dropped at any moment.
     */
    @Override
    protected void commitToExistingTable(TableMetadata base, TableMetadata metadata) {
        home.markers().duringCommit(base.uuid(), () -> commitNextVersion(base, metadata));
    }

    private void commitNextVersion(TableMetadata base, TableMetadata metadata) {
        List<Location> versions = home.writableVersions();
        if (!isStillThere(base)) {
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "The table " + tableName + " was dropped while the statement ran. Nothing was changed");
        }
        if (!versions.getLast()
                .fileName()
                .equals(Location.of(currentMetadataLocation).fileName())) {
            throw new CommitFailedException("Another writer changed the table %s first", tableName);
        }
        checkCanCommit(base, metadata);
        publishAndConfirm(metadata, version.orElseThrow() + 1, () -> isStillThere(base));
    }

    /** @param isUntouched tells, once the version is published, that no drop has come between. Otherwise it is withdrawn */
    private void publishAndConfirm(TableMetadata metadata, int number, BooleanSupplier isUntouched) {
        Location published = publish(metadata, number);
        try {
            if (!isUntouched.getAsBoolean()) {
                withdraw(published, metadata);
                throw new IOException("The table " + tableName + " was dropped during the commit");
            }
        } catch (IOException | RuntimeException e) {
            // Any other exception would make Iceberg delete the files that the published version names.
            throw new CommitStateUnknownException(e);
        }
        writeHint(number);
    }

    /** The marker keeps the next table, whose versions have the same names, from coming between the check and the deletion. */
    private void withdraw(Location published, TableMetadata table) {
        home.markers().duringCommit(table.uuid(), () -> {
            if (isVersionOf(table, published)) {
                folder.reach(() -> {
                    folder.files().deleteFile(published);
                    return null;
                });
            }
        });
    }

    private boolean isStillThere(TableMetadata base) {
        return isVersionOf(base, Location.of(currentMetadataLocation));
    }

    private boolean isVersionOf(TableMetadata table, Location version) {
        try {
            return Objects.equals(home.read(version).uuid(), table.uuid());
        } catch (RuntimeException e) {
            if (isOfMissingFile(e)) {
                return false;
            }
            throw e;
        }
    }

    /** On S3, a file is found missing only when it is read, and Iceberg reports that like any other failure. */
    private static boolean isOfMissingFile(RuntimeException failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof NotFoundException || cause instanceof FileNotFoundException);
    }

    /** A node that lacks the mount writes to its own disk, and a DROP TABLE deletes the files that a replacement keeps. */
    private void checkCanCommit(TableMetadata base, TableMetadata metadata) {
        home.checkWritesHere(metadata);
        var table = new BaseTable(new StaticTableOperations(metadata, io()), tableName);
        List<Snapshot> snapshots = metadata.snapshots().stream()
                .filter(snapshot -> base == null || base.snapshot(snapshot.snapshotId()) == null)
                .toList();
        Optional<String> missingList = snapshots.stream()
                .map(Snapshot::manifestListLocation)
                .filter(list -> !io().newInputFile(list).exists())
                .findAny();
        Optional<String> missing = missingList.or(() -> snapshots.stream()
                .map(snapshot ->
                        SnapshotChanges.builderFor(table).snapshot(snapshot).build())
                .flatMap(added -> Stream.<ContentFile<?>>concat(
                        Streams.stream(added.addedDataFiles()), Streams.stream(added.addedDeleteFiles())))
                .gather(Gatherers.mapConcurrent(
                        LOOKUPS_AT_ONCE, file -> Optional.of(file.location()).filter(_ -> !isWhole(file))))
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

    private Location publish(TableMetadata metadata, int number) {
        // Deleting old versions would save their space; that gain was not measured. It must stay off, because a slow
        // writer could create one of them again and believe that it had committed. No journal entry covers the setting;
        // journal/attached-catalogs.md says how a folder commits.
        if (metadata.propertyAsBoolean(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, false)) {
            metadata = TableMetadata.buildFrom(metadata)
                    .setProperties(Map.of(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "false"))
                    .build();
        }
        Location file = versionFile(number);
        try {
            if (!folder.publish(file, TableMetadataParser.toJson(metadata).getBytes(UTF_8))) {
                throw new CommitFailedException("Another writer changed the table %s first", tableName);
            }
        } catch (IOException e) {
            throw new CommitStateUnknownException(e);
        }
        metastore.invalidateTable(database, tableName);
        return file;
    }

    private Location versionFile(int number) {
        return home.metadata().appendPath("v" + number + ".metadata.json");
    }

    private void writeHint(int number) {
        try {
            folder.files()
                    .newOutputFile(home.metadata().appendPath("version-hint.text"))
                    .createOrOverwrite(String.valueOf(number).getBytes(UTF_8));
        } catch (IOException | TrinoException e) {
            Logger.get(FolderTableOperations.class)
                    .warn("Committed to %s, but could not update the hint for other readers", home.location());
        }
    }
}
