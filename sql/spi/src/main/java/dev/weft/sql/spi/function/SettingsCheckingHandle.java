package dev.weft.sql.spi.function;

import dev.weft.sql.spi.query.ClientSetting;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The handle of a table function that may refuse an input whose values depend on the client's settings. */
public interface SettingsCheckingHandle extends ConnectorTableFunctionHandle {
    /**
     * Is called while the statement is planned, and throws to refuse it.
     *
     * @param dependencies finds what each of the required columns depends on, in their order
     */
    void checkSettings(Supplier<List<Set<ClientSetting>>> dependencies);
}
