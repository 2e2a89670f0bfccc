package dev.weft.sql.tables.connector.scope;

import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.table.TableProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.List;

/** Finds what Trino's handles stand for. */
public record HandleResolver(
        OpenScopes scopes, List<TableProvider> providers, List<TableFunction<?>> functions, TableListings listings) {
    public ConnectorScope scope(ConnectorTransactionHandle transaction, ConnectorSession session) {
        return scopes.of(transaction, session);
    }

    public NameResolver names(ConnectorTransactionHandle transaction, ConnectorSession session) {
        return new NameResolver(scope(transaction, session), providers, listings);
    }

    public TableProvider provider(String name) {
        return providers.stream()
                .filter(provider -> provider.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public TableFunction<?> function(ConnectorTableFunctionHandle handle) {
        return functions.stream()
                .filter(function -> function.owns(handle))
                .findFirst()
                .orElseThrow();
    }
}
