package dev.weft.planner.frame.cut;

import dev.weft.algebra.Operator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The operators that compute, as nodes numbered so that each comes after its inputs. Reading a slot or a batch is left
 * out, because any frame can do that again for free.
 */
public final class Dependencies {
    private final List<Operator> operators;
    private final int[] positions;
    private final long[] prices;
    private final int[][] inputs;
    private final int[][] consumers;

    private Dependencies(List<Operator> operators, BitSet free) {
        this.operators = operators;
        positions = IntStream.range(0, operators.size())
                .filter(id -> computes(operators.get(id)))
                .toArray();
        prices = Arrays.stream(positions)
                .mapToLong(id -> free.get(id) ? 0 : operators.get(id).shape().bytes())
                .toArray();
        inputs = Arrays.stream(positions)
                .mapToObj(id -> operators.get(id).inputs().stream()
                        .mapToInt(input -> Arrays.binarySearch(positions, input))
                        .filter(node -> node >= 0)
                        .distinct()
                        .toArray())
                .toArray(int[][]::new);
        int[] counts = new int[size()];
        Arrays.stream(inputs).flatMapToInt(Arrays::stream).forEach(input -> counts[input]++);
        consumers = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int node = size() - 1; node >= 0; node--) {
            for (int input : inputs[node]) {
                consumers[input][--counts[input]] = node;
            }
        }
    }

    /** @param free the operators whose values cost nothing to carry over a cut */
    public static Dependencies of(List<Operator> operators, BitSet free) {
        return new Dependencies(operators, free);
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

    int[] inputs(int node) {
        return inputs[node];
    }

    int[] consumers(int node) {
        return consumers[node];
    }
}
