package dev.weft.store.maintenance;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.DiskRoom;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.store.disk.KeptCopies;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** The kept copies of the other nodes on this node's disk, as in a local cluster. They too give way to its writes. */
public final class Neighbours implements DiskRoom.Yielding {
    private static final Endpoint<Long, Long> GIVE_UP = new Endpoint<>("store.give-up", Long.class, Long.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final ClusterNode cluster;

    /** How many bytes each of them kept in the last round of maintenance, by its id. */
    private volatile Map<String, Long> keptBytes = Map.of();

    public Neighbours(ClusterNode cluster, KeptCopies own) {
        this.cluster = cluster;
        cluster.rpc().handle(GIVE_UP, own::giveUp);
    }

    void update(Map<String, Long> keptBytes) {
        this.keptBytes = keptBytes;
    }

    @Override
    public long bytes() {
        return keptBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public long giveUp(long bytes) {
        long freed = 0;
        for (String id : keptBytes.keySet()) {
            Optional<Member> neighbour = cluster.membership().member(id);
            if (freed < bytes && neighbour.isPresent() && cluster.membership().isAlive(id)) {
                try {
                    freed += cluster.rpc().call(neighbour.get(), GIVE_UP, bytes - freed, TIMEOUT);
                } catch (RpcException _) {
                    // Its files stay, like those of any other program.
                }
            }
        }
        return freed;
    }
}
