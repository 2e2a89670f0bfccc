package dev.weft.sql.trino.task.host;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.sql.trino.task.host.TaskHost.Ending;
import io.trino.execution.TaskId;
import io.trino.server.TaskUpdateRequest;
import java.util.function.Supplier;

/** Lets other nodes use this one as a {@link TaskHost}. */
public final class TaskService {
    private final LocalTaskHost host;
    private final TaskCalls taskCalls;
    private final MemoryCalls memoryCalls;
    private final PlanningThreads heavy;
    private final OrphanedTaskReaper orphanedTaskReaper;
    private final NodePatience patience;

    @Inject
    TaskService(
            LocalTaskHost host,
            TaskCalls taskCalls,
            MemoryCalls memoryCalls,
            PlanningThreads heavy,
            OrphanedTaskReaper orphanedTaskReaper,
            NodePatience patience) {
        this.patience = patience;
        this.orphanedTaskReaper = orphanedTaskReaper;
        this.host = host;
        this.taskCalls = taskCalls;
        this.memoryCalls = memoryCalls;
        this.heavy = heavy;
    }

    public void serve(ClusterNode node) {
        Rpc rpc = node.rpc();
        TaskCalls.Boot self = TaskCalls.Boot.of(node);
        rpc.handleWithBytes(TaskCalls.UPDATE, call -> {
            TaskId task = TaskId.valueOf(call.value().task());
            orphanedTaskReaper.note(task, call.value().gateway());
            patience.grant(task.queryId(), call.value().patience());
            return reply(task, () -> host.update(task, taskCalls.decode(call.data(), TaskUpdateRequest.class)));
        });
        rpc.handleWithBytes(TaskCalls.WATCH, call -> {
            TaskId task = TaskId.valueOf(call.value().task());
            host.awaitChange(task, call.value().seen());
            return reply(task, () -> host.report(task, call.value().seen()));
        });
        rpc.handleWithBytes(TaskCalls.END, call -> {
            host.end(TaskId.valueOf(call.value()), taskCalls.decode(call.data(), Ending.class));
            return RpcMessage.of(null);
        });
        rpc.handleWithBytes(
                TaskCalls.READ,
                call -> TaskCalls.pack(host.read(
                        TaskId.valueOf(call.value().task()), call.value().cursor())));
        rpc.handle(TaskCalls.RELEASE, release -> {
            host.release(TaskId.valueOf(release.task()), release.buffer());
            return null;
        });
        rpc.handle(TaskCalls.PING, _ -> self);
        memoryCalls.serve();
    }

    /**
     * Computes and encodes an answer in one turn of a thread, because on a node that trains, each hand-over between
     * threads waits for the core.
     */
    private RpcMessage<Void> reply(TaskId task, Supplier<?> answer) {
        return new RpcMessage<>(null, heavy.get(task, () -> taskCalls.encode(answer.get())));
    }
}
