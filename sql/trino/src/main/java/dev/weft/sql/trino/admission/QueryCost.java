package dev.weft.sql.trino.admission;

import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.read.SmallScan;
import dev.weft.sql.trino.attach.AttachedCatalogManager;
import dev.weft.sql.trino.reuse.SharedResultHandle;
import io.trino.cost.CostProvider;
import io.trino.cost.TableStatsProvider;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.ExchangeNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SemiJoinNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.planner.plan.ValuesNode;

/** Chooses a plan's lane by what it is expected to cost. The limits on each node hold whatever the estimates say. */
final class QueryCost {
    private static final double LIGHT_ROWS = 2_000_000;
    private static final double LARGE_BYTES_PER_NODE = 32 << 20;

    private QueryCost() {}

    /** @param small whether it is known to handle so few rows that the gateway runs it alone */
    static Lane of(PlanNode plan, boolean small, TableStatsProvider tables, CostProvider costs, int nodes) {
        double rows = rows(plan, tables);
        if (small || rows <= LIGHT_ROWS) {
            boolean fewRows = small || rows <= SmallScan.ROWS_MAX || readsByKey(plan);
            return fewRows && !combinesRows(plan) ? Lane.LOOKUP : Lane.LIGHT;
        }
        return costs.getCost(plan).getMaxMemory() > LARGE_BYTES_PER_NODE * nodes ? Lane.LARGE : Lane.SCAN;
    }

    private static boolean readsByKey(PlanNode plan) {
        return !PlanNodeSearcher.searchFrom(plan)
                .where(node -> node instanceof TableScanNode scan
                        && !(scan.getTable().connectorHandle() instanceof ScanHandle handle && handle.isLookup()))
                .matches();
    }

    private static boolean combinesRows(PlanNode plan) {
        return PlanNodeSearcher.searchFrom(plan)
                .where(node -> node instanceof JoinNode
                        || node instanceof SemiJoinNode
                        || (node instanceof UnnestNode unnest && !isOneGivenRow(unnest.getSource()))
                        || (node instanceof TableFunctionProcessorNode function
                                && !function.getName().equals(Command.ROUTINE)))
                .matches();
    }

    private static boolean isOneGivenRow(PlanNode node) {
        return switch (node) {
            case ValuesNode values -> values.getRowCount() <= 1;
            case ProjectNode _, ExchangeNode _ ->
                node.getSources().size() == 1 && isOneGivenRow(node.getSources().getFirst());
            default -> false;
        };
    }

    /** Returns how many rows a plan node handles, before any filter that cannot skip files. */
    private static double rows(PlanNode node, TableStatsProvider tables) {
        return switch (node) {
            case TableScanNode scan -> rowsScanned(scan, tables);
            case TableFunctionProcessorNode function
            when !(function.getHandle().functionHandle() instanceof SharedResultHandle) ->
                function.getName().equals(Command.ROUTINE) ? 0 : Double.POSITIVE_INFINITY;
            case JoinNode join
            when join.getCriteria().isEmpty() ->
                (1 + rows(join.getLeft(), tables)) * (1 + rows(join.getRight(), tables));
            default ->
                node.getSources().stream()
                        .mapToDouble(source -> rows(source, tables))
                        .sum();
        };
    }

    /**
     * The rows that a scan is expected to read. Only system tables and attached ones, which may be of any size, have no
     * statistics.
     */
    private static double rowsScanned(TableScanNode scan, TableStatsProvider tables) {
        double rows = tables.getTableStatistics(scan.getTable()).getRowCount().getValue();
        if (Double.isNaN(rows)) {
            boolean attached = !AttachedCatalogManager.BUILT_IN.contains(
                    scan.getTable().catalogHandle().getCatalogName().toString());
            return attached ? Double.POSITIVE_INFINITY : 0;
        }
        if (scan.getTable().connectorHandle() instanceof ScanHandle handle
                && handle.provider().isPresent()) {
            // A model's row is a whole block, and its estimate ignores the filter.
            return handle.isLookup() ? 1 : rows * 1000;
        }
        return rows;
    }
}
