package dev.weft.cluster.membership;

import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Listeners;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogService;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Membership.Change;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Unreachable;
import io.airlift.log.Logger;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Answers heartbeats on a gateway, and runs the {@link FailureDetector} on them. */
public final class HeartbeatMonitor implements Liveness, AutoCloseable {
    private static final Logger log = Logger.get(HeartbeatMonitor.class);
    private static final Duration TICK = Duration.ofMillis(200);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final Rpc rpc;
    private final Supplier<Optional<Address>> leader;
    private final Clock clock;
    private final Executor listenerThread;
    private final FailureDetector detector = new FailureDetector();
    private final Listeners<Change> listeners = new Listeners<>();
    private final BackgroundLoop loop;
    private final Set<String> doubted = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;
    private volatile Set<String> down = Set.of();
    private long trackedRevision = -1;
    private long lastTickNanos;

    public HeartbeatMonitor(
            String clusterId,
            Catalog catalog,
            Rpc rpc,
            Supplier<Optional<Address>> leader,
            Clock clock,
            Executor listenerThread) {
        this.catalog = catalog;
        this.rpc = rpc;
        this.leader = leader;
        this.clock = clock;
        this.listenerThread = listenerThread;
        this.lastTickNanos = clock.nanos();
        CatalogService service = new CatalogService(catalog, rpc);
        rpc.handle(Heartbeat.ENDPOINT, beat -> {
            if (!beat.clusterId().equals(clusterId)) {
                throw new ClusterException("That gateway belongs to another cluster");
            }
            heard(beat.report());
            return new Heartbeat.Reply(leader.get(), down, beat.following().map(service::news));
        });
        // This thread is virtual, as the handlers' are, so whatever delays heartbeats on this side also stops the clock
        // that times them.
        this.loop = BackgroundLoop.start(Thread.ofVirtual().name("liveness"), () -> TICK, this::tick);
    }

    /** A node's connections have closed. That is how a killed process looks, so check now rather than wait. */
    public void suspect(String id) {
        Optional<NodeReport> before = lastReport(id);
        try {
            Member.in(catalog.latest(), id)
                    .ifPresent(member -> rpc.call(member, CatalogMembership.PROBE, null, CHECK_TIMEOUT));
        } catch (Unreachable e) {
            if (!(e.getCause() instanceof SocketTimeoutException)) {
                goneUnlessHeardSince(id, before);
            }
        }
    }

    @Override
    public void doubt(String id) {
        if (doubted.add(id)) {
            Thread.startVirtualThread(() -> shunUntilItAnswers(id));
        }
    }

    private void shunUntilItAnswers(String id) {
        try {
            while (!closed
                    && Member.in(catalog.latest(), id)
                            .filter(this::missesAProbe)
                            .isPresent()) {
                synchronized (this) {
                    announce(detector.uncallable(id));
                }
                clock.sleep(CHECK_TIMEOUT);
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        } finally {
            synchronized (this) {
                detector.callable(id);
            }
            doubted.remove(id);
        }
    }

    private boolean missesAProbe(Member member) {
        try {
            rpc.call(member, CatalogMembership.PROBE, null, CHECK_TIMEOUT);
            return false;
        } catch (Unreachable _) {
            return true;
        }
    }

    private synchronized void goneUnlessHeardSince(String id, Optional<NodeReport> before) {
        if (detector.lastReport(id).orElse(null) == before.orElse(null)) {
            announce(detector.gone(id));
        }
    }

    private synchronized void heard(NodeReport nodeReport) {
        if (detector.lastReport(nodeReport.nodeId()).isEmpty()) {
            trackMembers();
        }
        announce(detector.heard(nodeReport));
    }

    private synchronized void tick() {
        trackMembers();
        long now = clock.nanos();
        announce(detector.tick(Duration.ofNanos(now - lastTickNanos)));
        lastTickNanos = now;
    }

    private void trackMembers() {
        Snapshot snapshot = catalog.latest();
        if (snapshot.revision() != trackedRevision) {
            trackedRevision = snapshot.revision();
            Set<String> ids = Member.allIn(snapshot).stream().map(Member::id).collect(toSet());
            announce(detector.track(ids));
            down = down.stream().filter(ids::contains).collect(toSet());
        }
    }

    private void announce(List<Change> changes) {
        if (changes.isEmpty()) {
            return;
        }
        Set<String> next = new HashSet<>(down);
        for (Change change : changes) {
            if (!change.alive()) {
                next.add(change.nodeId());
                log.info("Node %s is down", change.nodeId());
            } else if (next.remove(change.nodeId())) {
                log.info("Node %s is back", change.nodeId());
            }
        }
        down = next;
        listenerThread.execute(() -> changes.forEach(listeners::tell));
    }

    @Override
    public boolean isDown(String id) {
        return down.contains(id);
    }

    @Override
    public synchronized Optional<NodeReport> lastReport(String id) {
        return detector.lastReport(id);
    }

    @Override
    public Optional<Address> leader() {
        return leader.get();
    }

    @Override
    public Registration onChange(Consumer<Change> listener) {
        return listeners.add(listener);
    }

    @Override
    public void close() {
        closed = true;
        loop.close();
    }
}
