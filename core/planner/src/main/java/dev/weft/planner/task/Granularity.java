package dev.weft.planner.task;

import dev.weft.planner.layout.Layout;

/** How often a task runs in an iteration. */
public enum Granularity {
    ONCE,
    /** The task runs once for each micro-batch, and other nodes are waiting for its result. */
    MICRO_BATCH,
    /**
     * The task runs once for each group of micro-batches. Nothing needs its result before the weights are updated, so it runs while the node
     * would otherwise be idle.
     */
    GROUP;

    /** Returns how many rows of the batch one run of such a task covers. */
    public int rows(Layout layout) {
        return switch (this) {
            case ONCE -> Integer.MAX_VALUE;
            case MICRO_BATCH -> layout.microBatch();
            case GROUP -> layout.groupRows();
        };
    }
}
