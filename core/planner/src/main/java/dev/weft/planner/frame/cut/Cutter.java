package dev.weft.planner.frame.cut;

/** Decides how many iterations are planned together, and where they are cut. It must be deterministic. */
public interface Cutter {
    /**
     * Whether so many iterations, with so many computing operators, may be unrolled together. A single iteration always
     * may.
     */
    boolean admits(int iterations, int operators);

    /** The frame of each node, counted from 0 without gaps. No node is in an earlier frame than its predecessors. */
    int[] assign(DependencyGraph graph);
}
