package dev.weft.planner.layout;

/**
 * What the planner knows of a node.
 *
 * @param flops what one core does in a second, in a large matrix product
 * @param memoryBytes the node's budget for training
 * @param linkFactor what its links cost it, as a multiple of the cluster's {@link Costs}
 */
public record Machine(double flops, int cores, long memoryBytes, double linkFactor) {
    public Machine(double flops, int cores, long memoryBytes) {
        this(flops, cores, memoryBytes, 1);
    }

    /** The seconds that it spends on links which cost the typical node this much arithmetic. */
    public double linkSeconds(double linkFlops) {
        return linkFlops * linkFactor / flops;
    }

    public double totalFlops() {
        return flops * cores;
    }
}
