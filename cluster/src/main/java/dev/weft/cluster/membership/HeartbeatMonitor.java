package dev.weft.cluster.membership;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogService;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Evidence;
import dev.weft.cluster.health.Judge;
import dev.weft.cluster.health.Judge.Turn;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.health.Verdict.Standing;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Unreachable;
import io.airlift.log.Logger;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Answers heartbeats on a gateway, and runs the {@link Judge} on them. */
public final class HeartbeatMonitor implements Liveness, AutoCloseable {
    private static final Logger log = Logger.get(HeartbeatMonitor.class);
    private static final Duration TICK = Duration.ofMillis(200);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final Rpc rpc;
    private final Supplier<Optional<Address>> leader;
    private final Clock clock;
    private final Judge judge = new Judge();
    private final Map<String, NodeReport> lastReports = new ConcurrentHashMap<>();
    private final BackgroundLoop loop;
    private final Set<String> doubted = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;
    private volatile Map<String, Verdict> verdicts = Map.of();
    private volatile Map<Ailment, Set<String>> forWorkers = Map.of();
    private long trackedRevision = -1;
    private long lastTickNanos;

    public HeartbeatMonitor(
            String clusterId, Catalog catalog, Rpc rpc, Supplier<Optional<Address>> leader, Clock clock) {
        this.catalog = catalog;
        this.rpc = rpc;
        this.leader = leader;
        this.clock = clock;
        this.lastTickNanos = clock.nanos();
        CatalogService service = new CatalogService(catalog, rpc);
        rpc.handle(Heartbeat.ENDPOINT, beat -> {
            if (!beat.clusterId().equals(clusterId)) {
                throw new ClusterException("That gateway belongs to another cluster");
            }
            heard(beat.report(), beat.report().evidence());
            return new Heartbeat.Reply(
                    leader.get(), forWorkers, beat.following().map(service::news));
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
                    announce(judge.uncallable(id));
                }
                clock.sleep(CHECK_TIMEOUT);
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        } finally {
            synchronized (this) {
                judge.callable(id);
            }
            doubted.remove(id);
        }
    }

    private boolean missesAProbe(Member member) {
        Optional<NodeReport> before = lastReport(member.id());
        try {
            rpc.call(member, CatalogMembership.PROBE, null, CHECK_TIMEOUT);
            return false;
        } catch (Unreachable e) {
            if (e.getCause() instanceof ConnectException) {
                goneUnlessHeardSince(member.id(), before);
            }
            return true;
        }
    }

    private synchronized void goneUnlessHeardSince(String id, Optional<NodeReport> before) {
        if (lastReports.get(id) == before.orElse(null)) {
            announce(judge.gone(id));
        }
    }

    private synchronized void heard(NodeReport report, Evidence evidence) {
        String id = report.nodeId();
        if (!lastReports.containsKey(id)) {
            trackMembers();
        }
        List<Turn> turns = judge.heard(id, report.bootId(), evidence);
        if (judge.isAlive(id)) {
            lastReports.put(id, report);
        }
        announce(turns);
    }

    private synchronized void tick() {
        trackMembers();
        long now = clock.nanos();
        judge.noteLeader(leader().isPresent());
        announce(judge.tick(Duration.ofNanos(now - lastTickNanos)));
        lastTickNanos = now;
        publishVerdicts();
    }

    private void trackMembers() {
        Snapshot snapshot = catalog.latest();
        if (snapshot.revision() != trackedRevision) {
            trackedRevision = snapshot.revision();
            Set<String> ids = Member.allIn(snapshot).stream().map(Member::id).collect(toSet());
            judge.excuse(Absence.allIn(snapshot).stream().map(Absence::node).collect(toSet()));
            announce(judge.track(ids));
        }
    }

    private void announce(List<Turn> turns) {
        if (turns.isEmpty()) {
            return;
        }
        turns.stream().map(Turn::node).filter(id -> !judge.isAlive(id)).forEach(lastReports::remove);
        publishVerdicts();
    }

    private void publishVerdicts() {
        Map<String, Verdict> next = judge.verdicts();
        if (next.equals(verdicts)) {
            return;
        }
        Sets.union(verdicts.keySet(), next.keySet())
                .forEach(id -> logChange(id, verdict(id), next.getOrDefault(id, Verdict.WELL)));
        Map<Ailment, Set<String>> ailing = new EnumMap<>(Ailment.class);
        next.forEach((id, verdict) -> verdict.findings()
                .keySet()
                .forEach(ailment ->
                        ailing.computeIfAbsent(ailment, _ -> new TreeSet<>()).add(id)));
        // Only gateways place the work that a starting node cannot do, and a thousand nodes may be starting at once.
        ailing.remove(Ailment.STARTING);
        verdicts = next;
        forWorkers = ailing;
    }

    private void logChange(String id, Verdict before, Verdict now) {
        if (now.has(Ailment.DOWN) && !before.has(Ailment.DOWN)) {
            log.info("Node %s is down", id);
        } else if (before.has(Ailment.DOWN) && judge.isAlive(id)) {
            log.info("Node %s is back", id);
        } else if (now.standing() == Standing.SICK && !now.equals(before)) {
            log.warn("Node %s is sick: %s", id, now.reason().orElseThrow());
        } else if (before.standing() == Standing.SICK && now.standing() == Standing.WELL) {
            log.info("Node %s is well again", id);
        }
    }

    @Override
    public boolean isDown(String id) {
        return verdict(id).has(Ailment.DOWN);
    }

    @Override
    public Verdict verdict(String id) {
        return verdicts.getOrDefault(id, Verdict.WELL);
    }

    @Override
    public synchronized Optional<NodeReport> lastReport(String id) {
        return Optional.ofNullable(lastReports.get(id));
    }

    @Override
    public Optional<Address> leader() {
        return leader.get();
    }

    @Override
    public void close() {
        closed = true;
        loop.close();
    }
}
