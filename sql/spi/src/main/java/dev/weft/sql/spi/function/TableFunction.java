package dev.weft.sql.spi.function;

import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.statement.WorkUnit;
import io.trino.spi.function.table.AbstractConnectorTableFunction;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.ReturnTypeSpecification;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import java.util.List;

/**
 * A table function of the catalog {@code weft}. It is in the schema {@link #SCHEMA}, so it can be called without
 * qualification. Its handle and splits travel to the workers as JSON.
 *
 * @param <H> the class of the handles that {@code analyze} returns, which no other function may share
 */
public abstract class TableFunction<H extends ConnectorTableFunctionHandle> extends AbstractConnectorTableFunction {
    public static final String SCHEMA = "system";

    private final Class<H> handleType;

    protected TableFunction(
            String name,
            Class<H> handleType,
            List<ArgumentSpecification> arguments,
            ReturnTypeSpecification result,
            String description) {
        super(SCHEMA, name, arguments, result, description);
        this.handleType = handleType;
    }

    /** Returns the processors that do the function's work. It is called on the nodes that run the function. */
    protected abstract TableFunctionProcessorProvider processors(H handle);

    /**
     * Divides the work of a function without table arguments. It is called on the gateway, and the function's split
     * processor receives these parts.
     */
    protected List<WorkUnit> parts(StatementScope scope, H handle) {
        return List.of(WorkUnit.onGateway(""));
    }

    /** Whether the handle is one of this function's. The two methods below accept no other. */
    public final boolean owns(ConnectorTableFunctionHandle handle) {
        return handleType.isInstance(handle);
    }

    public final TableFunctionProcessorProvider processorsFor(ConnectorTableFunctionHandle handle) {
        return processors(handleType.cast(handle));
    }

    public final List<WorkUnit> partsFor(StatementScope scope, ConnectorTableFunctionHandle handle) {
        return parts(scope, handleType.cast(handle));
    }
}
