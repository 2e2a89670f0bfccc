package dev.weft.sql.spi.function;

import io.trino.spi.TrinoWarning;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.Optional;

/** The handle of a table function that may have something to tell the statement's client. */
public interface WarningHandle extends ConnectorTableFunctionHandle {
    Optional<TrinoWarning> warning();
}
