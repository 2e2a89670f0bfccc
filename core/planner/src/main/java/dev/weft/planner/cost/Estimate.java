package dev.weft.planner.cost;

import dev.weft.planner.frame.ValueProperties;
import dev.weft.tensor.Summation;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one iteration is expected to cost.
 *
 * @param roundTripSeconds how long one micro-batch takes to pass through idle nodes, forward and back
 */
public record Estimate(
        List<NodeLoad> nodes,
        double roundTripSeconds,
        long blockOperations,
        Map<SentKind, Long> bytesByKind,
        InFlight inFlight,
        List<MemorySaving> savings) {
    /**
     * The factor by which a real round trip is longer, because a micro-batch also waits for the tasks that it finds
     * under way.
     */
    private static final double QUEUEING = 1.3;
    /** The node that sets the pace is about this much slower than was planned, and so has more work with which to fill a wait. */
    private static final double PACE_SETTER = 1.3;
    /** The share of a program's slack that can hide the round trip. The rest is used up as the nodes' speeds change. */
    private static final double USABLE_SLACK = 1.0 / 3;

    /** The properties of a value that decide how many bytes it takes on a link. */
    public record SentKind(boolean gated, boolean sparse, int bits) {
        @Override
        public String toString() {
            String kind = gated ? "gated" : sparse ? "sparse" : "dense";
            if (bits == ValueProperties.Form.INTEGER_BITS) {
                return kind + " integers";
            }
            return kind + (bits < Summation.FLOAT32_BITS ? " and narrow (" + bits + " significant bits)" : "");
        }
    }

    /**
     * The shares of the batch that a node may have under way, and that it finishes with at a time.
     *
     * @param slack how many further batches it may work on meanwhile
     */
    public record InFlight(double window, double group, int slack) {}

    /**
     * The time of an iteration. The node that sets the pace is idle from when it passes the last micro-batch back until
     * the first of the next iteration reaches it: one round trip. It fills that with the gradients that it has put off,
     * as far as they go. Through a window, no more rows pass in a round trip than it holds. With slack it has whole
     * iterations to fill the wait with, and they share what is left of it.
     */
    public double seconds() {
        double trip = roundTripSeconds * (1 - 1.0 / nodes.size());
        double seconds = nodes.stream()
                .mapToDouble(node -> node.busySeconds()
                        + unfilled(trip, node.deferredSeconds() + USABLE_SLACK * inFlight.slack() * node.busySeconds())
                                / (1 + inFlight.slack()))
                .max()
                .orElseThrow();
        // On a single node too, no number of cores makes an iteration shorter than one micro-batch's way through it.
        seconds = nodes.size() == 1 ? Math.max(seconds, roundTripSeconds) : seconds;
        return inFlight.window() < 1
                ? Math.max(seconds, (QUEUEING * trip + inFlight.group() * busiestSeconds()) / inFlight.window())
                : seconds;
    }

    /**
     * The part of a round trip that deferred work does not fill. The first node waits for its own last rows to come
     * back, which their gradient cannot fill.
     */
    private double unfilled(double trip, double deferred) {
        double atTheHead = trip - deferred * (1 - inFlight.group());
        return Math.max(0, Math.max(QUEUEING * trip - PACE_SETTER * deferred * inFlight.window(), atTheHead));
    }

    public boolean spills() {
        return savings.stream().anyMatch(saving -> saving.kind() != MemorySaving.Kind.RECOMPUTE);
    }

    public Estimate plus(List<MemorySaving> others) {
        return new Estimate(
                nodes,
                roundTripSeconds,
                blockOperations,
                bytesByKind,
                inFlight,
                Stream.concat(savings.stream(), others.stream()).toList());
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
