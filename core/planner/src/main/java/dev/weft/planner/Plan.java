package dev.weft.planner;

import dev.weft.planner.cost.Estimate;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Machine;
import java.util.List;
import java.util.stream.IntStream;

/** A layout, and what an iteration on it is expected to cost. */
public record Plan(Layout layout, Estimate estimate) {
    public double seconds() {
        return estimate.seconds();
    }

    public boolean fits(List<Machine> offered) {
        return fullness(offered) <= 1;
    }

    /** The largest share of its memory budget that any node needs. */
    double fullness(List<Machine> offered) {
        return IntStream.range(0, layout.nodeCount())
                .mapToDouble(node -> fullness(node, offered))
                .max()
                .orElseThrow();
    }

    /** The memory that a node needs, as a share of its budget. */
    double fullness(int node, List<Machine> offered) {
        long budget = offered.get(layout.machines().get(node)).memoryBytes();
        return (double) estimate.nodes().get(node).memoryBytes() / Math.max(1, budget);
    }
}
