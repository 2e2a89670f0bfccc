package dev.weft.sql.engine;

import com.google.inject.Inject;
import dev.weft.sql.table.WeftError;
import io.trino.execution.NodeTaskMap;
import io.trino.execution.RemoteTask;
import io.trino.node.InternalNode;
import io.trino.util.FinalizerService;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The tasks that this gateway has started. Those of a node that died are failed at once, so that their queries restart. */
final class RunningTasks extends NodeTaskMap {
    private final LiveNodes nodes;
    private final Map<RemoteTask, Start> tasks = new ConcurrentHashMap<>();

    private record Start(InternalNode node, Optional<String> bootId, long nanos) {}

    @Inject
    RunningTasks(FinalizerService finalizer, LiveNodes nodes) {
        super(finalizer);
        this.nodes = nodes;
    }

    @Override
    public void addTask(InternalNode node, RemoteTask task) {
        super.addTask(node, task);
        tasks.put(task, new Start(node, nodes.bootId(node.getNodeIdentifier()), System.nanoTime()));
        task.addStateChangeListener(status -> {
            if (status.state().isDone()) {
                tasks.remove(task);
            }
        });
    }

    void failThoseOfDeadNodes() {
        tasks.forEach((task, start) -> {
            if (start.bootId().isEmpty() || !start.bootId().equals(nodes.bootId(task.getNodeId()))) {
                tasks.remove(task);
                task.failLocallyImmediately(WeftError.NODE_FAILED.because(
                        "Node %s failed; the statement can be retried"
                                .formatted(start.node().getHostAndPort()),
                        null));
            }
        });
    }

    Set<InternalNode> nodesBusyFor(Duration duration) {
        long now = System.nanoTime();
        return tasks.values().stream()
                .filter(start -> now - start.nanos() >= duration.toNanos())
                .map(Start::node)
                .collect(Collectors.toSet());
    }
}
