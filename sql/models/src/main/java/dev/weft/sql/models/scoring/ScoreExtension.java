package dev.weft.sql.models.scoring;

import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.training.scoring.Scorers;
import java.util.List;

/** Adds {@code predict} and {@code evaluate}. */
public final class ScoreExtension implements Extension {
    private final List<TableFunction> functions;
    private volatile InternalQueries queries;

    public ScoreExtension(Scorers scorers) {
        functions = List.of(
                new EmbeddingsFunction(scorers),
                new PredictFunction(scorers, name -> queries.type(name)),
                new EvaluateFunction(scorers, name -> queries.type(name)));
    }

    @Override
    public List<TableFunction> tableFunctions() {
        return functions;
    }

    @Override
    public void gatewayStarted(InternalQueries queries) {
        this.queries = queries;
    }
}
