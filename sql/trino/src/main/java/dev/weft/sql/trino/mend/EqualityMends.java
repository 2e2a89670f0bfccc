package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.sql.DynamicFilters;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.In;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrExpressions.Comparison;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AssignUniqueId;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.SimplePlanRewriter.RewriteContext;
import io.trino.sql.planner.plan.TopNNode;
import io.trino.sql.planner.plan.TopNRankingNode;
import io.trino.sql.planner.plan.WindowNode;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Mends what Trino concludes from an equality. It lets equal values stand in for each other, but twins, such as one
 * instant in two zones, are equal without being alike.
 */
public final class EqualityMends {
    private EqualityMends() {}

    /**
     * An equality that is left out of the inference stays in the plan as it was written. Besides those of twins, that
     * must be one whose sides can become the same: given {@code b = c}, Trino drops {@code a + b = a + c}, which does not
     * hold if {@code a} is NULL.
     */
    @Fault(
            is =
                    "After `l.x = r.x`, one column stands in for the other, also if they hold an instant in two zones, or 0 and -0. And `a + l.x = a + r.x` is dropped, although `a` may be NULL",
            cure = "Nothing is concluded from such equalities",
            test = "equalities")
    @Mend("sql/planner/EqualityInference.isInferenceCandidate")
    public static boolean canReasonFrom(MethodHandle original, PlannerContext planner, Expression condition)
            throws Throwable {
        return (boolean) original.invoke(planner, condition)
                && IrExpressions.matchComparison(condition) instanceof Comparison.Equal(var left, var right)
                && !Equality.hasTwins(left.type())
                && !mayBecomeOneUnknown(left, right);
    }

    private static boolean mayBecomeOneUnknown(Expression left, Expression right) {
        if (isPlain(left) || isPlain(right)) {
            return false;
        }
        return Equality.canBeUnknown(left.type())
                || Equality.hasNaN(left.type())
                || !Collections.disjoint(SymbolsExtractor.extractUnique(left), SymbolsExtractor.extractUnique(right));
    }

    private static boolean isPlain(Expression value) {
        return value instanceof Reference || value instanceof Constant;
    }

    /** Above an inner join, Trino shows each key of the left side in the place of the right side's. It does not above a left join. */
    @Fault.SameAs("EqualityMends.canReasonFrom")
    @Mend("sql/planner/optimizations/UnaliasSymbolReferences$Visitor.visitJoin")
    public static Object keepBothKeys(MethodHandle original, Object visitor, JoinNode join, Object context)
            throws Throwable {
        if (join.getType() != JoinType.INNER
                || join.getCriteria().stream()
                        .noneMatch(keys -> Equality.hasTwins(keys.getLeft().type()))) {
            return original.invoke(visitor, join, context);
        }
        Object result = original.invoke(visitor, withType(join, JoinType.LEFT), context);
        PrivateField<PlanNode> root = PrivateField.of(result.getClass(), "root");
        root.set(result, withType((JoinNode) root.get(result), JoinType.INNER));
        return result;
    }

    private static JoinNode withType(JoinNode join, JoinType type) {
        return new JoinNode(
                join.getId(),
                type,
                join.getLeft(),
                join.getRight(),
                join.getCriteria(),
                join.getLeftOutputSymbols(),
                join.getRightOutputSymbols(),
                join.isMaySkipOutputDuplicates(),
                join.getFilter(),
                join.getDistributionType(),
                join.isSpillable(),
                join.getDynamicFilters(),
                join.getReorderJoinStatsAndCost());
    }

    /** A group that stands for one numbered row, as that of a correlated subquery does, has no twins of that row's columns. */
    @Fault(
            is = "A later filter on such a key, as `hour(t) = 10`, takes rows out of its group or partition",
            cure = "Only comparisons of such a key move below the grouping",
            test = "equalities")
    @Mend("sql/planner/optimizations/PredicatePushDown$Rewriter.visitAggregation")
    public static PlanNode filterWholeGroups(
            MethodHandle original, Object pusher, AggregationNode node, RewriteContext<Expression> context)
            throws Throwable {
        List<Symbol> keys = new ArrayList<>(node.getGroupingKeys());
        PlanNodeSearcher.searchFrom(node)
                .where(below -> below instanceof AssignUniqueId rows
                        && node.getGroupingKeys().contains(rows.getIdColumn()))
                .findFirst()
                .ifPresent(rows -> keys.removeAll(rows.getOutputSymbols()));
        return pushUnlessItSplits(keys, original, pusher, node, context);
    }

    @Fault.SameAs("EqualityMends.filterWholeGroups")
    @Mend("sql/planner/optimizations/PredicatePushDown$Rewriter.visitWindow")
    public static PlanNode filterWholePartitions(
            MethodHandle original, Object pusher, WindowNode node, RewriteContext<Expression> context)
            throws Throwable {
        return pushUnlessItSplits(node.getPartitionBy(), original, pusher, node, context);
    }

    @Fault.SameAs("EqualityMends.filterWholeGroups")
    @Mend("sql/planner/optimizations/PredicatePushDown$Rewriter.visitTopNRanking")
    public static PlanNode filterWholeRankings(
            MethodHandle original, Object pusher, TopNRankingNode node, RewriteContext<Expression> context)
            throws Throwable {
        return pushUnlessItSplits(node.getPartitionBy(), original, pusher, node, context);
    }

    /** A condition on a group's keys is moved below the grouping, where one that tells twins apart would take rows out of a group. */
    private static PlanNode pushUnlessItSplits(
            List<Symbol> keys, MethodHandle original, Object pusher, PlanNode node, RewriteContext<Expression> context)
            throws Throwable {
        Map<Boolean, List<Expression>> splitting = IrUtils.extractConjuncts(context.get()).stream()
                .collect(Collectors.partitioningBy(condition -> tellsTwinsApart(condition, keys)));
        if (splitting.get(true).isEmpty()) {
            return (PlanNode) original.invoke(pusher, node, context);
        }
        return new FilterNode(
                PrivateField.<PlanNodeIdAllocator>of(pusher.getClass(), "idAllocator")
                        .get(pusher)
                        .getNextId(),
                context.rewrite(node, IrUtils.combineConjuncts(splitting.get(false))),
                IrUtils.combineConjuncts(splitting.get(true)));
    }

    @Fault(
            is =
                    "A subquery's condition on the outer row, as `hour(t) = h`, is tested after such keys have been merged",
            cure = "It is not moved there. If no other rule applies, the subquery is refused",
            test = "equalities")
    @Mend("sql/planner/optimizations/PlanNodeDecorrelator$DecorrelatingVisitor.visitLimit")
    public static Optional<?> decorrelateLimit(MethodHandle original, Object visitor, LimitNode limit, Void context)
            throws Throwable {
        return unlessTwinsMerge((Optional<?>) original.invoke(visitor, limit, context));
    }

    @Fault.SameAs("EqualityMends.decorrelateLimit")
    @Mend("sql/planner/optimizations/PlanNodeDecorrelator$DecorrelatingVisitor.visitTopN")
    public static Optional<?> decorrelateTopRows(MethodHandle original, Object visitor, TopNNode top, Void context)
            throws Throwable {
        return unlessTwinsMerge((Optional<?>) original.invoke(visitor, top, context));
    }

    /**
     * A subquery's conditions on the outer row are moved above its grouping or its limit, which then goes by the
     * columns that they use. A condition that tells twins apart would see only one of them there.
     */
    static Optional<?> unlessTwinsMerge(Optional<?> decorrelated) {
        return decorrelated.filter(subquery -> {
            Set<Symbol> keys = PrivateField.<Set<Symbol>>of(subquery.getClass(), "symbolsToPropagate")
                    .get(subquery);
            return PrivateField.<List<Expression>>of(subquery.getClass(), "correlatedPredicates").get(subquery).stream()
                    .noneMatch(condition -> tellsTwinsApart(condition, keys));
        });
    }

    /** Whether it does anything but compare such a key. */
    private static boolean tellsTwinsApart(Expression expression, Collection<Symbol> keys) {
        if (expression instanceof Reference column) {
            return Equality.hasTwins(column.type()) && keys.contains(Symbol.from(column));
        }
        boolean compares = expression instanceof In
                || expression instanceof IsNull
                || IrExpressions.matchComparison(expression) != null
                || DynamicFilters.isDynamicFilter(expression);
        return expression.children().stream()
                .anyMatch(part -> !(compares && isColumnInAnyPrecision(part)) && tellsTwinsApart(part, keys));
    }

    /** A cast between a {@code REAL} and a {@code DOUBLE} leaves equal numbers equal. */
    private static boolean isColumnInAnyPrecision(Expression value) {
        return value instanceof Cast cast && Equality.hasNaN(cast.type())
                ? cast.expression() instanceof Reference column && Equality.hasNaN(column.type())
                : value instanceof Reference;
    }
}
