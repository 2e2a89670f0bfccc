package dev.weft.sql.engine;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import com.google.common.collect.ImmutableList;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.connector.WeftConnector;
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
import java.util.Map;
import java.util.function.Function;

/** The catalogs that every cluster has. */
record Catalogs(Function<ConnectorContext, Connector> weft) implements Plugin {
    private static final String MEMORY = "memory";

    @Override
    public Iterable<ConnectorFactory> getConnectorFactories() {
        ConnectorFactory memory =
                new MemoryPlugin().getConnectorFactories().iterator().next();
        String memoryLimit = System.getProperty(
                "weft.memory-catalog-size", Runtime.getRuntime().maxMemory() / 16 + "B");
        return ImmutableList.<ConnectorFactory>builder()
                .add(new Factory(WeftConnector.NAME, weft))
                .add(new Factory(
                        MEMORY,
                        context -> memory.create(MEMORY, Map.of("memory.max-data-per-node", memoryLimit), context)))
                .addAll(new TpchPlugin().getConnectorFactories())
                .addAll(new TpcdsPlugin().getConnectorFactories())
                .build();
    }

    /** Workers create a catalog when a gateway's first task for it arrives, once for each distinct set of properties. */
    static void create(CatalogManager catalogs, ClusterNode gateway) {
        Map<String, Map<String, String>> properties = Map.of(
                WeftConnector.NAME,
                Map.of(),
                "tpch",
                Map.of(),
                "tpcds",
                Map.of(),
                // Each gateway numbers its memory tables by itself, so their rows must be kept apart on the workers.
                MEMORY,
                Map.of("gateway", gateway.bootId()));
        properties.forEach((name, values) ->
                catalogs.createCatalog(new CatalogName(name), new ConnectorName(name), values, false));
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
