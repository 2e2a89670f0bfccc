package dev.weft.planner.frame.cut;

import dev.weft.language.Operator;
import dev.weft.language.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The operators that compute, as nodes numbered so that each comes after its predecessors. Reading a slot or a batch is
 * left out, because any frame can do that again for free.
 *
 * <p>A node's predecessors are its inputs and, if it fills a slot, the earlier nodes that read the slot's old value.
 * Otherwise a cut could leave both values alive, and the larger part of a model is such slots.
 */
public final class DependencyGraph {
    private final List<Operator> operators;
    private final int[] positions;
    private final long[] prices;
    private final int[][] consumers;
    private final int[][] predecessors;
    private final int[][] successors;

    /** @param exports each slot that is filled, and the operator that computes its value */
    public DependencyGraph(List<Operator> operators, Map<Slot, Integer> exports) {
        this.operators = operators;
        positions = IntStream.range(0, operators.size())
                .filter(id -> computes(operators.get(id)))
                .toArray();
        // What is exported outlives its frame wherever the cuts fall, so it costs nothing more.
        Set<Integer> exported = Set.copyOf(exports.values());
        prices = Arrays.stream(positions)
                .mapToLong(id ->
                        exported.contains(id) ? 0 : operators.get(id).shape().bytes())
                .toArray();
        int[][] inputs = Arrays.stream(positions)
                .mapToObj(id -> nodes(operators.get(id).inputs()))
                .toArray(int[][]::new);
        consumers = reversed(inputs);
        predecessors = inputs.clone();
        earlierReaders(exports).forEach((writer, readers) -> {
            readers.addAll(operators.get(writer).inputs());
            predecessors[Arrays.binarySearch(positions, writer)] = nodes(readers);
        });
        successors = reversed(predecessors);
    }

    public static boolean computes(Operator operator) {
        return !(operator instanceof Operator.Read || operator instanceof Operator.Batch);
    }

    public int size() {
        return positions.length;
    }

    /** Where a node is in the list of all operators. */
    public int position(int node) {
        return positions[node];
    }

    /** The bytes that must outlive their frame: each value counts once, however many frames read it. */
    public long cutBytes(int[] frames) {
        return IntStream.range(0, size())
                .filter(node -> Arrays.stream(consumers[node]).anyMatch(consumer -> frames[consumer] != frames[node]))
                .mapToLong(this::price)
                .sum();
    }

    Operator operator(int node) {
        return operators.get(positions[node]);
    }

    long price(int node) {
        return prices[node];
    }

    int[] consumers(int node) {
        return consumers[node];
    }

    int[] predecessors(int node) {
        return predecessors[node];
    }

    int[] successors(int node) {
        return successors[node];
    }

    private Map<Integer, List<Integer>> earlierReaders(Map<Slot, Integer> exports) {
        Map<Integer, List<Integer>> readers = new HashMap<>();
        for (int id : positions) {
            for (int input : operators.get(id).inputs()) {
                if (operators.get(input) instanceof Operator.Read read && exports.getOrDefault(read.slot(), id) > id) {
                    readers.computeIfAbsent(exports.get(read.slot()), _ -> new ArrayList<>())
                            .add(id);
                }
            }
        }
        return readers;
    }

    private int[] nodes(List<Integer> ids) {
        return ids.stream()
                .mapToInt(id -> Arrays.binarySearch(positions, id))
                .filter(node -> node >= 0)
                .distinct()
                .toArray();
    }

    private static int[][] reversed(int[][] edges) {
        int[] counts = new int[edges.length];
        Arrays.stream(edges).flatMapToInt(Arrays::stream).forEach(target -> counts[target]++);
        int[][] reversed = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int node = edges.length - 1; node >= 0; node--) {
            for (int target : edges[node]) {
                reversed[target][--counts[target]] = node;
            }
        }
        return reversed;
    }
}
