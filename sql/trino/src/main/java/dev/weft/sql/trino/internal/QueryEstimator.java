package dev.weft.sql.trino.internal;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;

import dev.weft.sql.spi.query.QueryEstimate;
import io.trino.cost.StatsProvider;
import io.trino.cost.SymbolStatsEstimate;
import io.trino.spi.statistics.DoubleRange;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.MarkDistinctNode;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.SemiJoinNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.TopNRankingNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads a {@link QueryEstimate} from a plan. Trino's own cost is unknown as soon as that of any operator is. */
record QueryEstimator(StatsProvider statistics) {
    QueryEstimate of(OutputNode root) {
        List<PlanNode> nodes = PlanNodeSearcher.searchFrom(root).findAll();
        return new QueryEstimate(
                nodes.stream()
                        .filter(TableScanNode.class::isInstance)
                        .mapToDouble(this::outputBytes)
                        .sum(),
                nodes.stream().mapToDouble(this::heldBytes).sum(),
                nodes.stream().mapToInt(QueryEstimator::outerSides).sum(),
                wholeNumbers(root),
                new DivisibleTables(this::outputBytes).of(root));
    }

    private double heldBytes(PlanNode node) {
        return switch (node) {
            case JoinNode join -> outputBytes(join.getRight());
            case SemiJoinNode join -> outputBytes(join.getFilteringSource());
            case AggregationNode groups when groups.getStep() != AggregationNode.Step.PARTIAL -> outputBytes(groups);
            case TopNRankingNode best when !best.isPartial() -> outputBytes(best);
            case WindowNode _, SortNode _, MarkDistinctNode _ -> outputBytes(node);
            default -> 0;
        };
    }

    /** Where nothing is known, an operator is taken to put out all that it is given. */
    private double outputBytes(PlanNode node) {
        double bytes = statistics.getStats(node).getOutputSizeInBytes(node.getOutputSymbols());
        return Double.isFinite(bytes)
                ? bytes
                : node.getSources().stream().mapToDouble(this::outputBytes).sum();
    }

    private static int outerSides(PlanNode node) {
        return !(node instanceof JoinNode join)
                ? 0
                : switch (join.getType()) {
                    case INNER -> 0;
                    case LEFT, RIGHT -> 1;
                    case FULL -> 2;
                };
    }

    private Map<String, DoubleRange> wholeNumbers(OutputNode root) {
        Map<String, DoubleRange> ranges = new LinkedHashMap<>();
        for (int column = 0; column < root.getColumnNames().size(); column++) {
            Symbol symbol = root.getOutputSymbols().get(column);
            if (symbol.type().equals(BIGINT) || symbol.type().equals(INTEGER)) {
                String name = root.getColumnNames().get(column);
                rangeOf(symbol, root).ifPresent(range -> ranges.put(name, range));
            }
        }
        return Collections.unmodifiableMap(ranges);
    }

    /** An operator of which nothing is known passes a symbol on within the bounds that it had further down. */
    private Optional<DoubleRange> rangeOf(Symbol symbol, PlanNode node) {
        SymbolStatsEstimate known = statistics.getStats(node).getSymbolStatistics(symbol);
        if (Double.isFinite(known.getLowValue()) && Double.isFinite(known.getHighValue())) {
            return Optional.of(new DoubleRange(known.getLowValue(), known.getHighValue()));
        }
        return node.getSources().stream()
                .filter(source -> source.getOutputSymbols().contains(symbol))
                .findFirst()
                .flatMap(source -> rangeOf(symbol, source));
    }
}
