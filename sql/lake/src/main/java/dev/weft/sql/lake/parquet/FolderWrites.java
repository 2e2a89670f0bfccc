package dev.weft.sql.lake.parquet;

import static dev.weft.sql.lake.parquet.TableFiles.refusal;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.Json;
import dev.weft.sql.io.unload.ParquetOutput;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.attached.TablePointer;
import dev.weft.sql.tables.attached.TablePointers;
import dev.weft.sql.tables.catalog.WeftError;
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

/**
 * {@code CREATE TABLE AS} into a new folder. Every node writes files there, and the gateway then commits their manifest.
 * A creation fails if another table has been made in its folder since it began. So whoever commits or drops a table may delete the
 * files of all the other writes that it has seen.
 */
final class FolderWrites implements ConnectorMetadata {
    /** The changes that this class makes or refuses itself. Hive's own never run. */
    static final Set<String> CHANGES =
            Set.of("beginCreateTable", "finishCreateTable", "createTable", "beginInsert", "dropTable");

    private final LakeFolder folder;
    private final Manifests manifests;

    /** The write that has begun and has not tried to commit. */
    private final AtomicReference<FolderSink.Target> unfinished = new AtomicReference<>();

    /** The folder's pointer when that write began. */
    private volatile Optional<TablePointer> atBeginning = Optional.empty();

    FolderWrites(Manifests manifests) {
        this.folder = manifests.folder();
        this.manifests = manifests;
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
        Optional<TablePointer> pointer = manifests.slot(location).read();
        if (manifests.current(location, pointer).isPresent()) {
            throw overtaken(location);
        }
        folder.checkCanPublishIn(location);
        pointer.filter(last -> manifests.isBeingDropped(location, last))
                .ifPresent(dropped -> manifests.carryOutDrop(location, dropped, List.of()));
        atBeginning = pointer;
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
            pointerIfNotOvertaken(table);
            throw refusal("Files that other nodes wrote to " + table
                    + " cannot be seen here; do all nodes share that folder? Nothing was changed");
        }
        if (unfinished.getAndSet(null) == null) {
            throw new TrinoException(StandardErrorCode.GENERIC_USER_ERROR, "The statement has ended");
        }
        var manifest = new TableFiles.Manifest(files);
        try {
            commit(target, manifest);
        } catch (TrinoException e) {
            if (!e.getErrorCode().equals(WeftError.OUTCOME_UNKNOWN.toErrorCode())) {
                unfinished.set(target);
            }
            throw e;
        }
        // Other programs know nothing of the manifest, and would read what failed attempts left.
        files.forEach(present::remove);
        var writes = new UnfinishedWrites(folder, table);
        Predicate<String> isLeftover = writes.leftovers(Optional.of(manifest));
        String marker = writes.marker(target.write()).fileName();
        delete(table, path -> path.equals(marker) || present.contains(path) && isLeftover.test(path));
        return Optional.empty();
    }

    private void commit(FolderSink.Target target, TableFiles.Manifest manifest) {
        Location table = Location.of(target.location());
        TablePointers.Slot slot = manifests.slot(table);
        folder.reach(() -> {
            folder.files()
                    .newOutputFile(Manifests.draft(table, target.write()))
                    .createOrOverwrite(Json.toBytes(manifest));
            return null;
        });
        folder.mounted(Manifests.draft(table, target.write())).ifPresent(manifests.pointers()::requireShared);
        var commit = TablePointer.live(
                target.write(), atBeginning.map(TablePointer::version).orElse(0) + 1, target.write(), folder.server());
        Optional<TablePointer> expected;
        do {
            expected = pointerIfNotOvertaken(table);
        } while (!slot.move(expected, commit));
        try {
            if (manifests.publish(table, commit, manifest)) {
                return;
            }
            slot.revert(commit, expected);
        } catch (IOException | RuntimeException e) {
            throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                    "The commit to %s could not be confirmed (%s). The table may or may not exist, so look before repeating the statement"
                            .formatted(table, Throwables.getRootCause(e).getMessage()),
                    null);
        }
        throw overtaken(table);
    }

    /** The drop that the write has found under way may have ended since. */
    private Optional<TablePointer> pointerIfNotOvertaken(Location table) {
        Optional<TablePointer> now = manifests.slot(table).read();
        if (!now.equals(atBeginning)
                && !now.equals(atBeginning
                        .filter(last -> !last.isLive())
                        .map(last -> last.in(TablePointer.State.DROPPED))
                        .or(() -> atBeginning))) {
            throw overtaken(table);
        }
        return now;
    }

    private static TrinoException overtaken(Location table) {
        return new TrinoException(StandardErrorCode.ALREADY_EXISTS, "Another statement created " + table + " first");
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
        TablePointers.Slot slot = manifests.slot(table);
        while (true) {
            Optional<TablePointer> pointer = slot.read();
            Optional<TableFiles.Manifest> manifest = manifests.current(table, pointer);
            // The folder is listed before the pointer moves. So a refusal leaves it untouched, and later writes are
            // spared.
            List<Location> leftovers = leftoversIn(table, manifest);
            if (manifest.isEmpty()) {
                return;
            }
            String write = TableFiles.writeOf(manifest.get()).orElseThrow(() -> notWefts(table));
            // An earlier table may have had a pointer that a restore has forgotten, or none.
            var dropped = TablePointer.live(
                            write, pointer.map(TablePointer::version).orElse(1), write, folder.server())
                    .in(TablePointer.State.DROPPING);
            folder.reach(() -> {
                // Without their manifest the table's own files are leftovers too, should this gateway get no further.
                new UnfinishedWrites(folder, table).mark(write);
                return null;
            });
            if (slot.move(pointer, dropped)) {
                carryOutDrop(table, dropped, leftovers);
                return;
            }
        }
    }

    private void carryOutDrop(Location table, TablePointer dropped, List<Location> leftovers) {
        try {
            manifests.carryOutDrop(table, dropped, leftovers);
        } catch (TrinoException e) {
            throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                    "The table is dropped, but other programs may still see it, until you delete its folder or create a table of its name. "
                            + e.getMessage(),
                    e);
        }
    }

    /** What other writes have left in a table's folder. It refuses unless all that is there may be deleted. */
    private List<Location> leftoversIn(Location table, Optional<TableFiles.Manifest> manifest) {
        Set<String> listed = Set.copyOf(manifest.map(TableFiles.Manifest::files).orElse(List.of()));
        Predicate<String> isLeftover = new UnfinishedWrites(folder, table).leftovers(manifest);
        List<Location> leftovers = new ArrayList<>();
        folder.walk(table, (path, _) -> {
            if (listed.contains(path) || path.equals(Manifests.PUBLISHED) || TableFiles.isScratch(path)) {
                return;
            }
            if (isLeftover.test(path) || UnfinishedWrites.isMarker(path) || Manifests.isManifest(path)) {
                leftovers.add(table.appendPath(path));
            } else if (TableFiles.isWrittenFor(table, path)) {
                throw TableFiles.ofUnknownOrigin(table, path);
            } else {
                throw notWefts(table);
            }
        });
        return leftovers;
    }

    private static TrinoException notWefts(Location table) {
        return refusal(table + " holds files that Weft did not write for it, so Weft does not delete it");
    }

    void abandon() {
        FolderSink.Target target = unfinished.getAndSet(null);
        if (target != null) {
            Location table = Location.of(target.location());
            String draft = Manifests.draft(table, target.write()).fileName();
            delete(table, path -> path.equals(draft) || path.startsWith(TableFiles.prefix(table, target.write())));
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
