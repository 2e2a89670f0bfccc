package dev.weft.sql.trino.plan;

import static io.trino.sql.planner.plan.TopNRankingNode.RankingType.ROW_NUMBER;

import io.trino.spi.connector.SortOrder;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.DataOrganizationSpecification;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TopNNode;
import io.trino.sql.planner.plan.TopNRankingNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * After {@link BreakTies}, rows that still tie differ at most by {@link Twins}, and this puts those in order too. It runs
 * once INTERSECT ALL and EXCEPT ALL have become windows, since they keep the first few of some equal rows.
 */
record OrderTwins(Twins twins) implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> {
            if (node.getSources().size() != 1) {
                return node;
            }
            PlanNode source = node.getSources().getFirst();
            var extra = new ExtraColumns(source, context);
            List<Symbol> columns = source.getOutputSymbols();
            PlanNode ordered = switch (node) {
                case TopNNode top -> {
                    OrderingScheme order = refine(Optional.of(top.getOrderingScheme()), columns, extra)
                            .orElseThrow();
                    yield new TopNNode(top.getId(), extra.source(), top.getCount(), order, top.getStep());
                }
                case SortNode sort -> {
                    OrderingScheme order = refine(Optional.of(sort.getOrderingScheme()), columns, extra)
                            .orElseThrow();
                    yield new SortNode(sort.getId(), extra.source(), order, sort.isPartial());
                }
                case WindowNode window
                when window.getWindowFunctions().values().stream().anyMatch(BreakTies::seesPositions) -> {
                    var specification = new DataOrganizationSpecification(
                            window.getPartitionBy(), refine(window.getOrderingScheme(), columns, extra));
                    yield new WindowNode(
                            window.getId(), extra.source(), specification, window.getWindowFunctions(), Set.of(), 0);
                }
                case TopNRankingNode nearest
                when nearest.getRankingType() == ROW_NUMBER -> {
                    Optional<OrderingScheme> order =
                            refine(Optional.of(nearest.getOrderingScheme()), BreakTies.ofCandidates(nearest), extra);
                    yield BreakTies.reordered(nearest, extra.source(), order);
                }
                default -> node;
            };
            return ExtraColumns.likeOriginal(node, ordered, Map.of(), context);
        });
    }

    /** Adds a last key that tells apart the twins in these columns, if they can have any. */
    Optional<OrderingScheme> refine(Optional<OrderingScheme> order, List<Symbol> columns, ExtraColumns extra) {
        List<Expression> values = columns.stream()
                .filter(column -> Twins.occurIn(column.type()))
                .sorted(Comparator.comparing(Symbol::name))
                .<Expression>map(Symbol::toSymbolReference)
                .toList();
        if (values.isEmpty()) {
            return order;
        }
        Map<Symbol, SortOrder> keys = new LinkedHashMap<>();
        order.ifPresent(given -> given.orderBy().forEach(key -> keys.put(key, given.ordering(key))));
        keys.put(
                extra.add(twins.tieBreaker(values.size() == 1 ? values.getFirst() : new Row(values))),
                SortOrder.ASC_NULLS_LAST);
        return Optional.of(new OrderingScheme(List.copyOf(keys.keySet()), keys));
    }
}
