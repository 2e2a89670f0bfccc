package dev.weft.sql.models.statement;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.SourceStatements;
import dev.weft.sql.models.scoring.EngineServices;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.syntax.Excerpt;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.store.Store;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Feature;
import dev.weft.training.input.Feeds;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Versions;
import io.trino.spi.Location;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What the statements that define a model need to know of its query. */
record Sources(Store store, Feeds feeds, EngineServices engine) {
    Sources(Store store, Feeds feeds) {
        this(store, feeds, new EngineServices(store));
    }

    /** The columns that scoring by a recipe takes from its input, and that the model's clients need not pass so far. */
    Set<String> newlyNeeded(Snapshot snapshot, Model model, TrainingRecipe next) {
        return Versions.published(snapshot, model)
                .or(() -> Versions.latest(snapshot, model))
                .map(version -> Versions.recipeOf(snapshot, model, version))
                .<Set<String>>map(inUse -> Sets.difference(columnsReadBy(next), columnsReadBy(inUse)))
                .orElse(Set.of());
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

    private Set<String> columnsReadBy(TrainingRecipe recipe) {
        List<String> features = recipe.model().encoding(store).features().stream()
                .map(Feature::column)
                .toList();
        return ImmutableSortedSet.copyOf(
                ColumnSpelling.ORDER,
                engine.transformOf(recipe, features)
                        .map(transform -> Lists.transform(
                                transform.columnsRead(),
                                position ->
                                        engine.columnsOf(recipe).get(position).getName()))
                        .orElse(features));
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
        var tokens = new Tokens(selectList);
        while (tokens.peek().kind() != Tokens.Kind.END) {
            if (tokens.next().text().equalsIgnoreCase(FrozenTables.ROLES_FUNCTION)
                    && tokens.peek().is("(")) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "Scoring could not repeat current_groups(); call it in the query");
            }
        }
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
