package dev.weft.planner.frame.cut;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Random orders in which every node follows its predecessors. */
final class TopologicalOrders {
    private TopologicalOrders() {}

    /** An order that keeps each frame's nodes together, and mostly runs a node as soon as its last input is there. */
    static int[] shuffled(DependencyGraph graph, int[] frames, Random random) {
        int[] missing = IntStream.range(0, graph.size())
                .map(node -> graph.predecessors(node).length)
                .toArray();
        List<List<Integer>> ready = new ArrayList<>();
        for (int node = 0; node < graph.size(); node++) {
            while (ready.size() <= frames[node]) {
                ready.add(new ArrayList<>());
            }
            if (missing[node] == 0) {
                ready.get(frames[node]).add(node);
            }
        }
        double wandering = random.nextDouble();
        int[] order = new int[graph.size()];
        int placed = 0;
        for (List<Integer> candidates : ready) {
            Collections.shuffle(candidates, random);
            while (!candidates.isEmpty()) {
                if (random.nextDouble() < wandering) {
                    Collections.swap(candidates, random.nextInt(candidates.size()), candidates.size() - 1);
                }
                int node = candidates.removeLast();
                order[placed++] = node;
                for (int successor : graph.successors(node)) {
                    if (--missing[successor] == 0) {
                        ready.get(frames[successor]).add(successor);
                    }
                }
            }
        }
        return order;
    }
}
