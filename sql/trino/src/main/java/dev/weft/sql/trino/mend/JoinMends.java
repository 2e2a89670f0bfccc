package dev.weft.sql.trino.mend;

import com.google.common.base.Throwables;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.predicate.TupleDomain;
import io.trino.sql.gen.columnar.ColumnarFilterEvaluator;
import io.trino.sql.gen.columnar.DynamicPageFilter;
import io.trino.sql.gen.columnar.FilterEvaluator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.iterative.Rule;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.JoinNode;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Spares the work on rows that a join will drop. None of this changes an answer. */
public final class JoinMends {
    private JoinMends() {}

    @Fault(
            is = "A split that begins before its join's keys are known is never filtered by them",
            cure = "It asks for them at each page",
            test = "`PruningTest`")
    @Mend("sql/gen/columnar/DynamicPageFilter.createDynamicPageFilterEvaluator")
    public static Supplier<FilterEvaluator> followKeys(
            MethodHandle original, Object filters, Object compiler, Object keys) {
        int channels = channelsOf(filters).values().stream()
                .mapToInt(channel -> channel + 1)
                .max()
                .orElse(0);
        return () -> new ColumnarFilterEvaluator(new JoinKeyFilter(channels, () -> {
            try {
                synchronized (filters) {
                    return (JoinKeyFilter.Keys) original.invoke(filters, compiler, keys);
                }
            } catch (Throwable failure) {
                Throwables.throwIfUnchecked(failure);
                throw new IllegalStateException(failure);
            }
        }));
    }

    @Fault(
            is = "A join's thousands of keys become an expression, which each node optimizes and compiles",
            cure = "Whole numbers go into `KeyBits`",
            test = "`PruningTest`")
    @Mend("sql/gen/columnar/DynamicPageFilter.createDynamicFilterEvaluator")
    public static Supplier<FilterEvaluator> filterByBits(
            MethodHandle original, Object filters, Object compiler, TupleDomain<ColumnHandle> keys) throws Throwable {
        Map<ColumnHandle, KeyBits> sets = new HashMap<>();
        keys.getDomains()
                .orElse(Map.of())
                .forEach((column, domain) -> KeyBits.of(domain).ifPresent(bits -> sets.put(column, bits)));
        var others =
                (Supplier<?>) original.invoke(filters, compiler, keys.filter((column, _) -> !sets.containsKey(column)));
        var symbols = PrivateField.<Map<ColumnHandle, Symbol>>of(DynamicPageFilter.class, "columnHandles")
                .get(filters);
        Map<Integer, KeyBits> byChannel = new HashMap<>();
        sets.forEach((column, bits) ->
                byChannel.put(Objects.requireNonNull(channelsOf(filters).get(symbols.get(column))), bits));
        return new JoinKeyFilter.Keys(byChannel, others);
    }

    private static Map<Symbol, Integer> channelsOf(Object filters) {
        return PrivateField.<Map<Symbol, Integer>>of(DynamicPageFilter.class, "sourceLayout")
                .get(filters);
    }

    @Fault(
            is = "Rows are grouped before a join that keeps fewer rows than there are groups",
            cure = "They are grouped after it",
            test = "`PruningTest`")
    @Mend("sql/planner/iterative/rule/PushPartialAggregationThroughJoin.skipPartialAggregationPushdown")
    public static boolean groupsAfterJoin(
            MethodHandle original,
            Object rule,
            JoinNode join,
            AggregationNode above,
            AggregationNode below,
            Rule.Context context)
            throws Throwable {
        PlanNodeStatsEstimate input = context.getStatsProvider().getStats(below.getSource());
        double kept = context.getStatsProvider().getStats(join).getOutputRowCount();
        return (boolean) original.invoke(rule, join, above, below, context)
                || below.getGroupingKeys().stream()
                        .anyMatch(key -> input.getSymbolStatistics(key).getDistinctValuesCount() > kept);
    }
}
