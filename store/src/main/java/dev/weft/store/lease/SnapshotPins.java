package dev.weft.store.lease;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * This process's pinned snapshots. They live in memory, and one lease in the catalog tells the leader's maintenance
 * round to ask for them.
 *
 * <p>A round takes a snapshot at some revision R and then asks. A pin that it misses must be at R or later, where every
 * file is either known to the round or under a lease that it respects. That holds because a pin is granted only if its
 * snapshot contains our lease, which covers a round that did not know to ask, and only if it is no older than the last
 * R we answered, which covers a round that asked too early.
 */
public final class SnapshotPins {
    private final ClusterNode cluster;
    private final OpenLeases leases;
    private final AtomicReference<OpenLease> announcement = new AtomicReference<>();
    private final Set<Pin> pins = new LinkedHashSet<>();
    private long answeredRevision;

    public SnapshotPins(ClusterNode cluster, OpenLeases leases) {
        this.cluster = cluster;
        this.leases = leases;
        cluster.rpc().handle(NodeClaims.ASK, this::answer);
    }

    public PinnedSnapshot pin() {
        while (true) {
            OpenLease announced = announcement.get();
            Snapshot snapshot = cluster.catalog().snapshot();
            if (announced == null
                    || announced.lease().predatesRecoveryIn(snapshot)
                    || snapshot.get(announced.lease().key()).isEmpty()) {
                announceInPlaceOf(announced);
                continue;
            }
            synchronized (this) {
                if (snapshot.revision() >= answeredRevision) {
                    var pin = new Pin(snapshot, announced.lease());
                    pins.add(pin);
                    return pin;
                }
            }
        }
    }

    private void announceInPlaceOf(OpenLease lapsed) {
        if (announcement.get() == lapsed) {
            OpenLease fresh = leases.openForPins("pinned snapshots");
            OpenLease spare = announcement.compareAndSet(lapsed, fresh) ? lapsed : fresh;
            if (spare != null) {
                spare.close();
            }
        }
    }

    /** The keys of the leases on which those open pins rely that may name the file. */
    synchronized List<String> keysThatMayKeep(FileRef file) {
        return pins.stream()
                .filter(pin ->
                        !pin.closed && pin.snapshot.revision() >= file.id().lease())
                .map(pin -> pin.announced.key())
                .distinct()
                .toList();
    }

    private NodeClaims answer(NodeClaims.Request request) {
        Map<Long, Snapshot> pinned = new TreeMap<>();
        List<Entry> kept = new ArrayList<>();
        synchronized (this) {
            if (request.revision() < answeredRevision) {
                throw new ClusterException("A maintenance round with a later snapshot has asked already");
            }
            answeredRevision = request.revision();
            pins.removeIf(pin -> pin.isSpentAt(request));
            for (Pin pin : pins) {
                if (!pin.hasLapsedAt(request)) {
                    pin.kept.ifPresentOrElse(kept::addAll, () -> pinned.put(pin.snapshot.revision(), pin.snapshot));
                }
            }
        }
        Snapshot latest = cluster.catalog().latest();
        Set<String> roots = new LinkedHashSet<>();
        Stream.concat(kept.stream(), pinned.values().stream().flatMap(snapshot -> snapshot.scan("").stream()))
                .filter(entry -> !entry.roots().isEmpty() && !spans(entry, request.revision(), latest))
                .forEach(entry -> roots.addAll(entry.roots()));
        return new NodeClaims(leases.keys(), List.copyOf(roots));
    }

    /** Whether the entry was written by the revision and was still unchanged at or after it. */
    private static boolean spans(Entry entry, long revision, Snapshot latest) {
        return entry.revision() <= revision
                && revision <= latest.revision()
                && latest.covers(entry.key())
                && latest.get(entry.key()).filter(entry::equals).isPresent();
    }

    private final class Pin implements PinnedSnapshot {
        private final Snapshot snapshot;
        private final Lease announced;

        /**
         * A lease that guards the transactions which bring this snapshot's files back into the catalog, or null if
         * there are none.
         */
        private volatile OpenLease fence;

        /** The entries whose files the pin still keeps. It is empty while the pin keeps everything. */
        private Optional<List<Entry>> kept = Optional.empty();

        private boolean closed;

        Pin(Snapshot snapshot, Lease announced) {
            this.snapshot = snapshot;
            this.announced = announced;
        }

        @Override
        public Snapshot snapshot() {
            return snapshot;
        }

        @Override
        public Transaction.Builder guard(Transaction.Builder transaction) {
            OpenLease opened = fence == null ? leases.open("files of a pinned snapshot") : null;
            synchronized (SnapshotPins.this) {
                if (fence == null && !closed) {
                    fence = opened;
                } else if (opened != null) {
                    opened.close();
                }
                if (closed) {
                    throw new IllegalStateException("The pin is closed");
                }
            }
            return fence.lease().guard(announced.guard(transaction));
        }

        @Override
        public void keepOnly(Set<String> keys) {
            List<Entry> entries =
                    keys.stream().flatMap(key -> snapshot.get(key).stream()).toList();
            synchronized (SnapshotPins.this) {
                kept = Optional.of(entries);
            }
        }

        @Override
        public void close() {
            synchronized (SnapshotPins.this) {
                closed = true;
                if (fence == null) {
                    pins.remove(this);
                } else {
                    fence.close();
                }
            }
        }

        /**
         * Whether a closed pin can be forgotten. Once its fence is gone from the maintenance round's snapshot, that
         * snapshot has every commit that this pin will make.
         */
        boolean isSpentAt(NodeClaims.Request request) {
            return closed && request.showsTheEndOf(fence.lease());
        }

        /** A pin that has lapsed claims nothing ever again, since files that were collected meanwhile would count as lost. */
        boolean hasLapsedAt(NodeClaims.Request request) {
            return request.showsTheEndOf(announced);
        }
    }
}
