package dev.weft.planner.frame.cut;

/** A cutter that makes one frame of each iteration, however large, as a loop around a query would. */
public record IterationCutter() implements Cutter {
    @Override
    public boolean admits(int iterations, int operators) {
        return iterations == 1;
    }

    @Override
    public int[] assign(DependencyGraph graph) {
        return new int[graph.size()];
    }
}
