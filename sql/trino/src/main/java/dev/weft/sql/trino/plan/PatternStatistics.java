package dev.weft.sql.trino.plan;

import com.google.inject.Inject;
import dev.weft.sql.trino.admission.QueryOrigin;
import io.trino.cost.ComposableStatsCalculator;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.cost.StatsCalculator;
import io.trino.metadata.GlobalFunctionCatalog;
import io.trino.sql.ir.Call;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.type.LikeFunctions;

/**
 * Guesses how many rows a client's {@code LIKE} keeps. Trino makes no guess, and then joins all the statement's tables in the order in which they are
 * written. The system's own estimates size its jobs, where no figure is better than a low one.
 */
public record PatternStatistics(ComposableStatsCalculator trinos) implements StatsCalculator {
    /** People search for what is rare, so this errs on the side of too many. */
    private static final double MATCHING = 0.2;

    @Inject
    public PatternStatistics {}

    @Override
    public PlanNodeStatsEstimate calculateStats(PlanNode node, StatsCalculator.Context context) {
        return node instanceof FilterNode filter
                        && filter.getPredicate() instanceof Call call
                        && call.function()
                                .name()
                                .equals(GlobalFunctionCatalog.builtinFunctionName(LikeFunctions.LIKE_FUNCTION_NAME))
                        && !QueryOrigin.isSystem(context.session())
                ? context.statsProvider().getStats(filter.getSource()).mapOutputRowCount(rows -> rows * MATCHING)
                : trinos.calculateStats(node, context);
    }
}
