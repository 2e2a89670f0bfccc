package dev.weft.sql.spi.function;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;

/**
 * The handle of a table function that sums up its one unpartitioned input. Rather than bring all rows to one node, the
 * engine runs the function twice: where the rows are, and then once on what that gives.
 */
public interface TwoStepHandle extends ConnectorTableFunctionHandle {
    /** Takes some of the input, and returns one {@code VARBINARY} column. */
    ConnectorTableFunctionHandle partialStep();

    /** Takes that column, and returns the function's result. */
    ConnectorTableFunctionHandle finalStep();
}
