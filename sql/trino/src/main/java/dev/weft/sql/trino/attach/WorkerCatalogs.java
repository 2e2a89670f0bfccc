package dev.weft.sql.trino.attach;

import com.google.inject.Inject;
import io.trino.connector.CatalogFactory;
import io.trino.connector.CatalogHandle;
import io.trino.connector.ConnectorServices;
import io.trino.connector.WorkerDynamicCatalogManager;
import io.trino.spi.catalog.CatalogProperties;
import java.util.List;

/** A worker's catalogs, which come with its tasks. */
public final class WorkerCatalogs extends WorkerDynamicCatalogManager {
    private final AttachedConnectors attached;

    @Inject
    WorkerCatalogs(CatalogFactory factory, AttachedConnectors attached) {
        super(factory);
        this.attached = attached;
    }

    @Override
    public void ensureCatalogsLoaded(List<CatalogProperties> catalogs) {
        for (CatalogProperties catalog : catalogs) {
            if (AttachedCatalogManager.BUILT_IN.contains(catalog.name().toString())) {
                super.ensureCatalogsLoaded(List.of(catalog));
            } else {
                attached.open(catalog);
            }
        }
    }

    @Override
    public ConnectorServices getConnectorServices(CatalogHandle handle) {
        return attached.find(handle)
                .map(connector -> connector.getMaterializedConnector(handle.getType()))
                .orElseGet(() -> super.getConnectorServices(handle));
    }
}
