package dev.weft.sql.trino.plan;

import com.google.inject.Inject;
import dev.weft.sql.trino.preempt.TurnThread;
import io.trino.cost.ComposableStatsCalculator;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.cost.StatsCalculator;
import io.trino.sql.planner.plan.PlanNode;

/** Lets the optimizer's estimates pass through a {@link BarrierNode}, so that joins with a view are still ordered well. */
public record BarrierStatistics(ComposableStatsCalculator trinos) implements StatsCalculator {
    @Inject
    public BarrierStatistics {}

    @Override
    public PlanNodeStatsEstimate calculateStats(PlanNode node, StatsCalculator.Context context) {
        // The search for an order of joins is one rule, which can take minutes and asks here all the time.
        TurnThread.checkpoint();
        return node instanceof BarrierNode barrier
                ? context.statsProvider().getStats(barrier.source())
                : trinos.calculateStats(node, context);
    }
}
