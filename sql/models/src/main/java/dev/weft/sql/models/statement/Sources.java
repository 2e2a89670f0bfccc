package dev.weft.sql.models.statement;

import com.google.common.collect.Maps;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.SourceStatements;
import dev.weft.sql.models.scoring.EngineServices;
import dev.weft.sql.spi.syntax.Excerpt;
import dev.weft.store.Store;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.input.Feeds;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.ValidationOptions;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Versions;
import io.trino.spi.Location;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the statements that define a model need to know of its query. */
record Sources(Store store, Feeds feeds, EngineServices engine) {
    Sources(Store store, Feeds feeds) {
        this(store, feeds, new EngineServices(store));
    }

    /**
     * The inputs of a recipe that is to define a model's next version. A column is optional in them unless the clients of both the
     * latest and the published version have to pass it. If that leaves none, no such client could get a useful answer, and all are needed.
     */
    Model.Inputs inputsAfter(Snapshot snapshot, Model model, TrainingRecipe next) {
        Model.Inputs inputs = next.model().inputs();
        List<TrainingRecipe> inUse = Stream.concat(
                        Versions.latest(snapshot, model).stream(), Versions.published(snapshot, model).stream())
                .map(version -> Versions.recipeOf(snapshot, model, version))
                .filter(recipe -> !recipe.model().inputs().equals(inputs))
                .toList();
        if (inUse.isEmpty()) {
            return inputs;
        }
        Map<String, String> read = columnsReadBy(next);
        Map<String, String> optional = new HashMap<>(inputs.optionalColumns());
        for (TrainingRecipe recipe : inUse) {
            Map<String, String> passed = columnsReadBy(recipe);
            recipe.model().inputs().optionalColumns().keySet().forEach(passed::remove);
            optional.putAll(Maps.filterKeys(read, name -> !passed.containsKey(name)));
        }
        return inputs.withOptionalColumns(optional.size() < read.size() ? optional : Map.of());
    }

    /** A new model's inputs, with the share of NULL labels that a job on the same rows would find. */
    Model.Inputs countingAllRows(
            Model.Inputs fitted, Encoding encoding, ModelDefinition definition, FrozenQuery source) {
        return definition
                        .options()
                        .validation()
                        .flatMap(ValidationOptions::condition)
                        .isEmpty()
                ? fitted
                : fitted.beside(feeds.census(source.running(definition.heldOutSource()), encoding));
    }

    /** The names of a source's columns, in any case. */
    Set<String> columnNames(FrozenQuery source) {
        return engine
                .queries()
                .describe(SourceStatements.of(source, source.query().sql()))
                .columns()
                .stream()
                .map(ColumnMetadata::getName)
                .collect(Collectors.toCollection(() -> new TreeSet<>(ColumnSpelling.ORDER)));
    }

    /** About how many different values some columns have together, for each row of a source. It takes a scan. */
    double distinctShare(FrozenQuery source, List<String> columns) {
        String sql = "SELECT 1e0 * approx_distinct(ROW(%s), 0.005) / count(*) FROM (\n%s\n)"
                .formatted(SourceStatements.quoted(columns), source.query().sql());
        return (Double) engine.queries()
                .rows(SourceStatements.of(source, sql))
                .getFirst()
                .getFirst();
    }

    /** The SQL type of each column that scoring takes from its input. */
    private Map<String, String> columnsReadBy(TrainingRecipe recipe) {
        Encoding encoding = recipe.model().encoding(store);
        ModelDefinition definition = recipe.model().definition();
        List<String> features =
                encoding.features().stream().map(Feature::column).toList();
        Map<String, String> read = new TreeMap<>(ColumnSpelling.ORDER);
        if (definition.transform().isEmpty()) {
            Map<String, String> types = FittedTypes.of(encoding);
            features.forEach(name -> read.put(name, types.getOrDefault(name, "unknown")));
        } else {
            List<ColumnMetadata> all = engine.columnsOf(recipe);
            engine.expressions()
                    .compile(
                            definition.transform().get(),
                            features,
                            all,
                            SourceStatements.settings(definition.source(), Instant.now()))
                    .columnsRead()
                    .forEach(position -> read.put(
                            all.get(position).getName(),
                            all.get(position).getType().getDisplayName()));
        }
        return read;
    }

    /** The query is checked by itself first, so that a mistake in it is not blamed on the options that wrap it. */
    FrozenQuery freeze(ModelDefinition definition, Snapshot snapshot, Optional<Excerpt> written) {
        FrozenQuery plain = freeze(definition.source(), snapshot, written);
        if (definition.trainingSource().equals(definition.source())) {
            return plain;
        }
        within(
                "the condition of option 'holdout'",
                () -> feeds.freeze(definition.transforming(Optional.empty()).heldOutSource(), snapshot));
        return within("TRANSFORM", () -> {
            FrozenQuery transformed = feeds.freeze(definition.trainingSource(), snapshot);
            definition.transform().ifPresent(selectList -> requireRowByRow(selectList, definition, snapshot));
            return transformed;
        });
    }

    /**
     * Refuses a TRANSFORM with aggregates, windows or subqueries. A query may have those in its select list, but
     * scoring could not repeat them.
     */
    private void requireRowByRow(String selectList, ModelDefinition definition, Snapshot snapshot) {
        Function<SourceQuery, List<ColumnMetadata>> columnsOf = query -> engine.queries()
                .describe(SourceStatements.of(query, Instant.now()).at(snapshot))
                .columns();
        List<String> derived = columnsOf.apply(definition.trainingSource()).stream()
                .map(ColumnMetadata::getName)
                .toList();
        engine.expressions()
                .compile(
                        selectList,
                        derived,
                        columnsOf.apply(definition.source()),
                        SourceStatements.settings(definition.source(), Instant.now()));
    }

    private static <T> T within(String part, Supplier<T> check) {
        try {
            return check.get();
        } catch (TrinoException e) {
            throw new TrinoException(
                    e::getErrorCode, Optional.empty(), "In %s: %s".formatted(part, e.getRawMessage()), e);
        }
    }

    /**
     * Freezes the model's query. A mistake is reported at its place in the whole statement, rather than in the query.
     */
    private FrozenQuery freeze(SourceQuery query, Snapshot snapshot, Optional<Excerpt> written) {
        try {
            return feeds.freeze(query, snapshot);
        } catch (TrinoException e) {
            Optional<Location> location =
                    e.getLocation().flatMap(at -> written.map(text -> text.locate(at.lineNumber(), at.columnNumber())));
            throw new TrinoException(e::getErrorCode, location, e.getRawMessage(), e);
        }
    }
}
