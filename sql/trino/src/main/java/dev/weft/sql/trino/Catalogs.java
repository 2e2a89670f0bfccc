package dev.weft.sql.trino;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import com.google.common.collect.ImmutableList;
import dev.weft.sql.tables.connector.WeftConnector;
import dev.weft.sql.trino.heap.ReplayedTextPool;
import io.trino.connector.ConnectorServicesProvider;
import io.trino.connector.InMemoryCatalogStore;
import io.trino.metadata.CatalogManager;
import io.trino.plugin.memory.MemoryPlugin;
import io.trino.plugin.tpcds.TpcdsPlugin;
import io.trino.plugin.tpch.TpchPlugin;
import io.trino.spi.Plugin;
import io.trino.spi.TrinoException;
import io.trino.spi.catalog.CatalogName;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.connector.ConnectorName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The catalogs that every cluster has. */
record Catalogs(Function<ConnectorContext, Connector> weft) implements Plugin {
    private static final String MEMORY = "memory";

    /**
     * The size of the catalog {@code memory}, which exists only if this property is set. It gives benchmarks something
     * to compare with, and is no faster on the whole: TPC-H took 33.8 s on it, and 19.1 s on stored tables. It is off
     * because each gateway numbers memory tables by itself, and two would mix their rows on the workers. Set it only
     * for a benchmark through one gateway. See journal/sql-engine.md.
     */
    private static final Optional<String> MEMORY_SIZE =
            Optional.ofNullable(System.getProperty("weft.memory-catalog-size"));

    @Override
    public Iterable<ConnectorFactory> getConnectorFactories() {
        ReplayedTextPool.install();
        ConnectorFactory memory =
                new MemoryPlugin().getConnectorFactories().iterator().next();

        return ImmutableList.<ConnectorFactory>builder()
                .add(new Factory(WeftConnector.NAME, weft))
                .add(new Factory(
                        MEMORY,
                        context -> memory.create(
                                MEMORY, Map.of("memory.max-data-per-node", MEMORY_SIZE.orElseThrow()), context)))
                .addAll(new TpchPlugin().getConnectorFactories())
                .addAll(new TpcdsPlugin().getConnectorFactories())
                .build();
    }

    /** Creates the catalogs on a gateway. */
    static void create(CatalogManager catalogs) {
        Stream.concat(
                        Stream.of(WeftConnector.NAME, "tpch", "tpcds"),
                        MEMORY_SIZE.stream().map(_ -> MEMORY))
                .forEach(name ->
                        catalogs.createCatalog(new CatalogName(name), new ConnectorName(name), Map.of(), false));
    }

    /** A worker creates the other catalogs when their first task arrives, but it merges tables' files without any task. */
    static void createOnWorker(ConnectorServicesProvider catalogs) {
        catalogs.ensureCatalogsLoaded(List.of(new InMemoryCatalogStore()
                .createCatalogProperties(
                        new CatalogName(WeftConnector.NAME), new ConnectorName(WeftConnector.NAME), Map.of())));
    }

    private record Factory(String name, Function<ConnectorContext, Connector> connector) implements ConnectorFactory {
        @Override
        public String getName() {
            return name;
        }

        @Override
        public Connector create(String catalog, Map<String, String> properties, ConnectorContext context) {
            if (!catalog.equals(name)) {
                throw new TrinoException(NOT_SUPPORTED, "Catalogs cannot be added");
            }
            return connector.apply(context);
        }
    }
}
