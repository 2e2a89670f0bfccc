package dev.weft.store.lease;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The leases that this process has open. Closing one only forgets it: the leader's next maintenance round notices, and
 * ends it in the catalog.
 */
public final class OpenLeases {
    private static final long NOT_YET_NUMBERED = 0;

    private final ClusterNode cluster;

    /** The leases' numbers, by their keys. */
    private final Map<String, Long> open = new ConcurrentHashMap<>();

    private final AtomicLong opened = new AtomicLong();

    public OpenLeases(ClusterNode cluster) {
        this.cluster = cluster;
    }

    public OpenLease open(String purpose) {
        return open(purpose, false, false);
    }

    public OpenLease openScratch(String purpose) {
        return open(purpose, false, true);
    }

    OpenLease openForPins(String purpose) {
        return open(purpose, true, false);
    }

    private OpenLease open(String purpose, boolean pins, boolean scratch) {
        String owner = cluster.self().id();
        String key = "%s%s/%s/%d".formatted(LeaseRecord.PREFIX, owner, cluster.bootId(), opened.incrementAndGet());
        // The lease is listed before it is committed, so that maintenance never finds it unclaimed.
        open.put(key, NOT_YET_NUMBERED);
        try {
            Transaction transaction = Transaction.on(cluster.catalog().snapshot(key))
                    .put(key, new LeaseRecord(owner, purpose, pins, scratch))
                    .build();
            var lease = new Lease(key, cluster.catalog().commit(transaction).revision());
            open.put(key, lease.number());
            return new Held(lease, open.keySet());
        } catch (RuntimeException e) {
            open.remove(key);
            throw e;
        }
    }

    List<String> keys() {
        return List.copyOf(open.keySet());
    }

    /** The key of the lease under which the file was written, if that is open here. */
    List<String> keysOf(FileRef file) {
        return open.entrySet().stream()
                .filter(lease -> lease.getValue() == file.id().lease())
                .map(Map.Entry::getKey)
                .toList();
    }

    private record Held(Lease lease, Set<String> open) implements OpenLease {
        @Override
        public void close() {
            open.remove(lease.key());
        }
    }
}
