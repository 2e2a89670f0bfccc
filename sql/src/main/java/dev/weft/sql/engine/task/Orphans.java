package dev.weft.sql.engine.task;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.table.WeftError;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends the tasks of a gateway as soon as it is down. Their clients are asking another gateway by then, and would wait behind
 * their own first tries for memory and for the processor.
 */
final class Orphans {
    private final Provider<SqlTaskManager> tasks;
    private final Map<TaskId, String> gateways = new ConcurrentHashMap<>();

    @Inject
    Orphans(ClusterNode node, Provider<SqlTaskManager> tasks) {
        this.tasks = tasks;
        node.membership().onChange(change -> {
            if (!change.alive() && gateways.containsValue(change.nodeId())) {
                Thread.startVirtualThread(() -> failThoseOf(change.nodeId()));
            }
        });
    }

    void note(TaskId task, String gateway) {
        if (gateways.put(task, gateway) == null) {
            tasks.get().addStateChangeListener(task, state -> {
                if (state.isTerminatingOrDone()) {
                    gateways.remove(task);
                }
            });
        }
    }

    /** The gateway may be alive after all, and then restarts the statement. */
    private void failThoseOf(String gateway) {
        gateways.forEach((task, owner) -> {
            if (owner.equals(gateway)) {
                tasks.get()
                        .failTask(
                                task,
                                WeftError.NODE_FAILED.because(
                                        "The gateway seemed to have failed; the statement can be retried", null));
            }
        });
    }
}
