package dev.weft.sql.spi.function;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;

/**
 * The handle of a table function whose work on a row depends on that row alone, so that the engine may do it on any node. If the
 * function passes its input's columns through, it must give exactly one row for each, and the engine may filter before it.
 */
public interface RowWiseHandle extends ConnectorTableFunctionHandle {
    /** About how many multiplications a row takes. */
    long workForARow();
}
