package dev.weft.cluster.catalog;

import dev.weft.cluster.base.ClusterException;

/** No majority of the gateways answered in time. A commit that ends this way may or may not take effect. */
public final class CatalogUnavailable extends ClusterException {
    public CatalogUnavailable(String message) {
        super(message);
    }

    public CatalogUnavailable(String message, Throwable cause) {
        super(message, cause);
    }
}
