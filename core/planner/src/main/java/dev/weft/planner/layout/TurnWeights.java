package dev.weft.planner.layout;

import java.util.List;

/**
 * How readily each node takes {@link Turns}. Of the nodes that share a sum, each finishes micro-batches in proportion to its weight and its
 * terms. New weights move no tile and change no bit, so each iteration can have its own.
 *
 * @param byNode from 1 to {@link #MAX}. A node beyond the list's end has the {@link #USUAL} weight
 */
public record TurnWeights(List<Integer> byNode) {
    public static final int USUAL = 32;
    public static final int MAX = 3 * USUAL;
    public static final TurnWeights EVEN = new TurnWeights(List.of());

    public TurnWeights {
        byNode = List.copyOf(byNode);
        if (byNode.stream().anyMatch(weight -> weight < 1 || weight > MAX)) {
            throw new IllegalArgumentException("A weight for turns must be from 1 to " + MAX);
        }
    }

    public int of(int node) {
        return node < byNode.size() ? byNode.get(node) : USUAL;
    }
}
