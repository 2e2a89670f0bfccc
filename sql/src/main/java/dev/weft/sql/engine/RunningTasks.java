package dev.weft.sql.engine;

import com.google.inject.Inject;
import dev.weft.sql.table.WeftError;
import io.trino.execution.NodeTaskMap;
import io.trino.execution.RemoteTask;
import io.trino.node.InternalNode;
import io.trino.server.remotetask.HttpRemoteTask;
import io.trino.util.FinalizerService;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The tasks that this gateway has started. Those of a node that died are failed at once, so that their queries restart. */
final class RunningTasks extends NodeTaskMap {
    private static final Method STOP_WAITING = stopWaiting();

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
        task.addFinalTaskInfoListener(_ -> tasks.remove(task));
    }

    void failThoseOfDeadNodes() {
        tasks.forEach((task, start) -> {
            if (start.bootId().isEmpty() || !start.bootId().equals(nodes.bootId(task.getNodeId()))) {
                tasks.remove(task);
                giveUp(
                        task,
                        WeftError.NODE_FAILED.because(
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

    private static void giveUp(RemoteTask task, Throwable cause) {
        task.failLocallyImmediately(cause);
        try {
            STOP_WAITING.invoke(task, cause);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A query ends only when each of its tasks has made a last report, and Trino has no public way to stop waiting for one. */
    private static Method stopWaiting() {
        try {
            Method method = HttpRemoteTask.class.getDeclaredMethod("fatalUnacknowledgedFailure", Throwable.class);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException("This version of Trino is not supported", e);
        }
    }
}
