package dev.weft.sql.trino.reuse;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;

/**
 * Marks the table function that stands on one use of a shared result.
 *
 * @param number the same for all uses of one result, among those of a statement
 */
public record SharedResultHandle(int number) implements ConnectorTableFunctionHandle {}
