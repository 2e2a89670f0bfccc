package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reuse.CancelledStages;
import dev.weft.sql.trino.reuse.SharedResultHandle;
import io.trino.execution.scheduler.PipelinedStageExecution;
import io.trino.matching.Captures;
import io.trino.sql.planner.SubPlan;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.iterative.Rule;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.optimizations.QueryCardinalityUtil;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanVisitor;
import io.trino.sql.planner.plan.ProjectNode;
import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Teaches Trino what it must know of a shared result, which to it is just a table function. */
public final class SharingMends {
    private SharingMends() {}

    @Fault.SameAs("NamedQueryMends.markUses")
    @Mend("execution/scheduler/PipelinedStageExecution.cancel")
    public static void noteCancelled(MethodHandle original, PipelinedStageExecution stage) throws Throwable {
        CancelledStages.note(stage.getStageId(), stage.getAttemptId());
        original.invoke(stage);
    }

    @Fault.SameAs("NamedQueryMends.markUses")
    @Mend("sql/planner/optimizations/QueryCardinalityUtil$CardinalityExtractorPlanVisitor.visitPlan")
    public static Object countSharedRows(MethodHandle original, Object visitor, PlanNode node, Void context)
            throws Throwable {
        return SharedResultHandle.isUsedBy(node)
                ? node.getSources().getFirst().accept((PlanVisitor<?, ?>) visitor, null)
                : original.invoke(visitor, node, null);
    }

    /** Trino computes with an outer column above an aggregate or a row of values, but does not see those beneath a shared result. */
    @Fault.SameAs("NamedQueryMends.markUses")
    @Mend("sql/planner/iterative/rule/TransformCorrelatedSingleRowSubqueryToProject.apply")
    public static Rule.Result computeAboveSharedRows(
            MethodHandle original, Object rule, CorrelatedJoinNode join, Captures captures, Rule.Context context)
            throws Throwable {
        Deque<ProjectNode> projections = new ArrayDeque<>();
        PlanNode rows = context.getLookup().resolve(join.getSubquery());
        while (rows instanceof ProjectNode projection) {
            projections.push(projection);
            rows = context.getLookup().resolve(projection.getSource());
        }
        if (!PlanNodeSearcher.searchFrom(rows, context.getLookup())
                        .where(SharedResultHandle::isUsedBy)
                        .matches()
                || !Collections.disjoint(
                        SymbolsExtractor.extractUnique(rows, context.getLookup()), join.getCorrelation())
                || (join.getType() != JoinType.INNER && !QueryCardinalityUtil.isScalar(rows, context.getLookup()))) {
            return (Rule.Result) original.invoke(rule, join, captures, context);
        }
        List<Symbol> outer = join.getInput().getOutputSymbols();
        PlanNode result = new JoinNode(
                context.getIdAllocator().getNextId(),
                JoinType.INNER,
                join.getInput(),
                rows,
                List.of(),
                outer,
                rows.getOutputSymbols(),
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Map.of(),
                Optional.empty());
        for (ProjectNode projection : projections) {
            result = new ProjectNode(
                    projection.getId(),
                    result,
                    Assignments.builder()
                            .putIdentities(outer)
                            .putAll(projection.getAssignments())
                            .build());
        }
        return Rule.Result.ofPlanNode(result);
    }

    /** The stages that gather and deal out a shared result are our doing, so the limit grows by them, though not without a bound. */
    @Fault.SameAs("NamedQueryMends.markUses")
    @Mend("sql/planner/PlanFragmenter.sanityCheckFragmentedPlan")
    public static void allowStagesOfSharing(
            MethodHandle original, Object fragmenter, SubPlan plan, Object warnings, int limit, int softLimit)
            throws Throwable {
        int uses = plan.getAllFragments().stream()
                .mapToInt(stage -> PlanNodeSearcher.searchFrom(stage.getRoot())
                        .where(SharedResultHandle::isUsedBy)
                        .findAll()
                        .size())
                .sum();
        int ours = 2 * Math.min(uses, limit);
        original.invoke(fragmenter, plan, warnings, limit + ours, softLimit + ours);
    }
}
