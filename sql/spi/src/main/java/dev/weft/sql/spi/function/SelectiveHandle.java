package dev.weft.sql.spi.function;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.Set;

/**
 * The handle of a table function that may look closely at few of its one input's rows. Where a stored vector reaches it
 * unchanged, the engine then passes a stub instead.
 */
public interface SelectiveHandle extends ConnectorTableFunctionHandle {
    boolean wantsStubs();

    /** @param columns which of the required columns, by position, will be stubs */
    ConnectorTableFunctionHandle takingStubs(Set<Integer> columns);
}
