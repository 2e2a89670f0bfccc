package dev.weft.sql.spi;

import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.PageCodec;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.spi.web.Probe;
import dev.weft.sql.spi.web.WebService;
import io.trino.spi.Plugin;
import io.trino.spi.TrinoException;
import java.util.List;
import java.util.Optional;

/** Adds to the SQL that the engine understands. Every node of a cluster must be given the same extensions. */
public interface Extension {
    /**
     * Recognises a statement that is run by our own code on the gateway, before Trino's grammar sees it. It is called
     * for every statement, perhaps more than once, so it must be quick and pure. Throw a {@link TrinoException} to
     * report a syntax error.
     */
    default Optional<Command> command(String sql) {
        return Optional.empty();
    }

    default List<TableProvider> tableProviders() {
        return List.of();
    }

    default List<TableFunction<?>> tableFunctions() {
        return List.of();
    }

    /** Types, scalar and aggregate functions, and whatever else Trino's own plugins can offer. */
    default List<Plugin> plugins() {
        return List.of();
    }

    default List<WebService> webServices() {
        return List.of();
    }

    /**
     * Returns the static page at this path, if there is one. Gateways serve it to anyone, without a sign-in. This is
     * called for every GET, so it must be quick.
     *
     * @param path the path without its first slash
     */
    default Optional<WebService.Response> page(String path) {
        return Optional.empty();
    }

    default List<Probe> probes() {
        return List.of();
    }

    /** The engine calls this once on every node, before it accepts work. */
    default void nodeStarted(RowExpressions expressions) {}

    /** It is called at the same time. */
    default void pagesAreWrittenBy(PageCodec codec) {}

    /** The engine calls this once on each gateway, before it accepts clients. */
    default void gatewayStarted(InternalQueries queries) {}
}
