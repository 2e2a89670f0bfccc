package dev.weft.planner.frame.cut;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The cuts that the fewest bytes cross, by trying every way to grow the set of finished nodes. For small graphs only. */
public record ExactCutter(int operatorsMax) implements Cutter {
    public static final int NODES_MAX = 18;

    @Override
    public boolean admits(int iterations, int operators) {
        return iterations == 1;
    }

    @Override
    public int[] assign(DependencyGraph graph) {
        int size = graph.size();
        if (size > NODES_MAX) {
            throw new IllegalArgumentException(
                    "an exact search takes at most " + NODES_MAX + " operators, not " + size);
        }
        int[] predecessors = IntStream.range(0, size)
                .map(node -> mask(graph.predecessors(node)))
                .toArray();
        int[] consumers = IntStream.range(0, size)
                .map(node -> mask(graph.consumers(node)))
                .toArray();
        // Ascending order puts every set after its subsets.
        int[] closedSets = IntStream.range(0, 1 << size)
                .filter(set -> members(set).allMatch(node -> (predecessors[node] & ~set) == 0))
                .toArray();
        long[] cheapest = new long[1 << size];
        int[] previous = new int[1 << size];
        for (int end = 1; end < closedSets.length; end++) {
            int done = closedSets[end];
            int stillWanted = mask(
                    members(done).filter(node -> (consumers[node] & ~done) != 0).toArray());
            cheapest[done] = Long.MAX_VALUE;
            for (int start = 0; start < end; start++) {
                int before = closedSets[start];
                if ((before & ~done) == 0 && Integer.bitCount(done & ~before) <= operatorsMax) {
                    long bytes = cheapest[before];
                    for (int leaving = stillWanted & ~before; leaving != 0; leaving &= leaving - 1) {
                        bytes += graph.price(Integer.numberOfTrailingZeros(leaving));
                    }
                    if (bytes < cheapest[done]) {
                        cheapest[done] = bytes;
                        previous[done] = before;
                    }
                }
            }
        }
        // A node's frame is the number of cuts that come before it.
        int[] frames = new int[size];
        int all = (1 << size) - 1;
        for (int done = previous[all]; done != 0; done = previous[done]) {
            members(all & ~done).forEach(node -> frames[node]++);
        }
        return frames;
    }

    private static int mask(int[] nodes) {
        return Arrays.stream(nodes).map(node -> 1 << node).sum();
    }

    private static IntStream members(int set) {
        return IntStream.range(0, Integer.SIZE - Integer.numberOfLeadingZeros(set))
                .filter(node -> (set >> node & 1) != 0);
    }
}
