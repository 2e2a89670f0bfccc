package dev.weft.planner.layout;

import dev.weft.planner.layout.ArithmeticProfile.Load;
import dev.weft.planner.layout.Tiler.Share;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Shares out the nodes among the heavy matrices. Nodes stand in a line and matrices in another, both measured in work,
 * so a node may serve the end of one matrix and the start of the next, and any number of nodes can be kept busy.
 */
public final class StageAssigner {
    private StageAssigner() {}

    /**
     * @param nodes in line
     * @param snap a border between matrices moves to a border between nodes if that is within this part of a node;
     *     a sliver of a matrix costs more in traffic than it gives in arithmetic
     * @return for each load, its nodes
     */
    public static List<List<Share>> pipeline(List<Load> loads, List<Share> nodes, double snap) {
        double[] ends = new double[nodes.size() + 1];
        for (int node = 0; node < nodes.size(); node++) {
            ends[node + 1] = ends[node] + nodes.get(node).weight();
        }
        double capacity = ends[nodes.size()];
        double work = loads.stream().mapToDouble(Load::flops).sum();
        List<List<Share>> stages = new ArrayList<>();
        double done = 0;
        double from = 0;
        int first = 0;
        for (Load load : loads) {
            done += load.flops();
            double exact = done / work * capacity;
            double snapped = snap(exact, ends, first, snap);
            double to = load == loads.getLast() ? capacity : Math.max(from, snapped > from ? snapped : exact);
            List<Share> stage = new ArrayList<>();
            while (first < nodes.size() - 1 && ends[first + 1] <= from) {
                first++;
            }
            for (int node = first; node < nodes.size() && ends[node] < to; node++) {
                double weight = Math.min(to, ends[node + 1]) - Math.max(from, ends[node]);
                if (weight > 0) {
                    stage.add(new Share(nodes.get(node).node(), weight));
                }
            }
            stages.add(stage.isEmpty() ? List.of(nodes.get(first)) : stage);
            from = to;
        }
        return stages;
    }

    private static double snap(double point, double[] ends, int first, double snap) {
        int node = first;
        while (node < ends.length - 2 && ends[node + 1] < point) {
            node++;
        }
        double part = (point - ends[node]) / (ends[node + 1] - ends[node]);
        if (Math.min(part, 1 - part) > snap) {
            return point;
        }
        return part < 0.5 ? ends[node] : ends[node + 1];
    }

    /** Orders nodes of unequal speed so that the borders between matrices fall close to borders between nodes. */
    public static List<Integer> lineUp(List<Load> loads, double[] speeds) {
        List<Integer> fastestFirst = IntStream.range(0, speeds.length)
                .boxed()
                .sorted(Comparator.comparingDouble(node -> -speeds[node]))
                .toList();
        if (loads.isEmpty()) {
            return fastestFirst;
        }
        double capacityPerFlop = IntStream.range(0, speeds.length)
                        .mapToDouble(node -> speeds[node])
                        .sum()
                / loads.stream().mapToDouble(Load::flops).sum();
        double[] lacking = loads.stream()
                .mapToDouble(load -> load.flops() * capacityPerFlop)
                .toArray();
        List<List<Integer>> stages = new ArrayList<>();
        PriorityQueue<Integer> neediest = new PriorityQueue<>(
                Comparator.<Integer>comparingDouble(stage -> -lacking[stage]).thenComparing(stage -> stage));
        for (int stage = 0; stage < loads.size(); stage++) {
            stages.add(new ArrayList<>());
            neediest.add(stage);
        }
        for (int node : fastestFirst) {
            int stage = neediest.remove();
            stages.get(stage).add(node);
            lacking[stage] -= speeds[node];
            neediest.add(stage);
        }
        return stages.stream().flatMap(List::stream).toList();
    }
}
