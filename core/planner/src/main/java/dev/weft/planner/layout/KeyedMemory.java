package dev.weft.planner.layout;

/**
 * How much of a node's budget the rows of keyed tables may take. Those beyond it are kept in a file on the node's disk. The
 * planner and the executor both ask here, so that they agree.
 */
public final class KeyedMemory {
    /** Other state needs room for its next version, its gradient, its packed copies and the activations. */
    private static final int BYTES_PER_STATE_BYTE = 5;

    private KeyedMemory() {}

    /**
     * The most that keyed rows may take of one budget.
     *
     * @param stateBytes the part of all other state that falls to this budget
     */
    public static long bytesMax(long budgetBytes, long stateBytes) {
        return Math.clamp(budgetBytes - BYTES_PER_STATE_BYTE * stateBytes, budgetBytes / 16, budgetBytes / 3 * 2);
    }

    /** @param stateBytes all of the model's other state */
    public static long bytesMax(long budgetBytes, long stateBytes, Layout layout) {
        return bytesMax(budgetBytes, stateBytes / layout.nodesPerReplica());
    }
}
