package dev.weft.planner.cost;

import dev.weft.language.Slot;
import dev.weft.planner.task.TaskPosition;
import java.util.Optional;

/**
 * A value that a node does not hold while it is not needed, and what that costs in each iteration.
 *
 * @param origin of the task that makes the value
 * @param slot that it comes from or goes to
 * @param packed whether it is a packed operand of that operator, rather than its result
 */
public record MemorySaving(
        Kind kind,
        int node,
        TaskPosition origin,
        boolean packed,
        Optional<Slot> slot,
        long bytes,
        double flops,
        double seconds) {
    public enum Kind {
        RECOMPUTE,
        SPILL,
        /** State that only a save still needs. It goes to disk only if that save outlasts an iteration. */
        SPILL_IF_UNSAVED
    }
}
