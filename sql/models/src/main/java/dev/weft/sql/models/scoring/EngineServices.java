package dev.weft.sql.models.scoring;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.sql.models.input.SourceStatements;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.TrainingRecipe;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.Type;
import java.util.List;

/** What the scoring functions need from the engine, which starts after they are made. */
final class EngineServices {
    private static final int SOURCES_KEPT = 32;

    private final Cache<FrozenQuery, List<ColumnMetadata>> columns =
            CacheBuilder.newBuilder().maximumSize(SOURCES_KEPT).build();
    private volatile InternalQueries queries;
    private volatile RowExpressions expressions;

    void connect(InternalQueries queries) {
        this.queries = queries;
    }

    void connect(RowExpressions expressions) {
        this.expressions = expressions;
    }

    /** Resolves the name of a type. This works only on a gateway. */
    Type type(String name) {
        return queries.type(name);
    }

    /** The columns that a model's query had for one job, whatever has become of its tables. This works only on a gateway. */
    List<ColumnMetadata> columnsOf(TrainingRecipe recipe) {
        FrozenQuery source = recipe.source().running(recipe.model().definition().source());
        List<ColumnMetadata> known = columns.getIfPresent(source);
        if (known == null) {
            known = queries.describe(SourceStatements.of(source, source.query().sql()))
                    .columns();
            columns.put(source, known);
        }
        return known;
    }

    RowExpressions expressions() {
        return expressions;
    }
}
