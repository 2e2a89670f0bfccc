package dev.weft.sql.trino.plan;

import io.trino.sql.ir.Call;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PatternRecognitionNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.SampleNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import java.util.Set;

/** Refuses whatever may give other rows when it is run again on the same tables. */
record RefuseNondeterminism() implements PlanOptimizer {
    private static final Set<String> REPEATABLE_TABLE_FUNCTIONS =
            Set.of("feed_scan", UnsealSources.SEAL, "sequence", "exclude_columns");

    /**
     * The function behind {@code TRY}, which is allowed. Trino calls it nondeterministic only to keep its optimizer
     * away. The expression inside it is checked like any other.
     */
    private static final String TRY = "$try";

    static boolean isByChance(Call call) {
        return !call.function().deterministic()
                && !call.function().name().functionName().equals(TRY);
    }

    static boolean hasChance(Expression expression) {
        return IrUtils.preOrder(expression).anyMatch(part -> part instanceof Call call && isByChance(call));
    }

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        ExpressionExtractor.extractExpressions(plan).stream()
                .flatMap(IrUtils::preOrder)
                .forEach(expression -> {
                    if (expression instanceof Call call && isByChance(call)) {
                        throw Unrepeatable.because(
                                call.function().name().functionName() + "()",
                                "training must be able to read the same rows again");
                    }
                });
        return PlanRewrite.bottomUp(plan, node -> switch (node) {
            case SampleNode _ ->
                throw Unrepeatable.because(
                        "TABLESAMPLE", "it picks other rows each time, and training takes its own sample anyway");
            case PatternRecognitionNode _ ->
                throw Unrepeatable.because("MATCH_RECOGNIZE", "its matches depend on the order of tied rows");
            case TableFunctionNode function
            when !REPEATABLE_TABLE_FUNCTIONS.contains(function.getName()) ->
                throw Unrepeatable.because(
                        function.getName() + "()",
                        "its rows are no part of the snapshot; copy them into a table first");
            default -> node;
        });
    }
}
