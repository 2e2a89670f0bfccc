package dev.weft.cluster.raft.call;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Address;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;

/** Limits the questions under way to each node. A frozen one would otherwise hold a thread and a connection for every read. */
public final class CallLimit {
    private static final int CALLS_MAX = 16;

    private final ConcurrentMap<Address, Integer> underWay = new ConcurrentHashMap<>();

    public <T> T call(Address node, Supplier<T> call) {
        int calls = underWay.merge(node, 1, Integer::sum);
        try {
            if (calls > CALLS_MAX) {
                throw new ClusterException("The node at " + node + " is not answering");
            }
            return call.get();
        } finally {
            underWay.computeIfPresent(node, (_, count) -> count == 1 ? null : count - 1);
        }
    }
}
