package dev.weft.sql.trino.attach;

import io.trino.connector.CatalogHandle;
import io.trino.connector.ConnectorServices;
import io.trino.metadata.Catalog;
import io.trino.metadata.CatalogMetadata.SecurityManagement;
import io.trino.metadata.CatalogStatus;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.catalog.CatalogProperties;
import java.util.Optional;

/** An attached catalog whose connector could not be made. It is listed, and a statement that names it is told what to do. */
final class UnopenedCatalog extends Catalog {
    private final String reason;

    /** The engine's constructor insists on a connector. The stand-in is never used, since every use is verified first. */
    UnopenedCatalog(CatalogProperties properties, RuntimeException failure, ConnectorServices standIn) {
        super(
                properties.name(),
                CatalogHandle.createRootCatalogHandle(properties.name(), properties.version()),
                properties.connectorName(),
                standIn,
                standIn,
                standIn,
                CatalogStatus.FAILING);
        // The user's rights have not been checked yet, and other failures may name the catalog's location.
        reason = failure instanceof Credentials.OtherSecret ? failure.getMessage() : "The gateway's log says why";
    }

    @Override
    public void verify() {
        throw new TrinoException(
                StandardErrorCode.CATALOG_NOT_AVAILABLE,
                "Cannot open the catalog '%s'. %s".formatted(getCatalogName(), reason));
    }

    @Override
    public boolean isFailed() {
        return true;
    }

    @Override
    public Optional<SecurityManagement> getSecurityManagement() {
        return Optional.empty();
    }
}
