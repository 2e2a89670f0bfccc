package dev.weft.sql.connector.scope;

import dev.weft.sql.extension.function.TableFunction;
import dev.weft.sql.extension.table.TableProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.List;

/** Finds what Trino's handles stand for. */
public record Directory(
        Scopes scopes, List<TableProvider> providers, List<TableFunction> functions, Listings listings) {
    public Scope scope(ConnectorTransactionHandle transaction, ConnectorSession session) {
        return scopes.of(transaction, session);
    }

    public Names names(ConnectorTransactionHandle transaction, ConnectorSession session) {
        return new Names(scope(transaction, session), providers, listings);
    }

    public TableProvider provider(String name) {
        return providers.stream()
                .filter(provider -> provider.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public TableFunction function(ConnectorTableFunctionHandle handle) {
        return functions.stream()
                .filter(function -> function.handleType().isInstance(handle))
                .findFirst()
                .orElseThrow();
    }
}
