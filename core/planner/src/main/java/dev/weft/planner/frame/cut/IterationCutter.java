package dev.weft.planner.frame.cut;

/** One frame for each iteration, however large: what a loop around a query does. */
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
