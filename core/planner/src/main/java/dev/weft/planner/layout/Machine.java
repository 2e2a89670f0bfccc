package dev.weft.planner.layout;

/**
 * What the planner knows of a node.
 *
 * @param flops what one core does in a second, in a large matrix product of float32
 * @param memoryBytes the node's budget for training
 */
public record Machine(double flops, int cores, long memoryBytes) {

    public double totalFlops() {
        return flops * cores;
    }
}
