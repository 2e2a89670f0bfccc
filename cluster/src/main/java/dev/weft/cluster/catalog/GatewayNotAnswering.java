package dev.weft.cluster.catalog;

import dev.weft.cluster.base.ClusterException;

/** This gateway takes no part in the catalog, for a reason of its own that an operator may need to know. */
public final class GatewayNotAnswering extends ClusterException {
    /** @param reason continues a sentence after "because" */
    public GatewayNotAnswering(String reason) {
        super("This gateway is not answering, because " + reason);
    }
}
