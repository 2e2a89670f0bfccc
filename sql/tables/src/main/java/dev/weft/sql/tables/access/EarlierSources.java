package dev.weft.sql.tables.access;

import com.google.common.collect.ImmutableSet;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.model.Model;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceId;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ConnectorViewDefinition;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Gathers the {@link Reading}s of one model from what formats before 4 recorded. */
final class EarlierSources {
    private static final long FIRST_VERSION = 1;
    private static final Set<String> GENERATED_CATALOGS = Set.of("tpch", "tpcds");

    /** Views that name each other can have more paths through them than a record holds. */
    private static final int VIEWS_ON_PATHS_MAX = 2000;

    /**
     * All that one query read, in format 3.
     *
     * @param tables their ids
     * @param catalogs digests of their names
     */
    record Query(Set<String> tables, Set<View> views, Set<String> catalogs) {
        Query {
            tables = ImmutableSet.copyOf(tables);
            views = ImmutableSet.copyOf(views);
            catalogs = ImmutableSet.copyOf(Objects.requireNonNullElse(catalogs, Set.of()));
        }
    }

    /** Both are digests. */
    record View(String name, String definition) {
        View {
            Objects.requireNonNull(name);
        }
    }

    private final Snapshot snapshot;
    private final Model model;
    private final long fittedAt;
    private final Map<String, Relation> relations = new LinkedHashMap<>();
    private final Set<Reading> readings = new LinkedHashSet<>();
    private int viewsOnPaths;

    /** @param fittedAt the {@link ContentAge} of the model's inputs */
    EarlierSources(Snapshot snapshot, Model model, long fittedAt) {
        this.snapshot = snapshot;
        this.model = model;
        this.fittedAt = fittedAt;
        snapshot.scan(Tables.RELATIONS).forEach(entry -> relations.put(entry.key(), entry.as(Relation.class)));
    }

    /** It follows from the record alone, so a cluster and its earlier backups agree on it. */
    static SourceId idOf(String key, Relation relation) {
        return switch (relation) {
            case Relation.Table table -> new SourceId(table.id(), String.valueOf(table.definedAt()));
            case Relation.View view -> {
                ConnectorViewDefinition text = view.decoded();
                yield new SourceId(
                        Readings.digest(key),
                        Readings.digest(
                                Json.write(List.of(text.getOriginalSql(), text.getCatalog(), text.getSchema()))));
            }
        };
    }

    Set<Reading> readings() {
        return readings;
    }

    /** Adds what the model's query names now. What is newer than the model's inputs has taken the place of something unknown. */
    void addPresent(Function<SourceQuery, QueryNames> parser) {
        new Walk(parser, relations, this::isOlderThanInputs)
                .add(model.definition().trainingSource(), Set.of());
    }

    /** Adds what a job read. */
    void add(FrozenQuery job, Function<SourceQuery, QueryNames> parser) {
        Map<String, Relation> then = new LinkedHashMap<>();
        Json.read(job.snapshot(), FrozenTables.class).records().forEach((key, json) -> {
            if (Tables.isRelationKey(key)) {
                then.put(key, Json.read(json, Relation.class));
            }
        });
        new Walk(parser, then, _ -> true).add(job.query(), Set.of());
    }

    /** Such a record does not say which view was around what, so any of them may have been. */
    void add(Query query) {
        Set<Reading.View> views = new LinkedHashSet<>();
        query.views().forEach(view -> views.add(viewNow(view)));
        Set<SourceId> sources = new LinkedHashSet<>();
        views.forEach(view -> sources.add(view.id()));
        query.tables().forEach(id -> sources.add(tableNow(id)));
        AttachedCatalog.all(snapshot).stream()
                .filter(catalog -> query.catalogs().contains(Readings.digest(catalog.name())))
                .forEach(catalog -> sources.add(Readings.idOf(catalog)));
        Set<Reading.View> around = (long) sources.size() * views.size() <= VIEWS_ON_PATHS_MAX ? views : Set.of();
        sources.forEach(source -> readings.add(Reading.of(source, around)));
    }

    private SourceId tableNow(String id) {
        return keyOf(key -> relations.get(key) instanceof Relation.Table table
                        && table.id().equals(id))
                .map(key -> idNow(
                        key, relations.get(key) instanceof Relation.Table table && table.definedAt() <= FIRST_VERSION))
                .orElse(new SourceId(id, SourceRights.ANY_EDITION));
    }

    /** A view is known by its name, which outlasts replacing it, or else by its definition, which outlasts renaming it. */
    private Reading.View viewNow(View was) {
        Predicate<String> named = key -> relations.get(key) instanceof Relation.View
                && Readings.digest(key).equals(was.name);
        Predicate<String> unchanged = key -> relations.get(key) instanceof Relation.View view
                && Readings.digest(view.definition()).equals(was.definition);
        return keyOf(named.and(unchanged))
                .or(() -> keyOf(unchanged))
                .or(() -> keyOf(named))
                .map(key -> Readings.through(idNow(key, unchanged.test(key)), key, (Relation.View)
                        Objects.requireNonNull(relations.get(key))))
                .orElse(new Reading.View(
                        new SourceId(was.name, SourceRights.ANY_EDITION), Optional.of(was.name), Optional.empty()));
    }

    private SourceId idNow(String key, boolean unchanged) {
        SourceId id = Readings.idOf(snapshot, key);
        return unchanged || isOlderThanInputs(key) ? id : id.inUnknownEdition();
    }

    private boolean isOlderThanInputs(String key) {
        return ContentAge.of(snapshot, key) <= fittedAt;
    }

    private Optional<String> keyOf(Predicate<String> wanted) {
        return relations.keySet().stream().filter(wanted).findFirst();
    }

    /** Follows the names in a query through the views of one moment. */
    private final class Walk {
        private final Function<SourceQuery, QueryNames> parser;
        private final Map<String, Relation> then;
        private final Predicate<String> wasRead;

        Walk(Function<SourceQuery, QueryNames> parser, Map<String, Relation> then, Predicate<String> wasRead) {
            this.parser = parser;
            this.then = then;
            this.wasRead = wasRead;
        }

        void add(SourceQuery query, Set<Reading.View> around) {
            QueryNames names = parser.apply(query);
            if (!names.sameForAll()) {
                readings.add(Reading.UNIDENTIFIED);
            }
            for (CatalogSchemaTableName name : names.tables()) {
                if (Readings.isStored(name)) {
                    addStored(Tables.key(name.getSchemaTableName()), query, around);
                } else if (!GENERATED_CATALOGS.contains(name.getCatalogName())) {
                    note(
                            AttachedCatalog.find(snapshot, name.getCatalogName())
                                    .map(Readings::idOf)
                                    .orElse(SourceId.NOTHING),
                            around);
                }
            }
        }

        private void addStored(String key, SourceQuery query, Set<Reading.View> around) {
            if (!then.containsKey(key) || !wasRead.test(key)) {
                readings.add(Reading.UNIDENTIFIED);
            }
            switch (then.get(key)) {
                case null -> {}
                case Relation.Table table -> note(tableNow(table.id()), around);
                case Relation.View view -> {
                    SourceId id = viewNow(new View(Readings.digest(key), Readings.digest(view.definition())))
                            .id();
                    Set<Reading.View> inside = new LinkedHashSet<>(around);
                    note(id, around);
                    if (inside.add(Readings.through(id, key, view)) && viewsOnPaths < VIEWS_ON_PATHS_MAX) {
                        ConnectorViewDefinition text = view.decoded();
                        add(
                                new SourceQuery(
                                        text.getOriginalSql(),
                                        text.getCatalog().orElse(query.catalog()),
                                        text.getSchema().orElse(query.schema()),
                                        query.user()),
                                inside);
                    } else {
                        readings.add(Reading.UNIDENTIFIED);
                    }
                }
            }
        }

        private void note(SourceId source, Set<Reading.View> around) {
            viewsOnPaths += readings.add(Reading.of(source, around)) ? around.size() : 0;
        }
    }
}
