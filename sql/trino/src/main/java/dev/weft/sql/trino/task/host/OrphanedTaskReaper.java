package dev.weft.sql.trino.task.host;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.trino.task.host.TaskCalls.Boot;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskId;
import jakarta.annotation.PreDestroy;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends the tasks of a gateway that is gone. Their clients are asking another gateway by then, and would wait behind their
 * own first tries for memory and for the processor. Membership cannot say, since a worker has that from the gateways.
 */
public final class OrphanedTaskReaper {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);
    private static final int MISSES_MAX = 3;

    private final Rpc rpc;
    private final Provider<SqlTaskManager> tasks;
    private final Map<TaskId, Boot> gateways = new ConcurrentHashMap<>();
    private final Multiset<Boot> misses = HashMultiset.create();
    private final BackgroundLoop loop;

    @Inject
    OrphanedTaskReaper(ClusterNode node, Provider<SqlTaskManager> tasks) {
        this.rpc = node.rpc();
        this.tasks = tasks;
        this.loop = BackgroundLoop.start(Thread.ofVirtual().name("orphans"), () -> PAUSE, this::askAround);
    }

    @PreDestroy
    public void close() {
        loop.close();
    }

    void note(TaskId task, Boot gateway) {
        if (gateways.put(task, gateway) == null) {
            tasks.get().addStateChangeListener(task, state -> {
                if (state.isTerminatingOrDone()) {
                    gateways.remove(task);
                }
            });
        }
    }

    private void askAround() {
        Set<Boot> owners = Set.copyOf(gateways.values());
        misses.retainAll(owners);
        for (Boot gateway : owners) {
            misses.setCount(gateway, isThere(gateway) ? 0 : misses.count(gateway) + 1);
            if (misses.count(gateway) >= MISSES_MAX) {
                failThoseOf(gateway);
            }
        }
    }

    private boolean isThere(Boot gateway) {
        try {
            return gateway.equals(rpc.call(Peer.at(gateway.address()), TaskCalls.PING, null, PING_TIMEOUT));
        } catch (RpcException _) {
            return false;
        }
    }

    /** Fails a gateway's tasks with an error that allows a restart, since the gateway may be alive after all. */
    private void failThoseOf(Boot gateway) {
        String message = "A node lost touch with the gateway; the statement can be retried";
        gateways.forEach((task, owner) -> {
            if (owner.equals(gateway)) {
                tasks.get().failTask(task, WeftError.NODE_FAILED.because(message, null));
            }
        });
    }
}
