package dev.weft.sql.models.scoring;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import dev.weft.sql.models.input.AttachedSource;
import dev.weft.sql.models.input.SourceStatements;
import dev.weft.sql.spi.query.ClientSetting;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.store.Store;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.TrainingRecipe;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.Type;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** What scoring and the statements about models need from the engine, which starts after they are made. */
public final class EngineServices {
    private static final int SOURCES_KEPT = 32;

    private final Cache<FrozenQuery, List<ColumnMetadata>> columns =
            CacheBuilder.newBuilder().maximumSize(SOURCES_KEPT).build();
    private final Cache<FrozenQuery, Map<String, Set<ClientSetting>>> settings =
            CacheBuilder.newBuilder().maximumSize(SOURCES_KEPT).build();
    private final Store store;
    private volatile InternalQueries queries;
    private volatile RowExpressions expressions;

    public EngineServices(Store store) {
        this.store = store;
    }

    public void connect(InternalQueries queries) {
        this.queries = queries;
    }

    public void connect(RowExpressions expressions) {
        this.expressions = expressions;
    }

    /** Resolves the name of a type. This works only on a gateway. */
    Type type(String name) {
        return queries.type(name);
    }

    /** The columns that a model's query had for one job, whatever has become of its tables. This works only on a gateway. */
    public List<ColumnMetadata> columnsOf(TrainingRecipe recipe) {
        FrozenQuery source = sourceOf(recipe);
        List<ColumnMetadata> known = columns.getIfPresent(source);
        if (known == null) {
            known = recorded(source, column -> new ColumnMetadata(column.name(), type(column.type())))
                    .orElseGet(() -> queries.describe(
                                    SourceStatements.of(source, source.query().sql()))
                            .columns());
            columns.put(source, known);
        }
        return known;
    }

    /** Some columns of a recipe's TRANSFORM, if it has one, as they are computed from {@linkplain #columnsOf those of its query}. */
    public Optional<RowExpressions.Projection> transformOf(TrainingRecipe recipe, List<String> wanted) {
        ModelDefinition definition = recipe.model().definition();
        return definition
                .transform()
                .map(list -> expressions.compile(
                        list,
                        wanted,
                        columnsOf(recipe),
                        SourceStatements.settings(definition.source(), Instant.now())));
    }

    /** Which of its author's settings each of those columns depends on, by its name in any case. */
    Map<String, Set<ClientSetting>> settingsReadBy(TrainingRecipe recipe) {
        FrozenQuery source = sourceOf(recipe);
        Map<String, Set<ClientSetting>> known = settings.getIfPresent(source);
        if (known == null) {
            known = new TreeMap<>(ColumnSpelling.ORDER);
            Streams.forEachPair(
                    columnsOf(recipe).stream().map(ColumnMetadata::getName),
                    recorded(source, AttachedSource.QueryColumn::settings)
                            .orElseGet(() -> queries.settingsRead(
                                    SourceStatements.of(source, source.query().sql())))
                            .stream(),
                    known::put);
            settings.put(source, known);
        }
        return known;
    }

    private <T> Optional<List<T>> recorded(FrozenQuery source, Function<AttachedSource.QueryColumn, T> part) {
        return AttachedSource.of(source, store)
                .map(attached -> attached.columns().stream().map(part).toList());
    }

    private static FrozenQuery sourceOf(TrainingRecipe recipe) {
        return recipe.source().running(recipe.model().definition().source());
    }

    public InternalQueries queries() {
        return queries;
    }

    public RowExpressions expressions() {
        return expressions;
    }
}
