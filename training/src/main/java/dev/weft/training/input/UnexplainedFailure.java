package dev.weft.training.input;

import dev.weft.cluster.base.ClusterException;

/** A source's query failed inside the engine, and no fault of the cluster is among the causes. It may fail so every time. */
public final class UnexplainedFailure extends ClusterException {
    public UnexplainedFailure(String message, Throwable cause) {
        super(message, cause);
    }
}
