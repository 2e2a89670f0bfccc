package dev.weft.training.input;

import dev.weft.cluster.base.ClusterException;

/** A source's query exceeded a limit or failed inside the engine, and no fault of the cluster is among the causes. It may fail so every time. */
public final class SuspectFailure extends ClusterException {
    public SuspectFailure(String message, Throwable cause) {
        super(message, cause);
    }
}
