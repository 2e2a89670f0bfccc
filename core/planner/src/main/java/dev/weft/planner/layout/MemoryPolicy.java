package dev.weft.planner.layout;

import java.util.List;

/**
 * What a run gives up because memory is short. Spilling is not here, since a node spills by itself, and only at the
 * moment when its budget is full.
 *
 * @param window the most rows of the batch that a node has begun and not finished with, or 0 for no limit
 * @param waitsForSaves whether training waits for a version to be saved rather than hold it beside the next
 * @param repacks whether operands are packed again for each use, not kept
 */
public record MemoryPolicy(int window, boolean waitsForSaves, boolean repacks, List<Recomputed> recomputed) {
    public static final MemoryPolicy NONE = new MemoryPolicy(0, false, false, List.of());

    /**
     * A value that a node drops after its early uses, and computes again for its late ones.
     *
     * @param place its operator's, among those of an iteration that have a row for each example
     */
    public record Recomputed(int node, int place) {}

    public MemoryPolicy recomputing(List<Recomputed> values) {
        return new MemoryPolicy(window, waitsForSaves, repacks, values);
    }
}
