package dev.weft.sql.spi.function;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.Optional;

/**
 * The handle of a table function that changes nothing, and whose rows follow from its input and from what it read in the statement's
 * snapshot. Its rows may be shared among equal statements, and the handle itself may serve later ones.
 */
public interface RepeatableHandle extends ConnectorTableFunctionHandle {
    /** The SQL expressions that the function evaluates by itself, which may yet depend on the time or on chance. */
    Optional<String> ownExpressions();
}
