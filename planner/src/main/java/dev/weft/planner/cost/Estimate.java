package dev.weft.planner.cost;

import java.util.List;

/**
 * What one iteration is expected to cost.
 *
 * @param roundTripSeconds how long one micro-batch takes to pass through idle nodes, forward and back
 */
public record Estimate(List<NodeLoad> nodes, double roundTripSeconds, long blockOperations) {
    /**
     * The first node has a third of its work, the forward pass, to do before it needs the first micro-batch back.
     * Gradients that were put off fill the gap at the other end. So only a longer round trip leaves a bubble.
     */
    private static final double HIDDEN_ROUND_TRIP = 1.0 / 3;

    public double seconds() {
        double busiest = busiestSeconds();
        double bubble = Math.max(0, roundTripSeconds - HIDDEN_ROUND_TRIP * busiest);
        return busiest + bubble * (1 - 1.0 / nodes.size());
    }

    public double busiestSeconds() {
        return nodes.stream().mapToDouble(NodeLoad::busySeconds).max().orElseThrow();
    }

    public double meanSeconds() {
        return nodes.stream().mapToDouble(NodeLoad::busySeconds).average().orElseThrow();
    }

    public long networkBytes() {
        return nodes.stream().mapToLong(NodeLoad::bytesSent).sum();
    }

    public int maxFanIn() {
        return nodes.stream().mapToInt(NodeLoad::fanIn).max().orElseThrow();
    }

    public long maxMemoryBytes() {
        return nodes.stream().mapToLong(NodeLoad::memoryBytes).max().orElseThrow();
    }
}
