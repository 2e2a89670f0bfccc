package dev.weft.sql.models.scoring;

import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.RowExpressions;
import io.trino.spi.type.Type;

/** What the scoring functions need from the engine, which starts after they are made. */
final class EngineServices {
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

    RowExpressions expressions() {
        return expressions;
    }
}
