package dev.weft.training.input;

import dev.weft.cluster.base.ClusterException;

/** A source's query exceeded a limit or failed inside the engine, and no fault of the cluster is among the causes. It may fail so every time. */
public final class SuspectFailure extends ClusterException {
    private final boolean overALimit;

    public SuspectFailure(String message, boolean overALimit, Throwable cause) {
        super(message, cause);
        this.overALimit = overALimit;
    }

    /** Whether the query exceeded a limit, which it might not with more nodes. */
    public boolean isOverALimit() {
        return overALimit;
    }
}
