package dev.weft.sql.trino.admission;

import static io.trino.spi.StandardErrorCode.QUERY_QUEUE_FULL;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.spi.statement.FairQueue;
import dev.weft.sql.trino.nodes.SmallStatements;
import io.trino.Session;
import io.trino.cost.CachingCostProvider;
import io.trino.cost.CachingStatsProvider;
import io.trino.cost.CostCalculator;
import io.trino.cost.StatsCalculator;
import io.trino.cost.TaskCountEstimator;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryState;
import io.trino.spi.TrinoException;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The last step of planning: a client's costly statement waits here for its turn. Trino's resource groups choose a queue
 * before there is a plan, when a lookup and a cross join still look alike.
 */
public final class Admission implements PlanOptimizer {
    public static final int WAIT_MINUTES_MAX = 30;

    /** Each waiting statement holds a thread, and Trino runs a thousand statements at most. */
    private static final int WAITING_MAX = 300;

    private static final int WAITING_EACH_MAX = 50;

    private final FairQueue scans = new FairQueue(8, WAITING_MAX, WAITING_EACH_MAX);
    private final FairQueue large = new FairQueue(2, WAITING_MAX, WAITING_EACH_MAX);
    private final Provider<DispatchManager> dispatcher;
    private final StatsCalculator statistics;
    private final CostCalculator costs;
    private final TaskCountEstimator nodes;
    private final SmallStatements small;

    @Inject
    Admission(
            Provider<DispatchManager> dispatcher,
            StatsCalculator statistics,
            CostCalculator costs,
            TaskCountEstimator nodes,
            SmallStatements small) {
        this.small = small;
        this.dispatcher = dispatcher;
        this.statistics = statistics;
        this.costs = costs;
        this.nodes = nodes;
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
            small.consider(query.get(), session, plan);
            switch (weigh(plan, context)) {
                case LIGHT -> {}
                case SCAN -> awaitTurn(scans, "scans", query.get());
                case LARGE -> awaitTurn(large, "large joins, aggregations and sorts", query.get());
            }
        }
        return plan;
    }

    private QueryCost weigh(PlanNode plan, Context context) {
        Session session = context.session();
        return QueryCost.of(
                plan,
                context.tableStatsProvider(),
                new CachingCostProvider(
                        costs, new CachingStatsProvider(statistics, session, context.tableStatsProvider()), session),
                nodes.estimateHashedTaskCount(session));
    }

    private static void awaitTurn(FairQueue queue, String what, DispatchQuery query) {
        FairQueue.Ticket ticket = queue.join(query.getSession().getUser())
                .orElseThrow(() -> refusal("Too many %s are waiting".formatted(what)));
        query.addStateChangeListener(state -> {
            if (state.isDone()) {
                queue.leave(ticket);
            }
        });
        try {
            ticket.turn().get(WAIT_MINUTES_MAX, TimeUnit.MINUTES);
        } catch (TimeoutException | ExecutionException e) {
            throw refusal("Waited %d minutes behind other %s".formatted(WAIT_MINUTES_MAX, what));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The statement ended while it was waiting");
        }
    }

    private static TrinoException refusal(String reason) {
        return new TrinoException(QUERY_QUEUE_FULL, reason + "; nothing was changed, and the statement can be retried");
    }
}
