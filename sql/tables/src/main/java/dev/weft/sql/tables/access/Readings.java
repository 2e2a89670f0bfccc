package dev.weft.sql.tables.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.Reading;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes the {@link Reading} of a query, and finds what has become of its tables and views. */
public final class Readings {
    private static final int DIGEST_CHARS = 32;

    private final ListMultimap<String, String> tablesById = ArrayListMultimap.create();
    private final ListMultimap<String, String> viewsByName = ArrayListMultimap.create();
    private final ListMultimap<String, String> viewsByDefinition = ArrayListMultimap.create();
    private final ListMultimap<String, String> catalogsByName = ArrayListMultimap.create();

    Readings(Snapshot snapshot) {
        AttachedCatalog.all(snapshot)
                .forEach(catalog -> catalogsByName.put(digest(catalog.name()), AttachedCatalog.key(catalog.name())));
        for (String schema : Tables.schemas(snapshot)) {
            Tables.relations(snapshot, schema).forEach((name, relation) -> {
                String key = Tables.key(name);
                switch (relation) {
                    case Relation.Table table -> tablesById.put(table.id(), key);
                    case Relation.View view -> {
                        viewsByName.put(digest(key), key);
                        viewsByDefinition.put(digest(view.definition()), key);
                    }
                }
            });
        }
    }

    public static Reading of(FrozenQuery source) {
        return of(Json.read(source.snapshot(), FrozenTables.class));
    }

    static Reading of(FrozenTables frozen) {
        Set<String> tables = new LinkedHashSet<>();
        Set<Reading.View> views = new LinkedHashSet<>();
        frozen.records().forEach((key, json) -> {
            if (Tables.isRelationKey(key)) {
                switch (Json.read(json, Relation.class)) {
                    case Relation.Table table -> tables.add(table.id());
                    case Relation.View view -> views.add(new Reading.View(digest(key), digest(view.definition())));
                }
            }
        });
        return new Reading(
                tables,
                views,
                frozen.attached().keySet().stream().map(Readings::digest).collect(Collectors.toSet()));
    }

    /** The keys that a reading's tables, views and attached catalogs have now. Those that were dropped have none. */
    Set<String> keysOf(Reading reading) {
        Set<String> keys = new LinkedHashSet<>();
        reading.tables().forEach(id -> keys.addAll(tablesById.get(id)));
        reading.catalogs().forEach(name -> keys.addAll(catalogsByName.get(name)));
        for (Reading.View view : reading.views()) {
            List<String> unchanged = viewsByDefinition.get(view.definition());
            List<String> named = viewsByName.get(view.name());
            // A view that was renamed may have left its name to another.
            keys.addAll(named.isEmpty() || !unchanged.containsAll(named) ? unchanged : List.of());
            keys.addAll(named);
        }
        return keys;
    }

    private static String digest(String text) {
        return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_CHARS);
    }
}
