package dev.weft.sql.trino.plan;

import io.trino.sql.ir.Call;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AggregationNode.Aggregation;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinNode.EquiJoinClause;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.SemiJoinNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps one of two {@link Twins} from standing in for the other by chance. A group's key would be that of its first row,
 * and the optimizer replaces either side of an equality by the other, as suits the order of the joins.
 *
 * <p>It runs just before the joins are ordered. Until then the plan follows from the query's text alone, and from then on
 * it depends on the sizes of the tables and of the cluster. By then, too, filters have reached their tables, and
 * DISTINCT, UNION, INTERSECT and EXCEPT have become groupings.
 */
record SeparateTwins(Twins twins) implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> switch (node) {
            case AggregationNode aggregation -> chooseKeys(aggregation, context);
            case FilterNode filter ->
                new FilterNode(filter.getId(), filter.getSource(), hideEqualities(filter.getPredicate()));
            case JoinNode join -> hideEqualities(join, context);
            case SemiJoinNode join when Twins.occurIn(join.getSourceJoinSymbol().type()) -> hideEquality(join, context);
            default -> node;
        });
    }

    private PlanNode chooseKeys(AggregationNode node, Context context) {
        var extra = new ExtraColumns(node.getSource(), context);
        Map<Symbol, Aggregation> calls = new LinkedHashMap<>(node.getAggregations());
        Map<Symbol, Expression> keys = new LinkedHashMap<>();
        for (Symbol key : node.getGroupingKeys()) {
            if (Twins.occurIn(key.type())) {
                Expression value = key.toSymbolReference();
                List<Expression> arguments =
                        List.of(value, extra.add(twins.tieBreaker(value)).toSymbolReference());
                Symbol chosen = context.symbolAllocator().newSymbol(key);
                calls.put(
                        chosen,
                        new Aggregation(
                                twins.resolve("max_by", arguments),
                                arguments,
                                false,
                                Optional.empty(),
                                Optional.empty(),
                                Optional.empty()));
                keys.put(key, chosen.toSymbolReference());
            }
        }
        PlanNode choosing = AggregationNode.builderFrom(node)
                .setSource(extra.source())
                .setAggregations(calls)
                .build();
        return ExtraColumns.likeOriginal(node, choosing, keys, context);
    }

    private PlanNode hideEqualities(JoinNode join, Context context) {
        var left = new ExtraColumns(join.getLeft(), context);
        var right = new ExtraColumns(join.getRight(), context);
        List<EquiJoinClause> criteria = join.getCriteria().stream()
                .map(clause -> Twins.occurIn(clause.getLeft().type())
                        ? new EquiJoinClause(opaque(clause.getLeft(), left), opaque(clause.getRight(), right))
                        : clause)
                .toList();
        return new JoinNode(
                join.getId(),
                join.getType(),
                left.source(),
                right.source(),
                criteria,
                join.getLeftOutputSymbols(),
                join.getRightOutputSymbols(),
                join.isMaySkipOutputDuplicates(),
                join.getFilter().map(this::hideEqualities),
                join.getDistributionType(),
                join.isSpillable(),
                join.getDynamicFilters(),
                join.getReorderJoinStatsAndCost());
    }

    private PlanNode hideEquality(SemiJoinNode join, Context context) {
        var source = new ExtraColumns(join.getSource(), context);
        var filtering = new ExtraColumns(join.getFilteringSource(), context);
        Symbol sought = opaque(join.getSourceJoinSymbol(), source);
        Symbol listed = opaque(join.getFilteringSourceJoinSymbol(), filtering);
        PlanNode hidden = new SemiJoinNode(
                join.getId(),
                source.source(),
                filtering.source(),
                sought,
                listed,
                join.getSemiJoinOutput(),
                join.getDistributionType(),
                join.getDynamicFilterId());
        return ExtraColumns.likeOriginal(join, hidden, Map.of(), context);
    }

    private Symbol opaque(Symbol column, ExtraColumns extra) {
        return extra.add(twins.opaque(column.toSymbolReference()));
    }

    private Expression hideEqualities(Expression condition) {
        return IrUtils.and(IrUtils.extractConjuncts(condition).stream()
                .map(conjunct -> IrExpressions.matchComparison(conjunct)
                                        instanceof IrExpressions.Comparison.Equal(var left, var right)
                                && Twins.occurIn(left.type())
                        ? new Call(((Call) conjunct).function(), List.of(twins.opaque(left), twins.opaque(right)))
                        : conjunct)
                .toList());
    }
}
