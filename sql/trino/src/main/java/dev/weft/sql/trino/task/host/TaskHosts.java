package dev.weft.sql.trino.task.host;

import com.google.inject.Inject;
import com.google.inject.Singleton;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;

/** Gives the {@link TaskHost} of any node. */
@Singleton
public final class TaskHosts {
    private final TaskCalls.Boot self;
    private final Rpc rpc;
    private final LocalTaskHost local;
    private final TaskCalls taskCalls;

    @Inject
    TaskHosts(ClusterNode node, LocalTaskHost local, TaskCalls taskCalls) {
        this.self = TaskCalls.Boot.of(node);
        this.rpc = node.rpc();
        this.local = local;
        this.taskCalls = taskCalls;
    }

    public TaskHost at(Address address) {
        return address.equals(self.address()) ? local : new RemoteTaskHost(new TaskRpc(rpc, address), taskCalls, self);
    }
}
