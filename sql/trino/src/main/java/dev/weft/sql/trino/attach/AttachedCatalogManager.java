package dev.weft.sql.trino.attach;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.WeftError;
import io.airlift.log.Logger;
import io.trino.connector.CatalogConnector;
import io.trino.connector.CatalogFactory;
import io.trino.connector.CatalogHandle;
import io.trino.connector.ConnectorServices;
import io.trino.connector.CoordinatorDynamicCatalogManager;
import io.trino.connector.system.GlobalSystemConnector;
import io.trino.metadata.Catalog;
import io.trino.server.ForStartup;
import io.trino.spi.catalog.CatalogName;
import io.trino.spi.catalog.CatalogProperties;
import io.trino.spi.catalog.CatalogStore;
import io.trino.spi.connector.ConnectorName;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * A gateway's catalogs. The attached ones are looked up in the cluster's record by each statement that names one, so all
 * gateways agree on them, and a connector is made only when it is first needed.
 */
public final class AttachedCatalogManager extends CoordinatorDynamicCatalogManager {
    public static final Set<String> BUILT_IN = Set.of("weft", "system", "tpch", "tpcds", "memory");

    private final dev.weft.cluster.catalog.Catalog records;
    private final CatalogStore versions;
    private final AttachedConnectors attached;

    private final Membership membership;
    private volatile Outage outage;

    private record Outage(CatalogUnavailable failure, Deadline forgotten) {}

    @Inject
    AttachedCatalogManager(
            ClusterNode node,
            CatalogStore store,
            CatalogFactory factory,
            AttachedConnectors attached,
            @ForStartup Executor executor) {
        super(store, factory, executor);
        this.records = node.catalog();
        this.membership = node.membership();
        this.versions = store;
        this.attached = attached;
    }

    @Override
    public Set<CatalogName> getCatalogNames() {
        Set<CatalogName> names = new HashSet<>(super.getCatalogNames());
        AttachedCatalog.all(snapshot()).forEach(catalog -> names.add(new CatalogName(catalog.name())));
        return names;
    }

    @Override
    public Optional<Catalog> getCatalog(CatalogName name) {
        if (BUILT_IN.contains(name.toString())) {
            return super.getCatalog(name);
        }
        return AttachedCatalog.find(snapshot(), name.toString()).map(catalog -> {
            CatalogProperties properties = versions.createCatalogProperties(
                    name, new ConnectorName(catalog.connector()), catalog.properties());
            try {
                return attached.open(properties).getCatalog();
            } catch (RuntimeException e) {
                // Throwing would fail every listing of catalogs, for every user.
                Logger.get(AttachedCatalogManager.class).warn("Cannot open the catalog %s: %s", name, e.getMessage());
                return new UnopenedCatalog(
                        properties, e, super.getConnectorServices(GlobalSystemConnector.CATALOG_HANDLE));
            }
        });
    }

    /** Called when this gateway gets a task, which another gateway may have planned. */
    @Override
    public void ensureCatalogsLoaded(List<CatalogProperties> catalogs) {
        for (CatalogProperties catalog : catalogs) {
            if (BUILT_IN.contains(catalog.name().toString())) {
                super.ensureCatalogsLoaded(List.of(catalog));
            } else {
                attached.open(catalog);
            }
        }
    }

    @Override
    public Optional<CatalogProperties> getCatalogProperties(CatalogHandle handle) {
        return attached.find(handle)
                .map(CatalogConnector::getCatalogProperties)
                .orElseGet(() -> super.getCatalogProperties(handle));
    }

    @Override
    public ConnectorServices getConnectorServices(CatalogHandle handle) {
        return attached.find(handle)
                .map(connector -> connector.getMaterializedConnector(handle.getType()))
                .orElseGet(() -> super.getConnectorServices(handle));
    }

    /**
     * The cluster's records. Those that a gateway last knew will not do, since a catalog may have been dropped. A listing
     * looks many times, so once a look has waited in vain, the next ones fail at once while there is still no leader.
     */
    private Snapshot snapshot() {
        Outage known = outage;
        if (known != null && !known.forgotten.passed() && membership.leader().isEmpty()) {
            throw WeftError.ofCommand(known.failure);
        }
        try {
            return records.snapshot();
        } catch (CatalogUnavailable e) {
            outage = new Outage(e, Deadline.after(CatalogRetries.PATIENCE.multipliedBy(4)));
            throw WeftError.ofCommand(e);
        }
    }
}
