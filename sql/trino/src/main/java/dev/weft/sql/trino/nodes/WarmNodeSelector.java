package dev.weft.sql.trino.nodes;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Duty;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.reuse.SharedResults;
import io.airlift.slice.XxHash64;
import io.trino.Session;
import io.trino.execution.RemoteTask;
import io.trino.execution.scheduler.BucketNodeMap;
import io.trino.execution.scheduler.NodeMap;
import io.trino.execution.scheduler.NodeSelector;
import io.trino.execution.scheduler.NodeSelectorFactory;
import io.trino.execution.scheduler.SplitPlacementResult;
import io.trino.execution.scheduler.UniformNodeSelector;
import io.trino.execution.scheduler.UniformNodeSelectorFactory;
import io.trino.metadata.Split;
import io.trino.node.InternalNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Gathers results on the gateway, and runs narrow stages on the same few workers each time. A worker picked at random
 * has cold code and no open connections, and can take seconds to collect what the scans produced in a fraction of one.
 *
 * @param narrow whether all that follows the scans is so little that the gateway does it
 * @param avoidsGateway whether it is sick or about to leave. Trino cannot do without it, but it should not write or spill
 * @param sharesResults whether the statement has {@link SharedResults}, whose uses must all meet on the gateway
 * @param costlyQueries how many are running. The warm nodes are enough for each to have its own, as far as the cluster allows
 */
public record WarmNodeSelector(
        NodeSelector uniform, boolean narrow, boolean avoidsGateway, boolean sharesResults, int costlyQueries)
        implements NodeSelector {
    private static final int WARM_NODES_MIN = 8;

    public record Factory(
            UniformNodeSelectorFactory uniform,
            SmallStatements small,
            SharedResults shared,
            NodeWarmup warmup,
            InternalNode gateway,
            ClusterNode cluster)
            implements NodeSelectorFactory {
        @Inject
        public Factory {}

        @Override
        public NodeSelector createNodeSelector(Session session) {
            Optional<InternalNode> only =
                    small.contains(session.getQueryId()) ? Optional.of(gateway) : warmup.nodeFor(session.getUser());
            if (only.isPresent()) {
                return new SingleNodeView(only.get(), gateway);
            }
            NodeSelector all = uniform.createNodeSelector(session);
            boolean avoid = !cluster.membership()
                            .verdict(gateway.getNodeIdentifier())
                            .without(Ailment.STARTING)
                            .isFitFor(Duty.QUERIES)
                    && !all.allNodes().stream().allMatch(gateway::equals);
            if (avoid && all.allNodes().contains(gateway)) {
                leaveOutGateway(all);
            }
            return new WarmNodeSelector(
                    all,
                    small.isNarrow(session.getQueryId()),
                    avoid,
                    shared.areUsedBy(session.getQueryId()),
                    small.costlyRunning());
        }

        /** A selector can give coordinators only the work that no other node can do. It is told that this is the only one. */
        private void leaveOutGateway(NodeSelector selector) {
            AtomicReference<Supplier<NodeMap>> view = PrivateField.<AtomicReference<Supplier<NodeMap>>>of(
                            UniformNodeSelector.class, "nodeMap")
                    .get(selector);
            Supplier<NodeMap> everyone = view.get();
            view.set(() -> {
                NodeMap nodes = everyone.get();
                return new NodeMap(
                        nodes.getNodesByHostAndPort(),
                        nodes.getNodesByHost(),
                        nodes.getWorkersByNetworkPath(),
                        Set.of(gateway.getNodeIdentifier()));
            });
            PrivateField.of(UniformNodeSelector.class, "includeCoordinator").set(selector, false);
        }
    }

    @Override
    public List<InternalNode> selectRandomNodes(int limit) {
        InternalNode gateway = selectCurrentNode();
        if ((limit == 1 || narrow) && !avoidsGateway || limit == 1 && sharesResults) {
            return List.of(gateway);
        }
        // Each gateway ranks the workers differently, and so has its own favourites.
        List<InternalNode> warm = allNodes().stream()
                .sorted(Comparator.comparingLong(node -> XxHash64.hash(node.longHashCode() ^ gateway.longHashCode())))
                .limit(Math.max((long) limit * Math.max(1, costlyQueries), WARM_NODES_MIN))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(warm);
        return List.copyOf(warm.subList(0, Math.min(limit, warm.size())));
    }

    @Override
    public List<InternalNode> selectRandomNodes(int limit, Set<InternalNode> excluded) {
        return uniform.selectRandomNodes(limit, excluded);
    }

    @Override
    public void lockDownNodes() {
        uniform.lockDownNodes();
    }

    @Override
    public List<InternalNode> allNodes() {
        return uniform.allNodes();
    }

    @Override
    public InternalNode selectCurrentNode() {
        return uniform.selectCurrentNode();
    }

    @Override
    public SplitPlacementResult computeAssignments(Set<Split> splits, List<RemoteTask> tasks) {
        return uniform.computeAssignments(splits, tasks);
    }

    @Override
    public SplitPlacementResult computeAssignments(Set<Split> splits, List<RemoteTask> tasks, BucketNodeMap buckets) {
        return uniform.computeAssignments(splits, tasks, buckets);
    }
}
