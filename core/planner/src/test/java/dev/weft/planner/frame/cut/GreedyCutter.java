package dev.weft.planner.frame.cut;

import dev.weft.language.Operator;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The cutter of Jankov et al., "Declarative Recursive Computation on an RDBMS" (PVLDB 12(7), 2019), for comparison.
 *
 * <p>It grows a frame from a source, each time by the cheapest neighbour and all that the neighbour needs, and keeps the
 * cheapest frame that it saw between the two sizes. An edge's price is the chance that cutting it breaks a pipeline,
 * judged by the kinds of its operators. Bytes do not come into it.
 */
public record GreedyCutter(int operatorsMin, int operatorsMax, int iterationsMax) implements Cutter {
    private static final int UNASSIGNED = -1;

    @Override
    public boolean admits(int iterations, int operators) {
        return iterations <= iterationsMax;
    }

    @Override
    public int[] assign(DependencyGraph graph) {
        int[] frames = new int[graph.size()];
        Arrays.fill(frames, UNASSIGNED);
        int frame = 0;
        int left = graph.size();
        for (int source = 0; source < graph.size(); source++) {
            if (frames[source] == UNASSIGNED) {
                for (int node : grow(graph, frames, source, left)) {
                    frames[node] = frame;
                    left--;
                }
                frame++;
            }
        }
        return frames;
    }

    private SortedSet<Integer> grow(DependencyGraph graph, int[] frames, int source, int left) {
        SortedSet<Integer> frame = new TreeSet<>(List.of(source));
        SortedSet<Integer> best = frame;
        while (frame.size() < left) {
            SortedSet<Integer> cheapest = null;
            double least = Double.MAX_VALUE;
            for (int neighbour : neighbours(graph, frames, frame)) {
                SortedSet<Integer> grown = closure(graph, frames, frame, neighbour);
                double price = grown.size() <= operatorsMax ? price(graph, grown) : Double.MAX_VALUE;
                if (price < least) {
                    cheapest = grown;
                    least = price;
                }
            }
            if (cheapest == null) {
                break;
            }
            frame = cheapest;
            if (best.size() < operatorsMin || least <= price(graph, best)) {
                best = frame;
            }
        }
        return best;
    }

    /** The frame's consumers, and the next source in case none of them fits. */
    private static SortedSet<Integer> neighbours(DependencyGraph graph, int[] frames, SortedSet<Integer> frame) {
        SortedSet<Integer> neighbours = new TreeSet<>();
        frame.forEach(node -> Arrays.stream(graph.consumers(node)).forEach(neighbours::add));
        for (int node = frame.first(); node < graph.size(); node++) {
            if (frames[node] == UNASSIGNED && !frame.contains(node)) {
                neighbours.add(node);
                break;
            }
        }
        neighbours.removeAll(frame);
        return neighbours;
    }

    /** All that a node needs before it can run. The search stops as soon as that is too large. */
    private SortedSet<Integer> closure(DependencyGraph graph, int[] frames, SortedSet<Integer> frame, int neighbour) {
        SortedSet<Integer> grown = new TreeSet<>(frame);
        Deque<Integer> wanted = new ArrayDeque<>(List.of(neighbour));
        while (!wanted.isEmpty() && grown.size() <= operatorsMax) {
            int node = wanted.pop();
            if (frames[node] == UNASSIGNED && grown.add(node)) {
                Arrays.stream(graph.predecessors(node)).forEach(wanted::push);
            }
        }
        return grown;
    }

    private static double price(DependencyGraph graph, SortedSet<Integer> frame) {
        double price = 0;
        for (int node : frame) {
            for (int consumer : graph.consumers(node)) {
                if (!frame.contains(consumer)) {
                    price += price(graph.operator(node), graph.operator(consumer)) / graph.consumers(node).length;
                }
            }
        }
        return price;
    }

    /** An aggregate ends a pipeline anyway. A cut between two joins almost always breaks one. */
    private static double price(Operator producer, Operator consumer) {
        if (producer instanceof Operator.Product || producer instanceof Operator.Reduce) {
            return 0;
        }
        boolean join = producer.inputs().size() > 1;
        if (join && consumer instanceof Operator.Reduce) {
            return 1;
        }
        return join && consumer.inputs().size() > 1 ? 0.95 : 0.5;
    }
}
