package dev.weft.sql.score;

import dev.weft.sql.extension.Extension;
import dev.weft.sql.extension.function.TableFunction;
import dev.weft.sql.extension.query.Queries;
import dev.weft.trainer.score.Scorers;
import java.util.List;

/** Adds {@code predict} and {@code evaluate}. */
public final class ScoreExtension implements Extension {
    private final List<TableFunction> functions;
    private volatile Queries queries;

    public ScoreExtension(Scorers scorers) {
        functions = List.of(
                new PredictFunction(scorers, name -> queries.type(name)),
                new EvaluateFunction(scorers, name -> queries.type(name)));
    }

    @Override
    public List<TableFunction> tableFunctions() {
        return functions;
    }

    @Override
    public void gatewayStarted(Queries queries) {
        this.queries = queries;
    }
}
