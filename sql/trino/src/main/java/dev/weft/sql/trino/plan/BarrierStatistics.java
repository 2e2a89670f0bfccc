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
        // Let a cancelled query stop here. The search for an order of joins can take minutes, and asks for estimates
        // all the time.
        TurnThread.checkpoint();
        return node instanceof BarrierNode barrier
                ? context.statsProvider().getStats(barrier.source())
                : trinos.calculateStats(node, context);
    }
}
