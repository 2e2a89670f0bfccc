package dev.weft.training.job.layout;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.planner.layout.LinkCosts;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** The cost of the cluster's links as its last large job measured it, kept in the catalog for the next. */
final class LinkCalibration {
    private static final String KEY = "costs";
    private static final long BYTES_PER_NODE_MIN = 2_000_000_000L;

    /** The most by which one job may move the figure, since analysts' queries look like slow links. */
    private static final double CHANGE_MAX = 2;

    private LinkCalibration() {}

    static Optional<LinkCosts> stored(Snapshot snapshot) {
        return snapshot.get(KEY, LinkCosts.class);
    }

    /** @param assumed the costs that the profiles' expectations came from */
    static Optional<Transaction> learn(Snapshot snapshot, LinkCosts assumed, List<NodeProfile> nodes) {
        long bytes =
                nodes.stream().mapToLong(node -> node.profile().bytesSent()).sum();
        if (nodes.isEmpty() || bytes / nodes.size() < BYTES_PER_NODE_MIN) {
            return Optional.empty();
        }
        double seconds = sum(nodes, NodeProfile::otherSeconds) / sum(nodes, NodeProfile::computeSeconds);
        double expected = sum(nodes, node -> node.expected().networkSeconds())
                / sum(nodes, node -> node.expected().computeSeconds());
        LinkCosts learned = assumed.times(Math.clamp(seconds / expected, 1 / CHANGE_MAX, CHANGE_MAX));
        return Optional.of(Transaction.on(snapshot).put(KEY, learned).build());
    }

    private static double sum(List<NodeProfile> nodes, ToDoubleFunction<NodeProfile> value) {
        return nodes.stream().mapToDouble(value).sum();
    }
}
