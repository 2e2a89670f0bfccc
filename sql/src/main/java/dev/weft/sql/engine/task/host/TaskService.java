package dev.weft.sql.engine.task.host;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Parcel;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.sql.engine.task.host.TaskHost.Ending;
import io.trino.execution.TaskId;
import io.trino.server.TaskUpdateRequest;
import java.util.function.Supplier;

/** Lets other nodes use this one as a {@link TaskHost}. */
public final class TaskService {
    private final LocalHost host;
    private final Wire wire;
    private final HeavyWork heavy;
    private final Orphans orphans;

    @Inject
    TaskService(LocalHost host, Wire wire, HeavyWork heavy, Orphans orphans) {
        this.orphans = orphans;
        this.host = host;
        this.wire = wire;
        this.heavy = heavy;
    }

    public void serve(ClusterNode node) {
        Rpc rpc = node.rpc();
        Wire.Boot self = Wire.Boot.of(node);
        rpc.handleParcels(Wire.UPDATE, call -> {
            TaskId task = TaskId.valueOf(call.value().task());
            orphans.note(task, call.value().gateway());
            return reply(() -> host.update(task, wire.decode(call.data(), TaskUpdateRequest.class)));
        });
        rpc.handleParcels(Wire.WATCH, call -> {
            TaskId task = TaskId.valueOf(call.value().task());
            host.awaitChange(task, call.value().seen());
            return reply(() -> host.report(task, call.value().seen()));
        });
        rpc.handleParcels(Wire.END, call -> {
            host.end(TaskId.valueOf(call.value()), wire.decode(call.data(), Ending.class));
            return Parcel.of(null);
        });
        rpc.handleParcels(
                Wire.READ,
                call -> Wire.pack(host.read(
                        TaskId.valueOf(call.value().task()), call.value().cursor())));
        rpc.handle(Wire.RELEASE, release -> {
            host.release(TaskId.valueOf(release.task()), release.buffer());
            return null;
        });
        rpc.handle(Wire.PING, _ -> self);
    }

    /** All in one turn of a thread: on a node that trains, each hand-over waits for the core. */
    private Parcel<Void> reply(Supplier<?> answer) {
        return new Parcel<>(null, heavy.get(() -> wire.encode(answer.get())));
    }
}
