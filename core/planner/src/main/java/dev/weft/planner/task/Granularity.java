package dev.weft.planner.task;

import dev.weft.planner.layout.Layout;

/** How often a task runs in an iteration. */
public enum Granularity {
    ONCE,
    /** Once for each micro-batch. Other nodes are waiting for such tasks. */
    MICRO_BATCH,
    /**
     * Once for each group of micro-batches. Nobody needs such tasks before the update, so they fill the pipeline's
     * bubbles.
     */
    GROUP;

    /** Slices begin at multiples of this many rows of the batch. */
    public int rows(Layout layout) {
        return switch (this) {
            case ONCE -> Integer.MAX_VALUE;
            case MICRO_BATCH -> layout.microBatch();
            case GROUP -> layout.groupRows();
        };
    }
}
