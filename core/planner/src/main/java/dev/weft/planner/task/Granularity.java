package dev.weft.planner.task;

import dev.weft.planner.layout.Layout;

/** How often a task runs in an iteration. */
public enum Granularity {
    ONCE,
    /** For each micro-batch. Other nodes are waiting for these. */
    MICRO_BATCH,
    /** For each group of micro-batches. Nobody needs these before the update, so they fill the pipeline's bubbles. */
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
