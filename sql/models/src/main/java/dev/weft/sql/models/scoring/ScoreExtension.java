package dev.weft.sql.models.scoring;

import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.store.Store;
import dev.weft.training.scoring.Scorers;
import java.util.List;

/** Adds {@code predict}, {@code evaluate}, {@code thresholds}, {@code feature_importance}, {@code explain_prediction}, {@code drift} and {@code embeddings}. */
public final class ScoreExtension implements Extension {
    private final List<TableFunction<?>> functions;
    private final EngineServices engine;

    public ScoreExtension(Scorers scorers, Store store) {
        engine = new EngineServices(store);
        functions = List.of(
                new EmbeddingsFunction(scorers),
                new PredictFunction(scorers, engine),
                new EvaluateFunction(scorers, engine, /* byThreshold= */ false),
                new EvaluateFunction(scorers, engine, /* byThreshold= */ true),
                new ImportanceFunction(scorers, engine),
                new ExplainFunction(scorers, engine),
                new DriftFunction(scorers, engine));
    }

    @Override
    public List<TableFunction<?>> tableFunctions() {
        return functions;
    }

    @Override
    public void gatewayStarted(InternalQueries queries) {
        engine.connect(queries);
    }

    @Override
    public void nodeStarted(RowExpressions expressions) {
        engine.connect(expressions);
    }
}
