package dev.weft.sql.io.lost;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.catalog.Belongings;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.store.FileRef;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.backup.Fan;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Versions;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.TableNotFoundException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@code WRITE OFF LOST FILES [FROM table]}. A table that needs a lost file gives up that file's rows, and the versions that need it. Models that were
 * trained on such files let go of them too, or they would fail every backup. Without a name, it also takes in dropped tables and each {@link LostVersion}.
 *
 * @param table its name, perhaps after its schema's; empty for all tables
 */
record WriteOff(Catalog catalog, Store store, Fan fan, Access access, List<String> table) implements Command {
    @Override
    public List<ColumnMetadata> columns() {
        return List.of(new ColumnMetadata("name", VARCHAR), new ColumnMetadata("rows_given_up", BIGINT));
    }

    @Override
    public Command.Weight weight() {
        return Command.Weight.SCANNING;
    }

    @Override
    public List<List<Object>> run(Command.Context context) {
        access.permissions(context.scope()).requireAdministrator("write off lost files");
        try (PinnedSnapshot pin = store.pin()) {
            Snapshot snapshot = pin.snapshot();
            Map<SchemaTableName, Relation.Table> tables = chosenIn(snapshot, context);
            Set<FileRef> lost =
                    LostFiles.in(snapshot, store, fan).lost().stream().collect(Collectors.toSet());
            if (lost.isEmpty()) {
                return List.of();
            }
            var committer = new TableCommitter(catalog, store, new ManifestTree(store, 0));
            List<List<Object>> rows = new ArrayList<>();
            tables.forEach((name, seen) -> {
                if (needsAny(Belongings.of(snapshot, name, seen).roots(), lost)) {
                    rows.add(List.of(name.toString(), committer.writeOff(name, seen, lost)));
                }
            });
            if (table.isEmpty()) {
                for (DroppedTable dropped : DroppedTable.tablesIn(snapshot)) {
                    if (needsAny(Belongings.of(snapshot, dropped).roots(), lost)) {
                        rows.add(List.of(dropped.name() + " (dropped)", committer.writeOff(dropped, lost)));
                    }
                }
                for (LostVersion old : LostVersion.all(snapshot, store, fan, _ -> false)) {
                    committer.apply(old::writeOff);
                    rows.add(List.of(
                            "%s (version %d)"
                                    .formatted(old.model().name(), old.version().number()),
                            0L));
                }
            }
            for (Model model : Models.all(snapshot)) {
                snapshot.scan(Versions.recipePrefix(model)).stream()
                        .filter(recipe -> table.isEmpty()
                                || tables.values().stream()
                                        .anyMatch(read -> recipe.json().contains(read.id())))
                        .forEach(recipe -> committer.apply(change -> release(change, recipe.key(), lost)));
            }
            return rows;
        }
    }

    private Map<SchemaTableName, Relation.Table> chosenIn(Snapshot snapshot, Command.Context context) {
        if (table.isEmpty()) {
            return Tables.all(snapshot);
        }
        if (!"weft".equals(context.catalog())) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Only tables of the catalog weft can be written off; USE weft.main first");
        }
        var name = new SchemaTableName(table.size() > 1 ? table.getFirst() : context.schema(), table.getLast());
        return Map.of(name, Tables.table(snapshot, name).orElseThrow(() -> new TableNotFoundException(name)));
    }

    /** The recipe still describes all that its job read, so computing a version again fails, and never goes on without those rows. */
    private void release(Transaction.Builder change, String key, Set<FileRef> lost) {
        change.snapshot().get(key, TrainingRecipe.class).ifPresent(recipe -> {
            List<String> whole = recipe.source().files().stream()
                    .filter(root -> !needsAny(Stream.of(root), lost))
                    .toList();
            if (!whole.equals(recipe.source().files())) {
                var released = new TrainingRecipe(
                        recipe.after(),
                        recipe.model(),
                        recipe.source().keepingOnly(whole),
                        recipe.lastIteration(),
                        recipe.drawn());
                change.requireUnchanged(key).put(key, released, released.files());
            }
        });
    }

    private boolean needsAny(Stream<String> roots, Set<FileRef> lost) {
        return NeededFiles.of(roots, store, fan).stream().anyMatch(lost::contains);
    }
}
