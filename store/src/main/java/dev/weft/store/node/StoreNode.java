package dev.weft.store.node;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.store.Store;
import java.nio.file.Path;

/** One node's part of the store. */
public final class StoreNode {
    private StoreNode() {}

    /** Serves the copies in {@code store/} under the node's directory. */
    public static Store start(ClusterNode cluster, Path nodeDirectory) {
        throw new ClusterException("Not available yet");
    }
}
