package dev.weft.sql.trino.task.host;

import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.execution.TaskId;
import io.trino.execution.TaskStatus;
import io.trino.operator.PageTooLargeException;
import io.trino.server.TaskUpdateRequest;

/** The tasks of another node, reached through its {@link TaskService}. */
record RemoteTaskHost(TaskRpc rpc, TaskCalls calls, TaskCalls.Boot self, NodePatience patience) implements TaskHost {
    @Override
    public TaskStatus update(TaskId task, TaskUpdateRequest update) {
        RpcMessage<TaskCalls.Update> request = new RpcMessage<>(
                new TaskCalls.Update(task.toString(), self, patience.of(task.queryId())), calls.encode(update));
        return calls.decode(call(task, TaskCalls.UPDATE, request).data(), TaskStatus.class);
    }

    @Override
    public Report watch(TaskId task, Seen seen) {
        RpcMessage<TaskCalls.Watch> request = RpcMessage.of(new TaskCalls.Watch(task.toString(), seen));
        return calls.decode(call(task, TaskCalls.WATCH, request).data(), Report.class);
    }

    @Override
    public void end(TaskId task, Ending ending) {
        call(task, TaskCalls.END, new RpcMessage<>(task.toString(), calls.encode(ending)));
    }

    @Override
    public Output read(TaskId task, Cursor cursor) {
        return TaskCalls.unpack(call(task, TaskCalls.READ, RpcMessage.of(new TaskCalls.Read(task.toString(), cursor))));
    }

    @Override
    public void release(TaskId task, int buffer) {
        call(task, TaskCalls.RELEASE, RpcMessage.of(new TaskCalls.Release(task.toString(), buffer)));
    }

    private <Q, R> RpcMessage<R> call(TaskId task, Endpoint<Q, R> endpoint, RpcMessage<Q> request) {
        try {
            return rpc.call(endpoint, request, task.attemptId() + patience.of(task.queryId()));
        } catch (RemoteFailure e) {
            throw e.is(PageTooLargeException.class)
                    ? new PageTooLargeException()
                    : WeftError.NODE_FAILED.because(
                            "Node %s failed (%s); the statement can be retried"
                                    .formatted(rpc.address(), e.getMessage()),
                            e);
        }
    }
}
