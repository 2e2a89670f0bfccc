package dev.weft.sql.lake.parquet;

import static dev.weft.sql.lake.parquet.TableFiles.refusal;

import dev.weft.cluster.base.Json;
import dev.weft.sql.io.unload.ParquetOutput;
import dev.weft.sql.lake.folder.ChangeMarkers;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.catalog.WeftError;
import io.airlift.log.Logger;
import io.airlift.slice.Slice;
import io.trino.filesystem.Location;
import io.trino.plugin.hive.HiveStorageFormat;
import io.trino.plugin.hive.HiveTableHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorOutputMetadata;
import io.trino.spi.connector.ConnectorOutputTableHandle;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableLayout;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.RetryMode;
import io.trino.spi.connector.RowChangeParadigm;
import io.trino.spi.connector.SaveMode;
import io.trino.spi.connector.SchemaNotFoundException;
import io.trino.spi.statistics.ComputedStatistics;
import io.trino.spi.statistics.TableStatisticsMetadata;
import io.trino.spi.type.Type;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** {@code CREATE TABLE AS} into a new folder. Every node writes files there, and the gateway then publishes their manifest. */
final class FolderWrites implements ConnectorMetadata {
    /** The changes that this class makes or refuses itself. Hive's own never run. */
    static final Set<String> CHANGES =
            Set.of("beginCreateTable", "finishCreateTable", "createTable", "beginInsert", "dropTable");

    private final LakeFolder folder;

    /** The write that has begun and has not tried to commit. */
    private final AtomicReference<FolderSink.Target> unfinished = new AtomicReference<>();

    /** The markers of the drops that were unfinished before that write had any file, and so will delete none of them. */
    private volatile Set<String> earlierDrops = Set.of();

    /**
     * What a drop deletes.
     *
     * @param markers those of {@link UnfinishedWrites}
     */
    private record Contents(
            Optional<TableFiles.Manifest> manifest,
            List<Location> files,
            List<Location> leftovers,
            Set<Location> markers) {}

    FolderWrites(LakeFolder folder) {
        this.folder = folder;
    }

    static TrinoException cannotChange() {
        return refusal(
                "A folder of Parquet is written once, by CREATE TABLE AS; attach an Iceberg catalog for tables that change");
    }

    @Override
    public Optional<Type> getSupportedType(ConnectorSession session, Map<String, Object> properties, Type type) {
        return Optional.of(ParquetOutput.writableType(type));
    }

    @Override
    public Optional<ConnectorTableLayout> getNewTableLayout(ConnectorSession session, ConnectorTableMetadata table) {
        return Optional.empty();
    }

    @Override
    public TableStatisticsMetadata getStatisticsCollectionMetadataForWrite(
            ConnectorSession session, ConnectorTableMetadata table, boolean replace) {
        return TableStatisticsMetadata.empty();
    }

    @Override
    public ConnectorOutputTableHandle beginCreateTable(
            ConnectorSession session,
            ConnectorTableMetadata table,
            Optional<ConnectorTableLayout> layout,
            RetryMode retries,
            boolean replace) {
        if (replace) {
            throw cannotChange();
        }
        if (!table.getTable().getSchemaName().equals(LakeFolder.SCHEMA)) {
            throw new SchemaNotFoundException(table.getTable().getSchemaName());
        }
        for (String property : List.of("partitioned_by", "bucketed_by", "sorted_by")) {
            if (table.getProperties().get(property) instanceof List<?> columns && !columns.isEmpty()) {
                throw refusal("A folder of Parquet is written without " + property
                        + "; an Iceberg table can be partitioned and sorted");
            }
        }
        if (table.getProperties().containsKey("external_location")
                || table.getProperties().containsKey("extra_properties")
                || table.getProperties().get("format") != HiveStorageFormat.PARQUET) {
            throw refusal("A table in this catalog is Parquet, in the subfolder of its own name");
        }
        table.getColumns().forEach(column -> ParquetMetastore.hiveType(column));
        Location location = folder.locateNew(table.getTable().getTableName());
        earlierDrops = new ChangeMarkers(folder, location).present();
        var target = new FolderSink.Target(
                location.toString(),
                UUID.randomUUID().toString(),
                table.getColumns().stream().map(ColumnMetadata::getName).toList(),
                table.getColumns().stream().map(ColumnMetadata::getType).toList());
        unfinished.set(target);
        return target;
    }

    @Override
    public Optional<ConnectorOutputMetadata> finishCreateTable(
            ConnectorSession session,
            ConnectorOutputTableHandle handle,
            Collection<Slice> fragments,
            Collection<ComputedStatistics> statistics) {
        var target = (FolderSink.Target) handle;
        Location table = Location.of(target.location());
        // Without any file, an empty table would have no columns.
        Collection<Slice> written = fragments.isEmpty() ? new FolderSink(folder, target).finishEmpty() : fragments;
        List<String> files = written.stream().map(Slice::toStringUtf8).sorted().toList();
        Set<String> present = pathsIn(table);
        if (!present.containsAll(files)) {
            throw refusal("Files that other nodes wrote to " + table
                    + " cannot be seen here; do all nodes share that folder? Nothing was changed");
        }
        if (unfinished.getAndSet(null) == null) {
            throw new TrinoException(StandardErrorCode.GENERIC_USER_ERROR, "The statement has ended");
        }
        try {
            if (!folder.publish(table.appendPath(TableFiles.MANIFEST), Json.toBytes(new TableFiles.Manifest(files)))) {
                unfinished.set(target);
                throw new TrinoException(
                        StandardErrorCode.ALREADY_EXISTS, "Another statement created " + table + " first");
            }
        } catch (IOException e) {
            throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                    "The commit to " + table
                            + " was interrupted. The table may or may not exist, so look before repeating the statement",
                    null);
        }
        confirm(target, files);
        // Other programs know nothing of the manifest, and would read what failed attempts left.
        files.forEach(present::remove);
        var writes = new UnfinishedWrites(folder, table);
        Predicate<String> isLeftover = writes.leftovers(Optional.of(new TableFiles.Manifest(files)));
        String marker = writes.marker(target.write()).fileName();
        delete(table, path -> path.equals(marker) || present.contains(path) && isLeftover.test(path));
        return Optional.empty();
    }

    /**
     * Another table of this name may have come and gone since the files were last seen, and taken them for its leftovers. A drop
     * of that table that is still under way may yet delete this one's files or its manifest. A drop that began before this write can
     * reach only the manifest, which therefore gets a spare.
     */
    private void confirm(FolderSink.Target target, List<String> files) {
        Location table = Location.of(target.location());
        var manifest = new TableFiles.Manifest(files);
        try {
            if (!earlierDrops.isEmpty()) {
                folder.reach(
                        () -> folder.publish(TableFiles.spareManifest(table, target.write()), Json.toBytes(manifest)));
            }
            boolean isBeingDropped = !earlierDrops.containsAll(new ChangeMarkers(folder, table).present());
            boolean isWhole = pathsIn(table).containsAll(files);
            boolean hasRival = !Set.of(manifest).containsAll(TableFiles.manifests(folder, table));
            if (isWhole && !isBeingDropped && !hasRival && isPublished(table, files)) {
                return;
            }
            if (!earlierDrops.isEmpty()) {
                deleteSpareManifest(table, target.write());
            }
            if (!isWhole || hasRival) {
                withdraw(target, files);
            }
        } catch (TrinoException e) {
            Logger.get(FolderWrites.class).warn("Cannot confirm the commit to %s: %s", table, e.getMessage());
        }
        throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                "The commit to " + table + " could not be confirmed; was a table of that name dropped?"
                        + " The table may or may not exist, so look before repeating the statement",
                null);
    }

    /** The marker warns the next table that its manifest may come between the check and the deletion. */
    private void withdraw(FolderSink.Target target, List<String> files) {
        Location table = Location.of(target.location());
        new ChangeMarkers(folder, table).duringDrop(() -> {
            if (isPublished(table, files)) {
                folder.files().deleteFile(table.appendPath(TableFiles.MANIFEST));
                unfinished.set(target);
            }
            return null;
        });
    }

    private void deleteSpareManifest(Location table, String write) {
        folder.reach(() -> {
            folder.files().deleteFile(TableFiles.spareManifest(table, write));
            return null;
        });
    }

    private boolean isPublished(Location table, List<String> files) {
        return TableFiles.read(folder, table.appendPath(TableFiles.MANIFEST))
                .equals(Optional.of(new TableFiles.Manifest(files)));
    }

    private Set<String> pathsIn(Location table) {
        Set<String> paths = new HashSet<>();
        folder.walk(table, (path, _) -> paths.add(path));
        return paths;
    }

    @Override
    public void createTable(ConnectorSession session, ConnectorTableMetadata table, SaveMode mode) {
        throw cannotChange();
    }

    @Override
    public ConnectorInsertTableHandle beginInsert(
            ConnectorSession session, ConnectorTableHandle table, List<ColumnHandle> columns, RetryMode retries) {
        throw cannotChange();
    }

    @Override
    public Optional<ConnectorTableHandle> applyDelete(ConnectorSession session, ConnectorTableHandle table) {
        throw cannotChange();
    }

    @Override
    public RowChangeParadigm getRowChangeParadigm(ConnectorSession session, ConnectorTableHandle table) {
        throw cannotChange();
    }

    /** Only what Weft wrote is deleted. Files that merely lie in an attached folder are someone else's. */
    @Override
    public void dropTable(ConnectorSession session, ConnectorTableHandle handle) {
        Location table = folder.locate(((HiveTableHandle) handle).getTableName());
        // The folder is listed before the marker is made. So a refusal leaves it untouched, and a write that has seen
        // the marker is spared.
        Contents dropped = contentsOf(table);
        if (!new ChangeMarkers(folder, table).duringDrop(() -> unpublish(table, dropped))) {
            return;
        }
        // No other table has files of these names, so a gateway that dies among them need leave no marker of its drop.
        folder.tidy(table, () -> {
            folder.files().deleteFiles(dropped.files());
            folder.files().deleteFiles(dropped.markers());
            folder.deleteEmptyFolders(table);
        });
    }

    /** Deletes a table's manifest, or returns false if another statement has dropped that table since its folder was listed. */
    private boolean unpublish(Location table, Contents contents) throws IOException {
        if (contents.manifest().isEmpty() || !contents.manifest().equals(TableFiles.manifest(folder, table))) {
            return false;
        }
        // These may be of a write that is under way, which can commit as soon as the manifest is gone.
        folder.files().deleteFiles(contents.leftovers());
        Optional<String> write = contents.manifest().flatMap(TableFiles::writeOf);
        if (write.isPresent()) {
            // Without their manifest the table's own files are leftovers too, should this gateway get no further.
            new UnfinishedWrites(folder, table).mark(write.get());
            deleteSpareManifest(table, write.get());
        }
        folder.files().deleteFile(table.appendPath(TableFiles.MANIFEST));
        return true;
    }

    /** Looks at a table's folder, and refuses unless all that is in it may be deleted. */
    private Contents contentsOf(Location table) {
        Optional<TableFiles.Manifest> manifest = TableFiles.manifest(folder, table);
        Set<String> listed = Set.copyOf(manifest.map(TableFiles.Manifest::files).orElse(List.of()));
        var writes = new UnfinishedWrites(folder, table);
        Predicate<String> isLeftover = writes.leftovers(manifest);
        Set<Location> markers = new HashSet<>();
        List<Location> files = new ArrayList<>();
        List<Location> leftovers = new ArrayList<>();
        folder.walk(table, (path, _) -> {
            if (listed.contains(path)) {
                files.add(table.appendPath(path));
            } else if (!listed.isEmpty() && isLeftover.test(path)) {
                leftovers.add(table.appendPath(path));
            } else if (UnfinishedWrites.isMarker(path)) {
                markers.add(table.appendPath(path));
            } else if (TableFiles.isWrittenFor(table, path)) {
                throw TableFiles.ofUnknownOrigin(table, path);
            } else if (!TableFiles.isManifest(path) && !TableFiles.isDraft(path) && !ChangeMarkers.isMarker(path)) {
                throw refusal(table + " holds files that Weft did not write for it, so Weft does not delete it");
            }
        });
        manifest.flatMap(TableFiles::writeOf).map(writes::marker).ifPresent(markers::add);
        return new Contents(manifest, files, leftovers, markers);
    }

    void abandon() {
        FolderSink.Target target = unfinished.getAndSet(null);
        if (target != null) {
            Location table = Location.of(target.location());
            delete(table, path -> path.startsWith(TableFiles.prefix(table, target.write())));
        }
    }

    private void delete(Location table, Predicate<String> unwanted) {
        folder.tidy(table, () -> {
            List<Location> files = new ArrayList<>();
            folder.walk(table, (path, _) -> {
                if (unwanted.test(path)) {
                    files.add(table.appendPath(path));
                }
            });
            folder.files().deleteFiles(files);
        });
    }
}
