package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.trino.nodes.SmallStatements;
import dev.weft.sql.trino.nodes.WorkerWait;
import io.trino.Session;
import io.trino.cost.CachingCostProvider;
import io.trino.cost.CachingStatsProvider;
import io.trino.cost.CostCalculator;
import io.trino.cost.StatsCalculator;
import io.trino.cost.TaskCountEstimator;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryState;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import java.util.Optional;

/** The last step of planning: a client's statement that is costlier than its text suggested waits here in its proper lane. */
public final class WeighPlans implements PlanOptimizer {
    private final Admission admission;
    private final Provider<DispatchManager> dispatcher;
    private final StatsCalculator statistics;
    private final CostCalculator costs;
    private final TaskCountEstimator nodes;
    private final SmallStatements small;
    private final WorkerWait workers;

    @Inject
    WeighPlans(
            Admission admission,
            Provider<DispatchManager> dispatcher,
            StatsCalculator statistics,
            CostCalculator costs,
            TaskCountEstimator nodes,
            SmallStatements small,
            WorkerWait workers) {
        this.admission = admission;
        this.dispatcher = dispatcher;
        this.statistics = statistics;
        this.costs = costs;
        this.nodes = nodes;
        this.small = small;
        this.workers = workers;
    }

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        Session session = context.session();
        // EXPLAIN and SHOW STATS make a plan that is never run, and do so before this state.
        Optional<DispatchQuery> query = dispatcher
                .get()
                .getQueryTracker()
                .tryGetQuery(session.getQueryId())
                .filter(found -> found.getState() == QueryState.PLANNING);
        if (query.isPresent() && !QueryOrigin.isSystem(session)) {
            UnusedPinRelease.narrow(plan);
            var estimates = new CachingStatsProvider(statistics, session, context.tableStatsProvider());
            boolean isSmall = small.consider(query.get(), session, plan);
            if (!isSmall) {
                workers.await(session);
            }
            Lane lane = QueryCost.of(
                    plan,
                    isSmall,
                    context.tableStatsProvider(),
                    new CachingCostProvider(costs, estimates, session),
                    nodes.estimateHashedTaskCount(session));
            if (!isSmall && !lane.isCostlierThan(Lane.LIGHT)) {
                small.considerNarrow(query.get(), session, plan, estimates);
            }
            admission.awaitLane(session.getQueryId(), lane);
            if (lane.isCostlierThan(Lane.LIGHT)) {
                small.noteCostly(query.get());
            }
        }
        return plan;
    }
}
