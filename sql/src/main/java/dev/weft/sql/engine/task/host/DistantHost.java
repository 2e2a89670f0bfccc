package dev.weft.sql.engine.task.host;

import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Parcel;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.sql.table.WeftError;
import io.trino.execution.TaskId;
import io.trino.execution.TaskStatus;
import io.trino.operator.PageTooLargeException;
import io.trino.server.TaskUpdateRequest;

/** Another node's {@link TaskService}. */
record DistantHost(Link link, Wire wire, Wire.Boot self) implements TaskHost {
    @Override
    public TaskStatus update(TaskId task, TaskUpdateRequest update) {
        Parcel<Wire.Update> request = new Parcel<>(new Wire.Update(task.toString(), self), wire.encode(update));
        return wire.decode(call(task, Wire.UPDATE, request).data(), TaskStatus.class);
    }

    @Override
    public Report watch(TaskId task, Seen seen) {
        Parcel<Wire.Watch> request = Parcel.of(new Wire.Watch(task.toString(), seen));
        return wire.decode(call(task, Wire.WATCH, request).data(), Report.class);
    }

    @Override
    public void end(TaskId task, Ending ending) {
        call(task, Wire.END, new Parcel<>(task.toString(), wire.encode(ending)));
    }

    @Override
    public Output read(TaskId task, Cursor cursor) {
        return Wire.unpack(call(task, Wire.READ, Parcel.of(new Wire.Read(task.toString(), cursor))));
    }

    @Override
    public void release(TaskId task, int buffer) {
        call(task, Wire.RELEASE, Parcel.of(new Wire.Release(task.toString(), buffer)));
    }

    private <Q, R> Parcel<R> call(TaskId task, Endpoint<Q, R> endpoint, Parcel<Q> request) {
        try {
            return link.call(endpoint, request, task.attemptId());
        } catch (RemoteFailure e) {
            throw e.is(PageTooLargeException.class)
                    ? new PageTooLargeException()
                    : WeftError.NODE_FAILED.because(
                            "Node %s failed (%s); the statement can be retried"
                                    .formatted(link.address(), e.getMessage()),
                            e);
        }
    }
}
