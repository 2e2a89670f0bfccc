package dev.weft.training.input;

import dev.weft.cluster.base.ClusterException;

/** A source's query needs a file of which no copy is left. */
public final class LostSource extends ClusterException {
    public LostSource(String message, Throwable cause) {
        super(message, cause);
    }
}
