package dev.weft.sql.trino.nodes;

import com.google.common.collect.ImmutableMultimap;
import com.google.common.util.concurrent.Futures;
import io.trino.execution.RemoteTask;
import io.trino.execution.scheduler.BucketNodeMap;
import io.trino.execution.scheduler.NodeSelector;
import io.trino.execution.scheduler.SplitPlacementResult;
import io.trino.metadata.Split;
import io.trino.node.InternalNode;
import java.util.List;
import java.util.Set;

/** Shows the scheduler a cluster of one node, for {@link SmallStatements} and {@link NodeWarmup}. */
record SingleNodeView(InternalNode node, InternalNode gateway) implements NodeSelector {
    @Override
    public void lockDownNodes() {}

    @Override
    public List<InternalNode> allNodes() {
        return List.of(node);
    }

    @Override
    public InternalNode selectCurrentNode() {
        return gateway;
    }

    @Override
    public List<InternalNode> selectRandomNodes(int limit, Set<InternalNode> excluded) {
        return excluded.contains(node) ? List.of() : allNodes();
    }

    @Override
    public SplitPlacementResult computeAssignments(Set<Split> splits, List<RemoteTask> tasks) {
        return new SplitPlacementResult(
                Futures.immediateVoidFuture(),
                ImmutableMultimap.<InternalNode, Split>builder()
                        .putAll(node, splits)
                        .build());
    }

    @Override
    public SplitPlacementResult computeAssignments(Set<Split> splits, List<RemoteTask> tasks, BucketNodeMap buckets) {
        return computeAssignments(splits, tasks);
    }
}
