package dev.weft.planner.task;

import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.MicroBatches;
import dev.weft.tensor.Span;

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

    /** The most rows that a slice has. */
    public int rows(Layout layout) {
        return switch (this) {
            case ONCE -> Integer.MAX_VALUE;
            case MICRO_BATCH -> layout.microBatch();
            case GROUP -> layout.groupRows();
        };
    }

    /** The slice that holds a row. It may reach beyond the batch. */
    public Span around(int row, Layout layout) {
        return slicing(layout).around(row);
    }

    MicroBatches slicing(Layout layout) {
        return this == MICRO_BATCH ? layout.microBatches() : MicroBatches.even(rows(layout));
    }
}
