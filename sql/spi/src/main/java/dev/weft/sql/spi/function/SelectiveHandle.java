package dev.weft.sql.spi.function;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.Set;

/**
 * The handle of a table function that may need the vectors of only a few of its input's rows. Where a stored vector
 * reaches the function unchanged, the engine then passes a stub instead, which holds the vector's hash and says where
 * to fetch it.
 */
public interface SelectiveHandle extends ConnectorTableFunctionHandle {
    boolean wantsStubs();

    /** @param columns which of the required columns, by position, will be stubs */
    ConnectorTableFunctionHandle takingStubs(Set<Integer> columns);
}
