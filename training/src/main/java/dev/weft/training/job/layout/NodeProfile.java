package dev.weft.training.job.layout;

import dev.weft.cluster.rpc.Address;
import dev.weft.executor.Activity;
import dev.weft.executor.CriticalPath;
import dev.weft.executor.RunProfile;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.Machine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a node was expected to do in an iteration, and what it did in some whole iterations.
 *
 * @param place its position in the layout
 * @param machine as the plan assumed it
 */
public record NodeProfile(int place, Address node, Machine machine, NodeLoad expected, RunProfile profile) {
    /** The seconds of an iteration along its critical path, by what they went to. Each node has one that ends with it, and this is their mean. */
    public static Map<String, Double> criticalPath(List<NodeProfile> nodes) {
        Map<String, Double> seconds = new LinkedHashMap<>();
        for (NodeProfile node : nodes) {
            for (CriticalPath.Part part : CriticalPath.Part.values()) {
                seconds.merge(
                        describe(part),
                        node.perIteration(node.profile.path().getOrDefault(part, 0.0)) / nodes.size(),
                        Double::sum);
            }
            seconds.merge("on the wire", node.perIteration(node.profile.wireSeconds()) / nodes.size(), Double::sum);
        }
        return seconds;
    }

    private static String describe(CriticalPath.Part part) {
        return switch (part) {
            case ROWS -> "arithmetic of micro-batches";
            case CODING -> "encoding and decoding";
            case UPDATE -> "gradients and update";
            case QUEUE -> "behind a node's other work";
            case OUTBOX -> "waiting to be sent";
            case HELD -> "waiting for batches, grants and saves";
        };
    }

    public double perIteration(double total) {
        return total / Math.max(1, profile.iterations());
    }

    /**
     * How long an iteration would take this node if it never had to wait. Its links also work while it waits, and that
     * time would then no longer be free.
     */
    public double neededSeconds() {
        double elapsed = perIteration(profile.elapsedSeconds());
        double busy = perIteration(profile.busySeconds());
        return busy + (elapsed - busy) / elapsed * Math.min(elapsed, expected.networkSeconds());
    }

    /** Processor time of the kernels in an iteration. */
    double computeSeconds() {
        double kernels = profile.seconds(Activity.PRODUCTS)
                + profile.seconds(Activity.ELEMENTWISE)
                + profile.seconds(Activity.PACKING);
        return perIteration(kernels) / profile.threads();
    }

    /** The rest of the time that it needs: mostly the links, and all that the operating system does for them. */
    double otherSeconds() {
        return Math.max(0, neededSeconds() - computeSeconds());
    }
}
