package dev.weft.cluster.catalog;

import dev.weft.cluster.base.ClusterException;

/** No majority of the gateways answered in time. A commit that ends this way may or may not take effect. */
public sealed class CatalogUnavailable extends ClusterException {
    public CatalogUnavailable(String message) {
        super(message);
    }

    public CatalogUnavailable(String message, Throwable cause) {
        super(message, cause);
    }

    /**
     * An outage that struck after a transaction had been sent, so that it may have taken effect. Some callers must tell
     * that from an outage before the commit.
     */
    public static final class DuringCommit extends CatalogUnavailable {
        DuringCommit(CatalogUnavailable outage) {
            super(
                    "The statement may or may not have taken effect: no majority of the gateways, or of their witnesses, answered in time",
                    outage);
        }
    }
}
