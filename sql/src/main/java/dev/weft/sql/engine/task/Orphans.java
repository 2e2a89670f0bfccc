package dev.weft.sql.engine.task;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.base.Loop;
import dev.weft.sql.table.WeftError;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskId;
import jakarta.annotation.PreDestroy;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends the tasks of a gateway that has fallen silent. Their clients are asking another gateway by then, and would wait
 * behind their own first tries for memory and for the processor. A gateway is known by its boot id.
 */
public final class Orphans {
    private static final Duration TICK = Duration.ofSeconds(1);

    /** A gateway with a task here calls about once a tick. Ticks are counted, so that our own pause accuses nobody. */
    private static final int SILENT_TICKS_MAX = 8;

    private final Provider<SqlTaskManager> tasks;
    private final Map<TaskId, String> gateways = new ConcurrentHashMap<>();
    private final Map<String, Integer> silentTicks = new ConcurrentHashMap<>();
    private final Loop loop;

    @Inject
    Orphans(Provider<SqlTaskManager> tasks) {
        this.tasks = tasks;
        this.loop = Loop.start(Thread.ofVirtual().name("orphans"), () -> TICK, this::tick);
    }

    @PreDestroy
    public void close() {
        loop.close();
    }

    void note(TaskId task, String gateway) {
        silentTicks.put(gateway, 0);
        if (gateways.put(task, gateway) == null) {
            tasks.get().addStateChangeListener(task, state -> {
                if (state.isTerminatingOrDone()) {
                    gateways.remove(task);
                }
            });
        }
    }

    void heard(String caller) {
        silentTicks.replace(caller, 0);
    }

    private void tick() {
        for (String gateway : silentTicks.keySet()) {
            if (silentTicks.merge(gateway, 1, Integer::sum) > SILENT_TICKS_MAX
                    && silentTicks.remove(gateway, SILENT_TICKS_MAX + 1)) {
                failThoseOf(gateway);
            }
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
                                        "A node lost touch with the gateway; the statement can be retried", null));
            }
        });
    }
}
