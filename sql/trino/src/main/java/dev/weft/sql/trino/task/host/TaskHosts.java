package dev.weft.sql.trino.task.host;

import com.google.inject.Inject;
import com.google.inject.Singleton;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Gives the {@link TaskHost} of any node. */
@Singleton
public final class TaskHosts {
    private final TaskCalls.Boot self;
    private final Rpc rpc;
    private final Membership membership;
    private final LocalTaskHost local;
    private final TaskCalls taskCalls;
    private final NodePatience patience;
    private final Map<Address, TaskHost> others = new ConcurrentHashMap<>();

    @Inject
    TaskHosts(ClusterNode node, LocalTaskHost local, TaskCalls taskCalls, NodePatience patience) {
        this.patience = patience;
        this.self = TaskCalls.Boot.of(node);
        this.rpc = node.rpc();
        this.membership = node.membership();
        this.local = local;
        this.taskCalls = taskCalls;
    }

    public TaskHost at(Address address) {
        return address.equals(self.address()) ? local : others.computeIfAbsent(address, this::remote);
    }

    private TaskHost remote(Address address) {
        return new RemoteTaskHost(new TaskRpc(rpc, address, () -> isAlive(address)), taskCalls, self, patience);
    }

    private boolean isAlive(Address address) {
        return membership.members().stream()
                .anyMatch(member -> member.address().equals(address) && membership.isAlive(member.id()));
    }
}
