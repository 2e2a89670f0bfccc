package dev.weft.sql.trino.plan;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static java.util.stream.Collectors.partitioningBy;

import io.trino.cost.StatsProvider;
import io.trino.cost.SymbolStatsEstimate;
import io.trino.spi.TrinoException;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.DeterminismEvaluator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer.Context;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.SampleNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A high estimate of a plan's rows. Trino may take a condition on a computed value, such as {@code id % 2 = 0}, to leave one row of millions.
 * Here it is tried on values from its column's range, and leaves all rows if it cannot be.
 */
record RowsAtMost(PlannerContext planner, StatsProvider estimates, Context context) {
    private static final int TRIES = 4096;

    /** Of this many, one would be seen in nineteen of twenty trials. */
    private static final int UNSEEN = 3;

    /** NaN if Trino has no estimate of the rest. */
    double of(PlanNode plan) {
        return estimates
                .getStats(PlanRewrite.bottomUp(plan, node -> node instanceof FilterNode filter ? tried(filter) : node))
                .getOutputRowCount();
    }

    private PlanNode tried(FilterNode filter) {
        Map<Boolean, List<Expression>> plain =
                IrUtils.extractConjuncts(filter.getPredicate()).stream().collect(partitioningBy(Leakproof::test));
        PlanNode rest = new FilterNode(
                filter.getId(), filter.getSource(), IrUtils.combineConjuncts(plain.getOrDefault(true, List.of())));
        double share = plain.getOrDefault(false, List.of()).stream()
                .mapToDouble(condition -> shareLeftBy(condition, rest))
                .min()
                .orElse(1);
        return new SampleNode(context.idAllocator().getNextId(), rest, share, SampleNode.Type.BERNOULLI);
    }

    private double shareLeftBy(Expression condition, PlanNode rows) {
        Set<Symbol> columns = SymbolsExtractor.extractUnique(condition);
        if (columns.size() != 1 || !DeterminismEvaluator.isDeterministic(condition)) {
            return 1;
        }
        Symbol column = columns.iterator().next();
        SymbolStatsEstimate values = estimates.getStats(rows).getSymbolStatistics(column);
        long low = (long) values.getLowValue();
        long high = (long) values.getHighValue();
        if (!List.of(BIGINT, INTEGER, DATE).contains(column.type())
                || !Double.isFinite(values.getHighValue() - values.getLowValue())
                || low >= high) {
            return 1;
        }
        long passed = new SplittableRandom(0)
                .longs(TRIES, low, high)
                .filter(value -> mayPass(condition, Map.of(column.name(), value)))
                .count();
        return Math.min(1, (double) (passed + UNSEEN) / TRIES);
    }

    private boolean mayPass(Expression condition, Map<String, Object> row) {
        try {
            return Boolean.TRUE.equals(planner.getExpressionEvaluator().evaluate(condition, context.session(), row));
        } catch (TrinoException _) {
            // No row need have this value.
            return true;
        }
    }
}
