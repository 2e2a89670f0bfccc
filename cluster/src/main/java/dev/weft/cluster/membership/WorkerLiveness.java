package dev.weft.cluster.membership;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Delta;
import dev.weft.cluster.catalog.RemoteCatalog;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** What a worker learns from the replies to its heartbeats. It believes the leader, or failing that any one gateway. */
public final class WorkerLiveness implements Liveness {
    private static final Duration LOYALTY = Duration.ofMillis(2500);

    private final RemoteCatalog catalog;
    private final Clock clock;
    private volatile Heartbeat.Reply believed = new Heartbeat.Reply(Optional.empty(), Map.of(), Optional.empty());
    private volatile Map<String, Verdict> verdicts = Map.of();
    private Address source;
    private Deadline loyalUntil;

    public WorkerLiveness(RemoteCatalog catalog, Clock clock) {
        this.catalog = catalog;
        this.clock = clock;
    }

    void beat(Address gateway, Function<Optional<Delta.Since>, Heartbeat.Reply> send) {
        catalog.catchUp(since -> {
            Heartbeat.Reply reply = send.apply(Optional.of(since));
            consider(gateway, reply);
            return reply.news().orElseThrow();
        });
    }

    private synchronized void consider(Address gateway, Heartbeat.Reply reply) {
        if (source == null
                || source.equals(gateway)
                || loyalUntil.passed()
                || reply.leader().equals(Optional.of(gateway))) {
            source = gateway;
            loyalUntil = Deadline.after(LOYALTY, clock);
            if (!reply.ailing().equals(believed.ailing())) {
                Map<String, Verdict> next = new HashMap<>();
                reply.ailing()
                        .forEach((ailment, ids) -> ids.forEach(id ->
                                next.put(id, next.getOrDefault(id, Verdict.WELL).with(ailment))));
                verdicts = next;
            }
            believed = reply;
        }
    }

    @Override
    public boolean isDown(String id) {
        return believed.down().contains(id);
    }

    @Override
    public Verdict verdict(String id) {
        return verdicts.getOrDefault(id, Verdict.WELL);
    }

    @Override
    public Optional<NodeReport> lastReport(String id) {
        return Optional.empty();
    }

    @Override
    public Optional<Address> leader() {
        return believed.leader();
    }
}
