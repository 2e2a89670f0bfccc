package dev.weft.sql.trino.internal;

import dev.weft.sql.tables.connector.handle.ScanHandle;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.ExchangeNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SemiJoinNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.UnnestNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Finds stored tables that a query can read in parts. Each row of its result must come from one row of those tables, whatever their other
 * rows are. That holds through filters, projections and unions, and for one side of most joins. Any other operator ends the search.
 */
record DivisibleTables(ToDoubleFunction<PlanNode> bytes) {
    /** The bytes that the plan reads of each, by {@code schema.table}. */
    Map<String, Double> of(PlanNode root) {
        List<PlanNode> driving = drivingScans(root);
        Map<String, Double> tables = new TreeMap<>();
        driving.forEach(scan -> tables.merge(tableOf(scan).orElseThrow(), bytes.applyAsDouble(scan), Double::sum));
        // A table is divided wherever it is read, so it must not also be on the other side of a join.
        long scans = PlanNodeSearcher.searchFrom(root)
                .where(node -> tableOf(node).filter(tables::containsKey).isPresent())
                .count();
        return scans == driving.size() ? tables : Map.of();
    }

    private List<PlanNode> drivingScans(PlanNode node) {
        return switch (node) {
            case TableScanNode _ -> tableOf(node).isPresent() ? List.of(node) : List.of();
            case OutputNode _, ProjectNode _, FilterNode _, UnnestNode _, ExchangeNode _, UnionNode _ -> {
                List<List<PlanNode>> branches =
                        node.getSources().stream().map(this::drivingScans).toList();
                yield branches.stream().anyMatch(List::isEmpty)
                        ? List.of()
                        : branches.stream().flatMap(List::stream).toList();
            }
            case SemiJoinNode join -> drivingScans(join.getSource());
            case JoinNode join ->
                switch (join.getType()) {
                    case INNER -> larger(drivingScans(join.getLeft()), drivingScans(join.getRight()));
                    case LEFT -> drivingScans(join.getLeft());
                    case RIGHT -> drivingScans(join.getRight());
                    case FULL -> List.of();
                };
            default -> List.of();
        };
    }

    private List<PlanNode> larger(List<PlanNode> left, List<PlanNode> right) {
        return left.stream().mapToDouble(bytes).sum()
                        >= right.stream().mapToDouble(bytes).sum()
                ? left
                : right;
    }

    private static Optional<String> tableOf(PlanNode node) {
        return node instanceof TableScanNode scan
                        && scan.getTable().connectorHandle() instanceof ScanHandle table
                        && table.provider().isEmpty()
                ? Optional.of(table.name().toString())
                : Optional.empty();
    }
}
