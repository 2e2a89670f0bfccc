package dev.weft.sql.trino.plan;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.sql.analyzer.TypeDescriptorProvider.fromTypes;
import static io.trino.sql.ir.IrExpressions.comparison;
import static io.trino.sql.ir.IrExpressions.not;

import dev.weft.sql.trino.mend.PlanNodes;
import dev.weft.sql.trino.mend.RangeSearch;
import io.trino.Session;
import io.trino.SystemSessionProperties;
import io.trino.cost.CachingStatsProvider;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.cost.StatsCalculator;
import io.trino.cost.StatsProvider;
import io.trino.metadata.Metadata;
import io.trino.spi.connector.SortOrder;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.IsNull;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.DataOrganizationSpecification;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinNode.DistributionType;
import io.trino.sql.planner.plan.JoinNode.EquiJoinClause;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TopNRankingNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;

/**
 * Trino plans {@code NEAREST} as a join with all candidates, and a ranking of the pairs. We rank the candidates of each key once, and
 * give each the moment of the next better one. A candidate is then the nearest just if it is within the row's limits and the better
 * one is not. The join finds it by a {@link RangeSearch}, so the left rows are neither sorted nor held.
 */
record SearchNearest(Metadata metadata, PlannerContext planner, StatsCalculator statistics) implements PlanOptimizer {
    /** Sorting a candidate costs about as much as ranking so many pairs. */
    private static final int PAIRS_FOR_A_SORT = 16;

    /** Candidates that fill a node are many millions, and more rows than these could not be paired with them in any useful time. */
    private static final int ROWS_THAT_CAN_BE_PAIRED = 10_000;

    /** The rank, the better moment, and the indexes of the window and the join. */
    private static final int BYTES_BESIDE_A_CANDIDATE = 64;

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        var estimates = new CachingStatsProvider(statistics, context.session(), context.tableStatsProvider());
        return PlanRewrite.bottomUp(
                plan,
                node -> node instanceof TopNRankingNode ranking
                        ? NearestShape.of(
                                        ranking,
                                        context.session().getTimeZoneKey().getZoneId())
                                .filter(shape -> !prefersPairs(shape.join(), estimates, context))
                                .map(shape -> new PlanNodes(context.idAllocator())
                                        .with(
                                                beneath(ranking.getSource(), search(shape, estimates, context)),
                                                ranking.getRankingSymbol(),
                                                new Constant(BIGINT, 1L)))
                                .orElse(node)
                        : node);
    }

    /**
     * With few left rows, Trino's plan is quicker, since it drops most candidates as it reads them. A candidate meets rows / keys of
     * them if the keys are even, and all of them if one key has all rows. We reckon with the geometric mean of the two.
     *
     * <p>It also streams the candidates, while the search holds those of a key twice, in the window and in the join.
     */
    private boolean prefersPairs(JoinNode join, StatsProvider estimates, Context context) {
        PlanNodeStatsEstimate right = estimates.getStats(join.getRight());
        OptionalDouble keys = join.getCriteria().isEmpty()
                ? OptionalDouble.of(1)
                : join.getCriteria().stream()
                        .mapToDouble(
                                key -> right.getSymbolStatistics(key.getRight()).getDistinctValuesCount())
                        .filter(count -> count >= 1)
                        .max();
        double bytes = 2 * right.getOutputSizeInBytes(join.getRight().getOutputSymbols())
                + BYTES_BESIDE_A_CANDIDATE * right.getOutputRowCount();
        double nodesFilled = bytes
                / SystemSessionProperties.getQueryMaxMemoryPerNode(context.session())
                        .toBytes();
        // A condition on a computed value, such as id % 2 = 0, may be taken to leave one row of millions.
        boolean isGuess = PlanNodeSearcher.searchFrom(join.getLeft())
                .where(node -> node instanceof FilterNode filter && !Leakproof.test(filter.getPredicate()))
                .matches();
        double rows = isGuess ? Double.NaN : estimates.getStats(join.getLeft()).getOutputRowCount();
        if (Double.isNaN(rows)) {
            return (keys.isPresent() && nodesFilled > keys.getAsDouble())
                    || (nodesFilled > 1
                            && new RowsAtMost(planner, estimates, context).of(join.getLeft())
                                    <= ROWS_THAT_CAN_BE_PAIRED);
        }
        return rows <= PAIRS_FOR_A_SORT * Math.sqrt(keys.orElse(1))
                || nodesFilled > 1 && rows <= ROWS_THAT_CAN_BE_PAIRED;
    }

    private static PlanNode beneath(PlanNode projections, PlanNode join) {
        return projections instanceof ProjectNode project
                ? project.replaceChildren(List.of(beneath(project.getSource(), join)))
                : join;
    }

    private PlanNode search(NearestShape shape, StatsProvider estimates, Context context) {
        JoinNode join = shape.join();
        Symbol rank = context.symbolAllocator().newSymbol("candidate", BIGINT);
        Symbol better =
                context.symbolAllocator().newSymbol("better", shape.moment().type());
        WindowNode ranked = ranked(shape, rank, better, context);
        Symbol moment = ranked.getOrderingScheme().orElseThrow().orderBy().getFirst();
        List<Expression> conditions = new ArrayList<>(shape.checks());
        conditions.add(RangeSearch.condition(
                metadata,
                rank.toSymbolReference(),
                isWithinLimits(moment, shape),
                not(metadata, new Coalesce(isWithinLimits(better, shape), Booleans.FALSE))));

        var left = new ExtraColumns(join.getLeft(), context);
        var right = new ExtraColumns(ranked, context);
        // Without keys, a join is nested loops.
        List<EquiJoinClause> keys = join.getCriteria().isEmpty()
                ? List.of(new EquiJoinClause(
                        left.add(sameInAllRows(SymbolsExtractor.extractAll(
                                        shape.limits().getFirst().value())
                                .getFirst())),
                        right.add(sameInAllRows(rank))))
                : join.getCriteria();
        return new JoinNode(
                join.getId(),
                join.getType(),
                left.source(),
                right.source(),
                keys,
                join.getLeftOutputSymbols(),
                join.getRightOutputSymbols(),
                false,
                Optional.of(IrUtils.and(conditions)),
                // A join that has its distribution is neither turned round nor reordered, so each key's candidates stay
                // apart.
                Optional.of(distribution(join, estimates, context.session())),
                Optional.empty(),
                Map.of(),
                Optional.empty());
    }

    /** An empty range. It reads a column, so that the optimizer cannot fold it. */
    private Expression sameInAllRows(Symbol column) {
        return RangeSearch.condition(
                metadata, new Constant(BIGINT, 0L), new IsNull(column.toSymbolReference()), Booleans.FALSE);
    }

    /** NULL and NaN are within no limit, and would be out of order. */
    private WindowNode ranked(NearestShape shape, Symbol rank, Symbol better, Context context) {
        var extra = new ExtraColumns(shape.join().getRight(), context);
        Map<Symbol, SortOrder> order = new LinkedHashMap<>();
        shape.order().forEach((key, direction) -> order.put(extra.add(key), direction));
        List<Symbol> sortKeys = List.copyOf(order.keySet());
        Expression moment = sortKeys.getFirst().toSymbolReference();
        List<Symbol> keys = shape.join().getCriteria().stream()
                .map(EquiJoinClause::getRight)
                .distinct()
                .toList();
        List<Expression> usable =
                new ArrayList<>(List.of(comparison(metadata, ComparisonOperator.EQUAL, moment, moment)));
        keys.forEach(key -> usable.add(not(metadata, new IsNull(key.toSymbolReference()))));
        return new WindowNode(
                context.idAllocator().getNextId(),
                new FilterNode(context.idAllocator().getNextId(), extra.source(), IrUtils.and(usable)),
                new DataOrganizationSpecification(keys, Optional.of(new OrderingScheme(sortKeys, order))),
                Map.of(rank, call("row_number", List.of()), better, call("lag", List.of(moment))),
                Set.of(),
                0);
    }

    private WindowNode.Function call(String name, List<Expression> arguments) {
        var function = metadata.resolveBuiltinFunction(
                name, fromTypes(arguments.stream().map(Expression::type).toList()));
        return new WindowNode.Function(
                function, arguments, Optional.empty(), WindowNode.Frame.DEFAULT_FRAME, false, false);
    }

    private Expression isWithinLimits(Symbol moment, NearestShape shape) {
        return IrUtils.and(shape.limits().stream()
                .map(limit -> comparison(
                        metadata, limit.operator(), limit.cast().apply(moment.toSymbolReference()), limit.value()))
                .toList());
    }

    /** Copying the candidates to all nodes spreads the rows of a busy key, but such a join cannot spill. */
    private static DistributionType distribution(JoinNode join, StatsProvider estimates, Session session) {
        PlanNodeStatsEstimate right = estimates.getStats(join.getRight());
        boolean isSmall = right.getOutputSizeInBytes(join.getRight().getOutputSymbols())
                        <= SystemSessionProperties.getJoinMaxBroadcastTableSize(session)
                                .toBytes()
                && !(estimates.getStats(join.getLeft()).getOutputRowCount() < right.getOutputRowCount());
        var allowed = SystemSessionProperties.getJoinDistributionType(session);
        return join.getCriteria().isEmpty() || !allowed.canPartition() || allowed.canReplicate() && isSmall
                ? DistributionType.REPLICATED
                : DistributionType.PARTITIONED;
    }
}
