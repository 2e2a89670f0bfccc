package dev.weft.sql.trino.attach;

import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.api.OpenTelemetry;
import io.trino.connector.CatalogConnector;
import io.trino.connector.CatalogHandle;
import io.trino.connector.ConnectorServices;
import io.trino.spi.catalog.CatalogName;
import io.trino.spi.catalog.CatalogProperties;
import io.trino.spi.connector.CatalogVersion;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class AttachedConnectorsTest {
    private final AtomicLong nanos = new AtomicLong();
    private final List<String> shutDown = new ArrayList<>();

    /** The first connector of a node takes long to make, since its libraries are loaded then. */
    @Test
    void aConnectorThatIsStillBeingMadeIsNotShutDownForANewerVersion() throws InterruptedException {
        var begun = new CompletableFuture<Void>();
        var mayEnd = new CompletableFuture<Void>();
        var connectors = new AttachedConnectors(
                properties -> {
                    if (properties.version().toString().equals("slow")) {
                        begun.complete(null);
                        mayEnd.join();
                    }
                    return connector(properties);
                },
                Set::of,
                nanos::get);
        Thread slow = Thread.ofPlatform().start(() -> connectors.open(version("slow")));
        begun.join();
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        Thread newer = Thread.ofPlatform().start(() -> connectors.open(version("newer")));
        while (newer.isAlive() && newer.getState() != Thread.State.BLOCKED) {
            Thread.yield();
        }
        mayEnd.complete(null);
        slow.join();
        newer.join();
        assertThat(shutDown).isEmpty();

        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        connectors.open(version("newest"));
        assertThat(shutDown).containsExactlyInAnyOrder("slow", "newer");
    }

    private static CatalogProperties version(String version) {
        return new CatalogProperties(
                new CatalogName("lake"), new CatalogVersion(version), new ConnectorName("iceberg"), Map.of());
    }

    private CatalogConnector connector(CatalogProperties properties) {
        CatalogHandle handle = CatalogHandle.createRootCatalogHandle(properties.name(), properties.version());
        Connector connector = () -> shutDown.add(properties.version().toString());
        var services = new ConnectorServices(OpenTelemetry.noop().getTracer(""), handle, connector);
        return new CatalogConnector(
                handle, properties.connectorName(), services, services, services, Optional.of(properties));
    }
}
