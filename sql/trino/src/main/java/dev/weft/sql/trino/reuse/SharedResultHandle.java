package dev.weft.sql.trino.reuse;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;

/**
 * Marks the table function that stands on one use of a shared result.
 *
 * @param number the same for all uses of one result, among those of a statement
 */
public record SharedResultHandle(int number) implements ConnectorTableFunctionHandle {

    public static boolean isUsedBy(PlanNode node) {
        return node instanceof TableFunctionProcessorNode function
                && function.getHandle().functionHandle() instanceof SharedResultHandle;
    }
}
