package dev.weft.planner.frame.cut;

import dev.weft.language.Cancellation;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Takes as many whole iterations as fit in a frame, and cuts inside an iteration only if it does not fit.
 *
 * <p>For one order of the operators, dynamic programming finds the cuts that the fewest bytes cross. The search is
 * over orders. Each round shuffles the operators within the present frames, which keeps the present cuts possible, and
 * cuts again; now and then it starts afresh. Its effort is counted in steps, not in time, so it is deterministic.
 *
 * @param operatorsMax that compute, in one frame, besides a copy for each slot whose old value is read after its new one is made
 */
public record ByteCutter(int operatorsMax, int iterationsMax) implements Cutter {
    public static final ByteCutter DEFAULT = new ByteCutter(2_000, 4);

    private static final long STEPS_MAX = 200_000_000;
    private static final int ROUNDS_MAX = 1_500;
    private static final int ROUNDS_PER_START = 10;

    public ByteCutter {
        if (operatorsMax < 1 || iterationsMax < 1) {
            throw new IllegalArgumentException("a frame must be able to hold something");
        }
    }

    @Override
    public boolean admits(int iterations, int operators) {
        return iterations <= iterationsMax && operators <= operatorsMax;
    }

    @Override
    public int[] assign(DependencyGraph graph) {
        int[] uncut = new int[graph.size()];
        if (graph.size() <= operatorsMax) {
            return uncut;
        }
        int[] best = cut(graph, IntStream.range(0, graph.size()).toArray());
        long bestBytes = graph.cutBytes(best);
        int[] current = best;
        Random random = new Random(0);
        // Ordering a node costs about as much as a hundred steps of the dynamic program.
        long rounds = Math.clamp(STEPS_MAX / ((long) graph.size() * (operatorsMax + 100)), 1, ROUNDS_MAX);
        for (int round = 0; round < rounds && bestBytes > 0; round++) {
            current = cut(
                    graph,
                    TopologicalOrders.shuffled(
                            graph, round % ROUNDS_PER_START == ROUNDS_PER_START - 1 ? uncut : current, random));
            long bytes = graph.cutBytes(current);
            if (bytes < bestBytes) {
                best = current;
                bestBytes = bytes;
            }
        }
        return best;
    }

    /** Finds the cheapest cuts of one order. Of equally cheap ones, it prefers longer frames. */
    private int[] cut(DependencyGraph graph, int[] order) {
        int size = order.length;
        int[] ranks = new int[size];
        IntStream.range(0, size).forEach(rank -> ranks[order[rank]] = rank);
        long[] prices = Arrays.stream(order).mapToLong(graph::price).toArray();
        int[] lastUses = Arrays.stream(order)
                .map(node -> Arrays.stream(graph.consumers(node))
                        .map(consumer -> ranks[consumer])
                        .max()
                        .orElse(0))
                .toArray();

        long[] cheapest = new long[size + 1];
        int[] starts = new int[size + 1];
        for (int end = 1; end <= size; end++) {
            Cancellation.pass();
            long least = Long.MAX_VALUE;
            long leaving = 0;
            for (int start = end - 1; start >= Math.max(0, end - operatorsMax); start--) {
                leaving += lastUses[start] >= end ? prices[start] : 0;
                if (cheapest[start] + leaving <= least) {
                    least = cheapest[start] + leaving;
                    starts[end] = start;
                }
            }
            cheapest[end] = least;
        }

        int[] frames = new int[size];
        int fromLast = 0;
        for (int end = size; end > 0; end = starts[end], fromLast++) {
            for (int rank = starts[end]; rank < end; rank++) {
                frames[order[rank]] = fromLast;
            }
        }
        int last = fromLast - 1;
        return Arrays.stream(frames).map(frame -> last - frame).toArray();
    }
}
