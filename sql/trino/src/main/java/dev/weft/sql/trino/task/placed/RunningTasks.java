package dev.weft.sql.trino.task.placed;

import com.google.common.collect.Multimap;
import com.google.inject.Inject;
import com.google.inject.Singleton;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.trino.admission.Pace;
import dev.weft.sql.trino.admission.QueryOrigin;
import dev.weft.sql.trino.nodes.LiveNodes;
import dev.weft.sql.trino.task.host.NodePatience;
import dev.weft.sql.trino.task.host.TaskHosts;
import dev.weft.sql.trino.task.host.TaskLocations;
import io.airlift.concurrent.BoundedExecutor;
import io.airlift.units.DataSize;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.SystemSessionProperties;
import io.trino.execution.ExecutionFailureInfo;
import io.trino.execution.NodeTaskMap.PartitionedSplitCountTracker;
import io.trino.execution.RemoteTask;
import io.trino.execution.RemoteTaskFactory;
import io.trino.execution.TaskId;
import io.trino.execution.TaskInfo;
import io.trino.execution.buffer.OutputBuffers;
import io.trino.metadata.Split;
import io.trino.node.InternalNode;
import io.trino.operator.TaskStats;
import io.trino.server.DynamicFilterService;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.sql.planner.PlanFragment;
import io.trino.sql.planner.plan.DynamicFilterId;
import io.trino.sql.planner.plan.PlanNodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tasks that this gateway has placed. Those of a node that died are failed at once, so that their queries restart. */
@Singleton
public final class RunningTasks implements RemoteTaskFactory {
    private static final int LISTENER_THREADS_MAX = 200;

    private final LiveNodes nodes;
    private final TaskHosts hosts;
    private final DynamicFilterService filters;
    private final Pace pace;
    private final NodePatience patience;
    private final Map<RemoteTask, Start> tasks = new ConcurrentHashMap<>();
    private final Executor listeners = new BoundedExecutor(
            Executors.newCachedThreadPool(
                    Thread.ofPlatform().daemon().name("task-listener-", 0).factory()),
            LISTENER_THREADS_MAX);

    private record Start(InternalNode node, Optional<String> bootId, long nanos, boolean ofSystem) {}

    @Inject
    RunningTasks(LiveNodes nodes, TaskHosts hosts, DynamicFilterService filters, Pace pace, NodePatience patience) {
        this.patience = patience;
        this.nodes = nodes;
        this.hosts = hosts;
        this.filters = filters;
        this.pace = pace;
    }

    @Override
    public RemoteTask createRemoteTask(
            Session session,
            Span span,
            TaskId id,
            InternalNode node,
            boolean speculative,
            PlanFragment fragment,
            Map<PlanNodeId, ConnectorTableCredentials> credentials,
            Multimap<PlanNodeId, Split> splits,
            OutputBuffers buffers,
            PartitionedSplitCountTracker splitsOfNode,
            Set<DynamicFilterId> filtersWanted,
            Optional<DataSize> estimatedMemory,
            boolean summary) {
        Address address = nodes.addressOf(node);
        TaskInfo initial = TaskInfo.createInitialTask(
                id,
                TaskLocations.of(address, id),
                node.getNodeIdentifier(),
                speculative,
                Optional.empty(),
                new TaskStats(Instant.now(), null));
        boolean ofSystem = QueryOrigin.isSystem(session);
        boolean ofAScan = ofSystem && session.getSystemProperty(InternalQuery.REPEATABLE, Boolean.class);
        if (ofAScan) {
            patience.beginScan(id.queryId());
        }
        PlacedTask task = new PlacedTask(
                new TaskAssignment(id, session, fragment, credentials, summary, filters),
                hosts.at(address),
                new TaskStatusTracker(initial, listeners, failure -> {
                    if (ofAScan && WeftError.NODE_FAILED.toErrorCode().equals(failure.errorCode())) {
                        patience.loseScan(id.queryId());
                    }
                    learnFrom(address, failure, ofSystem);
                }),
                new Outbox(fragment::isPartitionedSources, buffers),
                new SplitQueue(
                        splitsOfNode, SystemSessionProperties.getMaxUnacknowledgedSplitsPerTask(session), listeners),
                ofSystem ? _ -> {} : nanos -> pace.heard(address, nanos));
        task.addSplits(splits);
        filters.registerDynamicFilterConsumer(id.queryId(), id.attemptId(), filtersWanted, task::addFilters);
        tasks.put(task, new Start(node, nodes.bootId(node.getNodeIdentifier()), System.nanoTime(), ofSystem));
        task.addFinalTaskInfoListener(_ -> tasks.remove(task));
        return task;
    }

    public void failThoseOfDeadNodes() {
        tasks.forEach((task, start) -> {
            Optional<String> now = nodes.bootId(task.getNodeId());
            // A node that is down may be back in a moment, so a patient task leaves it to its own calls to give up.
            boolean dead = start.bootId().isEmpty()
                    || (now.isEmpty() ? patience.of(task.getTaskId().queryId()) == 0 : !now.equals(start.bootId()));
            // Only the system's own tasks are moved off a stuck node. A client's task may be what holds the threads,
            // and would do the same to the next node.
            if (dead || (start.ofSystem() && nodes.isAvoidedAsStuck(start.node()))) {
                task.failLocallyImmediately(WeftError.NODE_FAILED.because(
                        "Node %s failed; the statement can be retried".formatted(nodes.addressOf(start.node())), null));
            }
        });
    }

    public Set<InternalNode> nodesBusyFor(Duration duration) {
        long now = System.nanoTime();
        return tasks.values().stream()
                .filter(start -> now - start.nanos() >= duration.toNanos())
                .map(Start::node)
                .collect(Collectors.toSet());
    }

    /** Training repeats a query that failed, and must not send it again to a node whose heap had no room for it. */
    private void learnFrom(Address host, ExecutionFailureInfo failure, boolean ofSystem) {
        boolean outOfMemory = Stream.concat(Stream.of(failure), failure.suppressed().stream())
                .anyMatch(thrown -> OutOfMemoryError.class.getName().equals(thrown.type()));
        if (ofSystem && outOfMemory) {
            nodes.noteBrokenLink(nodes.self(), host);
        } else {
            noteBrokenLink(host, failure);
        }
    }

    /**
     * Records a broken link, if that is why a task failed: it could not reach another node, or this gateway could not
     * reach it.
     */
    private void noteBrokenLink(Address host, ExecutionFailureInfo failure) {
        if (failure.remoteHost() != null) {
            Address silent = Address.parse(failure.remoteHost().toString());
            nodes.noteBrokenLink(silent.equals(host) ? nodes.self() : host, silent);
        }
    }
}
