package dev.weft.training.job.driver;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The leases under which an attempt's versions are written. Opening one costs a commit, so versions that come in quick
 * succession share one; but nothing written under a lease is collected while it lasts, so none is shared for long.
 */
final class VersionLeases implements AutoCloseable {
    private static final Duration SHARED_FOR = Duration.ofSeconds(1);

    private final Store store;
    private final Clock clock;
    private final String purpose;
    private final NavigableMap<Long, OpenLease> byVersion = new TreeMap<>();
    private final List<OpenLease> open = new ArrayList<>();
    private Deadline sharedUntil;
    private long covered = -1;
    private long reserved = -1;
    private boolean closed;

    VersionLeases(Store store, Clock clock, String purpose) {
        this.store = store;
        this.clock = clock;
        this.purpose = purpose;
    }

    /**
     * Gives each new version a lease, and returns the leases of those versions that are not released yet. Only one
     * thread may call it.
     */
    Map<Long, Lease> cover(List<Long> versions) {
        for (long version : versions) {
            if (version > covered && version != reserved) {
                boolean share = sharedUntil != null && !sharedUntil.passed();
                assign(version, share ? null : store.openLease(purpose));
                sharedUntil = share ? sharedUntil : Deadline.after(SHARED_FOR, clock);
                covered = version;
            }
        }
        synchronized (this) {
            return byVersion.entrySet().stream()
                    .collect(Collectors.toMap(
                            Map.Entry::getKey, entry -> entry.getValue().lease()));
        }
    }

    /** Gives a version a lease long before it is saved. That must happen before any call of {@link #cover}. */
    void reserve(long version) {
        assign(version, store.openLease(purpose));
        reserved = version;
    }

    private synchronized void assign(long version, OpenLease fresh) {
        if (fresh != null) {
            open.add(fresh);
        }
        if (closed) {
            close();
            throw new IllegalStateException("the attempt is closed");
        }
        byVersion.put(version, open.getLast());
    }

    synchronized Lease of(long version) {
        return byVersion.get(version).lease();
    }

    synchronized void release(long version) {
        byVersion.remove(version);
        while (open.size() > 1 && !byVersion.containsValue(open.getFirst())) {
            open.removeFirst().close();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        open.forEach(OpenLease::close);
        open.clear();
    }
}
