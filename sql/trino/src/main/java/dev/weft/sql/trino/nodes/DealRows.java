package dev.weft.sql.trino.nodes;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.sql.spi.function.RowWiseHandle;
import io.trino.cost.CachingStatsProvider;
import io.trino.cost.StatsCalculator;
import io.trino.cost.StatsProvider;
import io.trino.cost.TaskCountEstimator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AssignUniqueId;
import io.trino.sql.planner.plan.ChildReplacer;
import io.trino.sql.planner.plan.ExchangeNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;

/**
 * Deals out the input of a function with a {@link RowWiseHandle}, row by row, if its work far exceeds the cost of sending the rows.
 * A small table, a limit or one day's rows would otherwise be left to the node that read them. journal/scoring.md has the figures.
 */
public record DealRows(StatsCalculator statistics, TaskCountEstimator nodes) implements PlanOptimizer {
    /** Sending a byte takes about as long as a thousand multiplications in a product. */
    private static final double WORK_FOR_A_BYTE_MIN = 4_000;

    /** About a fifth of a second on one core. */
    private static final double WORK_FOR_A_NODE_MIN = 1e10;

    /** A node must first fetch the weights, which few rows do not repay. */
    private static final double ROWS_FOR_A_NODE_MIN = 512;

    /** More rows than this fill several files for each node, and may lie on more nodes than an exchange reaches. */
    private static final double ROWS_FOR_A_NODE_MAX = 1e7;

    private static final int BYTES_OF_ANY_ROW = 32;

    /** Runs before Trino adds its own exchanges, which then take this one into account. */
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        PlanNode node = withSources(plan, source -> optimize(source, context));
        if (nodesFor(node, context) < 2) {
            return node;
        }
        Symbol number = context.symbolAllocator().newSymbol("dealt", BIGINT);
        var numbered = new AssignUniqueId(
                context.idAllocator().getNextId(), node.getSources().getFirst(), number);
        return node.replaceChildren(List.of(ExchangeNode.partitionedExchange(
                context.idAllocator().getNextId(), ExchangeNode.Scope.REMOTE, numbered, List.of(number))));
    }

    /** Runs after Trino has chosen the number of nodes for each exchange, which it does by the size of the rows alone. */
    public PlanNode countNodes(PlanNode plan, Context context) {
        PlanNode node = withSources(plan, source -> countNodes(source, context));
        return isDealtTo(node) ? withNodes(node, Math.max(2, nodesFor(node, context))) : node;
    }

    private static PlanNode withNodes(PlanNode node, int count) {
        if (!(node instanceof ExchangeNode exchange)) {
            return withSources(node, source -> withNodes(source, count));
        }
        return new ExchangeNode(
                exchange.getId(),
                exchange.getType(),
                exchange.getScope(),
                exchange.getPartitioningScheme().withPartitionCount(OptionalInt.of(count)),
                exchange.getSources(),
                exchange.getInputs(),
                exchange.getOrderingScheme());
    }

    static boolean isDealtTo(PlanNode node) {
        return node instanceof TableFunctionProcessorNode function
                && function.getSpecification().isEmpty()
                && function.getSource().map(DealRows::beneathProjections).orElse(null) instanceof ExchangeNode exchange
                && exchange.getType() == ExchangeNode.Type.REPARTITION
                && beneathProjections(exchange.getSources().getFirst()) instanceof AssignUniqueId;
    }

    private static PlanNode beneathProjections(PlanNode node) {
        return node instanceof ProjectNode project ? beneathProjections(project.getSource()) : node;
    }

    private int nodesFor(PlanNode node, Context context) {
        if (!(node instanceof TableFunctionProcessorNode function
                && function.getSpecification().isEmpty()
                && function.getHandle().functionHandle() instanceof RowWiseHandle handle
                && handle.workForARow() >= BYTES_OF_ANY_ROW * WORK_FOR_A_BYTE_MIN)) {
            return 0;
        }
        PlanNode input = function.getSource().orElseThrow();
        var estimates = new CachingStatsProvider(statistics, context.session(), context.tableStatsProvider());
        double rowBytes =
                estimates.getStats(input).mapOutputRowCount(_ -> 1.0).getOutputSizeInBytes(input.getOutputSymbols());
        if (handle.workForARow() < rowBytes * WORK_FOR_A_BYTE_MIN && !isDealtTo(node)) {
            return 0;
        }
        double rows = rowsOf(input, estimates);
        double worthwhile = Math.min(rows / ROWS_FOR_A_NODE_MIN, rows * handle.workForARow() / WORK_FOR_A_NODE_MIN);
        int most = nodes.estimateHashedTaskCount(context.session());
        boolean spreadAlready = Double.isFinite(rows) && rows > most * ROWS_FOR_A_NODE_MAX && !isDealtTo(node);
        return spreadAlready ? 0 : (int) Math.min(worthwhile, most);
    }

    /** A step whose result cannot be estimated is taken to keep its rows. */
    private static double rowsOf(PlanNode node, StatsProvider estimates) {
        double rows = estimates.getStats(node).getOutputRowCount();
        if (!Double.isNaN(rows)) {
            return rows;
        }
        return node.getSources().stream()
                .mapToDouble(source -> rowsOf(source, estimates))
                .reduce(Double::sum)
                .orElse(Double.POSITIVE_INFINITY);
    }

    private static PlanNode withSources(PlanNode node, UnaryOperator<PlanNode> rewrite) {
        return ChildReplacer.replaceChildren(
                node, node.getSources().stream().map(rewrite).toList());
    }
}
