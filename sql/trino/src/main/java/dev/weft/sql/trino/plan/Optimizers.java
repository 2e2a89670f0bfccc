package dev.weft.sql.trino.plan;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.trino.admission.Bypass;
import dev.weft.sql.trino.admission.WeighPlans;
import dev.weft.sql.trino.assignment.CheckAssignments;
import dev.weft.sql.trino.mend.RangeFrames;
import dev.weft.sql.trino.mend.SubqueryComparisons;
import dev.weft.sql.trino.nodes.DealRows;
import dev.weft.sql.trino.nodes.WorkerWait;
import dev.weft.sql.trino.view.DropRowCopies;
import io.trino.cost.StatsCalculator;
import io.trino.cost.TaskCountEstimator;
import io.trino.metadata.Metadata;
import io.trino.sql.PlannerContext;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.planner.PlanOptimizers;
import io.trino.sql.planner.PlanOptimizersFactory;
import io.trino.sql.planner.iterative.IterativeOptimizer;
import io.trino.sql.planner.optimizations.AdaptivePlanOptimizer;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Trino's optimizers, with ours among them. */
public final class Optimizers implements PlanOptimizersFactory {
    private final PlanOptimizers trinos;
    private final List<PlanOptimizer> all;

    private record WhenRepeatable(PlanOptimizer optimizer) implements PlanOptimizer {
        @Override
        public PlanNode optimize(PlanNode plan, Context context) {
            return context.session().getSystemProperty(InternalQuery.REPEATABLE, Boolean.class)
                    ? optimizer.optimize(plan, context)
                    : plan;
        }
    }

    @Inject
    Optimizers(
            PlanOptimizers trinos,
            Metadata metadata,
            WorkerWait workerWait,
            WeighPlans weighPlans,
            ViewBarriers barriers,
            OneResult oneResult,
            StageSources stageSources,
            StatsCalculator statistics,
            TaskCountEstimator nodes,
            Provider<Bypass> bypass,
            EncodeResult encodeResult,
            PageFunctionCompiler compiler,
            PlannerContext planner) {
        this.trinos = trinos;
        List<PlanOptimizer> optimizers = new ArrayList<>(trinos.getPlanOptimizers());
        var dealRows = new DealRows(statistics, nodes);
        var twins = new Twins(metadata);
        var stopEarly = new StopEarly(metadata, compiler);
        optimizers.addAll(
                indexOf("OptimizeWritesAndScanPartitioning", optimizers) + 1,
                List.of(new AnswerFromManifests(planner, stopEarly), stopEarly));
        optimizers.add(
                indexOf("DetermineJoinDistributions", optimizers) + 1,
                new TellConditions(metadata, statistics, compiler));
        optimizers.add(indexOf("RemoveEmptyWrites", optimizers), dealRows::countNodes);
        optimizers.add(indexOf("PushTableWriteThroughUnion", optimizers) + 1, dealRows);
        optimizers.add(indexOf("ReorderJoins", optimizers), new WhenRepeatable(new SeparateTwins(twins)));
        optimizers.add(indexOf("ReorderJoins", optimizers), new SearchNearest(metadata, planner, statistics));
        optimizers.add(indexOf("SimplifyAfterPredicatePushdown", optimizers) + 1, new SpareRowFunctions());
        optimizers.add(indexOf("OptimizeDistinctAggregations", optimizers), stageSources);
        optimizers.addAll(
                indexOf("PostSubqueryPredicateCleanup", optimizers) + 1,
                List.of(new NarrowSharedResults(), new SpareRowFunctions()));
        optimizers.add(indexOf("Phase2", optimizers) + 1, new SubqueryComparisons(planner));
        optimizers.addAll(
                indexOf("ImplementSetOperationsAsUnion", optimizers) + 1,
                List.of(new WhenRepeatable(new OrderTwins(twins)), new UnsealSources()));
        optimizers.add(indexOf("InitialPlanCleanup", optimizers) + 1, new WhenRepeatable(new BreakTies()));
        all = List.of(
                new DropRowCopies(),
                new BatchScalarCalls(),
                (plan, context) -> {
                    bypass.get().drafted(context.session(), plan);
                    return plan;
                },
                workerWait,
                oneResult,
                new WhenRepeatable(new NumberLaterSymbolsApart()),
                new CheckAssignments(planner),
                new WhenRepeatable(new RefuseNondeterminism()),
                new WhenRepeatable(new MakeAggregatesExact(metadata)),
                new WhenRepeatable(new OrderAggregateResults(twins)),
                new CheckClientSettings(),
                new RangeFrames(metadata),
                new SplitTableFunctions(),
                new PassStubs(),
                barriers.around(optimizers),
                new SortWrites(metadata),
                weighPlans,
                encodeResult);
    }

    /** The steps that can refuse a statement, or that resolve what its analysis has not. */
    public List<PlanOptimizer> ofDrafts() {
        return List.of(new BatchScalarCalls(), new CheckClientSettings());
    }

    private static int indexOf(String name, List<PlanOptimizer> optimizers) {
        return IntStream.range(0, optimizers.size())
                .filter(index -> optimizers.get(index) instanceof IterativeOptimizer rules
                        && rules.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("Trino has no optimizer named " + name));
    }

    @Override
    public List<PlanOptimizer> getPlanOptimizers() {
        return all;
    }

    @Override
    public List<AdaptivePlanOptimizer> getAdaptivePlanOptimizers() {
        return trinos.getAdaptivePlanOptimizers();
    }
}
