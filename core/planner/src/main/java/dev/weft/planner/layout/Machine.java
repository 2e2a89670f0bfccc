package dev.weft.planner.layout;

import java.util.List;

/**
 * What the planner knows of a node.
 *
 * @param flops what one core does in a second, in a large matrix product of float32
 * @param memoryBytes the node's budget for training
 */
public record Machine(double flops, int cores, long memoryBytes, String rack) {
    /** Speeds that are nearer than this factor to the median are mostly noise, and gone within a minute. */
    private static final double NOISE = 1.3;

    public Machine(double flops, int cores, long memoryBytes) {
        this(flops, cores, memoryBytes, "");
    }

    /** The same machines, of which those that differ only by noise have the same speed. */
    public static List<Machine> levelled(List<Machine> machines) {
        double median = machines.stream()
                .mapToDouble(Machine::flops)
                .sorted()
                .skip(machines.size() / 2)
                .findFirst()
                .orElse(0);
        return machines.stream()
                .map(machine -> machine.flops < NOISE * median && median < NOISE * machine.flops
                        ? machine.withFlops(median)
                        : machine)
                .toList();
    }

    public Machine withFlops(double other) {
        return new Machine(other, cores, memoryBytes, rack);
    }

    public Machine withMemoryBytes(long other) {
        return new Machine(flops, cores, other, rack);
    }

    public double totalFlops() {
        return flops * cores;
    }
}
