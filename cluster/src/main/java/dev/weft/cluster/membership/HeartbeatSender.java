package dev.weft.cluster.membership;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Delta;
import dev.weft.cluster.health.Judge;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Sends heartbeats, from a platform thread for each gateway, so that neither busy work nor a dead gateway delays one. */
public final class HeartbeatSender implements AutoCloseable {
    private static final Logger log = Logger.get(HeartbeatSender.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final String clusterId;
    private final LocalReports reports;
    private final Catalog catalog;
    private final Rpc rpc;
    private final Optional<WorkerLiveness> workerLiveness;
    private final Map<Address, BackgroundLoop> loops = new HashMap<>();
    private final BackgroundLoop supervisor;
    private volatile Duration interval = Judge.beatInterval(1);
    private boolean closed;

    /** @param workerLiveness takes the replies; it is present only on a worker */
    public HeartbeatSender(
            String clusterId, LocalReports reports, Catalog catalog, Rpc rpc, Optional<WorkerLiveness> workerLiveness) {
        this.clusterId = clusterId;
        this.reports = reports;
        this.catalog = catalog;
        this.rpc = rpc;
        this.workerLiveness = workerLiveness;
        this.supervisor = BackgroundLoop.start("heartbeats", () -> interval, this::followGateways);
    }

    private synchronized void followGateways() {
        List<Member> members = Member.allIn(catalog.latest());
        interval = Judge.beatInterval(members.size());
        List<Address> gateways = closed
                ? List.of()
                : members.stream().filter(Member::gateway).map(Member::address).toList();
        for (Address gateway : List.copyOf(loops.keySet())) {
            if (!gateways.contains(gateway)) {
                loops.remove(gateway).close();
            }
        }
        for (Address gateway : gateways) {
            loops.computeIfAbsent(
                    gateway, _ -> BackgroundLoop.start("heartbeat-" + gateway, () -> interval, () -> beat(gateway)));
        }
    }

    private void beat(Address gateway) {
        Function<Optional<Delta.Since>, Heartbeat.Reply> send = following -> rpc.call(
                Peer.at(gateway), Heartbeat.ENDPOINT, new Heartbeat(clusterId, reports.report(), following), TIMEOUT);
        try {
            workerLiveness.ifPresentOrElse(worker -> worker.beat(gateway, send), () -> send.apply(Optional.empty()));
        } catch (RpcException e) {
            log.debug("A heartbeat failed: %s", e.getMessage());
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        supervisor.close();
        loops.values().forEach(BackgroundLoop::close);
    }
}
