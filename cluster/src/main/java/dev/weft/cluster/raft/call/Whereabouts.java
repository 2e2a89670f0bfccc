package dev.weft.cluster.raft.call;

import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import java.time.Duration;
import java.util.Map;

/** Where each worker has just spoken from. One that has moved needs a commit before the catalog says so, and that may need it. */
public final class Whereabouts {
    /** While the catalog is stopped, an {@code Onlooker} speaks to every gateway within this time. Otherwise it speaks only to one. */
    private static final Duration LASTS = Duration.ofSeconds(15);

    private final Map<String, Address> addresses = CacheBuilder.newBuilder()
            .expireAfterWrite(LASTS)
            .<String, Address>build()
            .asMap();

    public void note(String worker, Address address) {
        addresses.put(worker, address);
    }

    public Peer locate(Peer worker) {
        return Peer.of(worker.id(), addresses.getOrDefault(worker.id(), worker.address()));
    }
}
