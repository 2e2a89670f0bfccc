package dev.weft.planner.layout;

/**
 * What the planner knows of a node.
 *
 * @param flops what one core does in a second, in a large matrix product
 * @param memoryBytes the node's budget for training
 */
public record Machine(double flops, int cores, long memoryBytes) {
    /** How much of a budget the rows of keyed tables may take. Those beyond it are kept in a file on the node's disk. */
    public static long keyedBytesMax(long budgetBytes) {
        return budgetBytes / 3 * 2;
    }

    public double totalFlops() {
        return flops * cores;
    }
}
