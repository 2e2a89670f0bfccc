package dev.weft.sql.trino.plan;

import com.google.inject.Inject;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.cost.StatsCalculator;
import io.trino.sql.planner.plan.PlanNode;

/** Lets the optimizer's estimates pass through a {@link BarrierNode} or a {@link SharedUse}, so that joins with a view are still ordered well. */
public record BarrierStatistics(PatternStatistics others) implements StatsCalculator {
    @Inject
    public BarrierStatistics {}

    @Override
    public PlanNodeStatsEstimate calculateStats(PlanNode node, StatsCalculator.Context context) {
        if (SharedUse.at(node).isPresent()) {
            return SharedUse.at(node).orElseThrow().estimate(context.statsProvider());
        }
        return node instanceof BarrierNode barrier
                ? context.statsProvider().getStats(barrier.source())
                : others.calculateStats(node, context);
    }
}
