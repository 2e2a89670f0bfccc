package dev.weft.sql.spi.function;

import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.statement.WorkUnit;
import io.trino.spi.function.table.ConnectorTableFunction;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import java.util.List;

/**
 * A table function of the catalog {@code weft}. One whose schema is {@link #SCHEMA} can be called without
 * qualification. Its handle and splits travel to the workers as JSON.
 */
public interface TableFunction extends ConnectorTableFunction {
    String SCHEMA = "system";

    /** The class of the handles that {@code analyze} returns, which no other function may share. */
    Class<? extends ConnectorTableFunctionHandle> handleType();

    /** Returns the processors that do the function's work. It is called on the nodes that run the function. */
    TableFunctionProcessorProvider processors(ConnectorTableFunctionHandle handle);

    /**
     * Divides the work of a function without table arguments. It is called on the gateway, and the function's split
     * processor receives these parts.
     */
    default List<WorkUnit> parts(StatementScope scope, ConnectorTableFunctionHandle handle) {
        return List.of(WorkUnit.onGateway(""));
    }
}
