package dev.weft.sql.io.lost;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.catalog.Belongings;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableLoss;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.backup.Fan;
import dev.weft.store.backup.FileSet;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.Versions;
import io.trino.spi.connector.ColumnMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The rows of {@code system.lost_files}: each lost file, once for each thing that needs it. */
record LostFilesTable(Snapshot snapshot, Store store, Fan fan) {
    static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("file", VARCHAR),
            new ColumnMetadata("bytes", BIGINT),
            new ColumnMetadata("needed_by", VARCHAR),
            new ColumnMetadata("name", VARCHAR),
            new ColumnMetadata("row_count", BIGINT));

    private record Needer(String kind, String name) {}

    List<List<Object>> rows() {
        FileSet lost = LostFiles.in(snapshot, store, fan).lost();
        List<List<Object>> rows = new ArrayList<>();
        if (lost.size() > 0) {
            recordsByNeeder().forEach((needer, records) -> {
                Map<FileRef, Long> counts = rowCounts(records.getFirst(), lost);
                NeededFiles.of(records, store, fan).stream()
                        .filter(lost::contains)
                        .forEach(file -> rows.add(Arrays.asList(
                                file.toString(), file.size(), needer.kind(), needer.name(), counts.get(file))));
            });
        }
        return rows;
    }

    private Map<Needer, List<Entry>> recordsByNeeder() {
        Map<String, Needer> byKey = new HashMap<>();
        Tables.all(snapshot).forEach((name, table) -> {
            Belongings records = Belongings.of(snapshot, name, table);
            byKey.put(records.own().key(), new Needer("table", name.toString()));
            records.parts().forEach(part -> byKey.put(part.key(), new Needer("table history", name.toString())));
        });
        for (DroppedTable dropped : DroppedTable.tablesIn(snapshot)) {
            var needer = new Needer("dropped table", dropped.name().toString());
            Belongings.of(snapshot, dropped).all().forEach(record -> byKey.put(record.key(), needer));
        }
        for (Model model : Models.all(snapshot)) {
            Belongings.of(snapshot, model)
                    .all()
                    .forEach(record -> byKey.put(record.key(), new Needer("model", model.name())));
            snapshot.scan(Versions.recipePrefix(model))
                    .forEach(recipe -> byKey.put(recipe.key(), new Needer("model source", model.name())));
        }
        return LostFiles.needers(snapshot).stream()
                .collect(Collectors.groupingBy(
                        record -> byKey.getOrDefault(record.key(), new Needer("other", record.key()))));
    }

    private Map<FileRef, Long> rowCounts(Entry record, FileSet lost) {
        return Tables.isRelationKey(record.key()) && record.as(Relation.class) instanceof Relation.Table table
                ? new TableLoss(new ManifestTree(store, 0), store, snapshot, table, lost::contains).rowCounts()
                : Map.of();
    }
}
