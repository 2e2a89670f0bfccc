package dev.weft.sql.spi.function;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;

/**
 * The handle of a table function that sums up its one unpartitioned input. Rather than bring all rows to one node, the
 * engine runs the function twice: where the rows are, and then once on what that gives.
 */
public interface TwoStepHandle extends ConnectorTableFunctionHandle {
    /** The handle of the first step, which takes some of the input and returns one {@code VARBINARY} column. */
    ConnectorTableFunctionHandle partialStep();

    /** The handle of the second step, which takes the first step's column and returns the function's result. */
    ConnectorTableFunctionHandle finalStep();
}
