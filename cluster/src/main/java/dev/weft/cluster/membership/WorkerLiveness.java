package dev.weft.cluster.membership;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Listeners;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Delta;
import dev.weft.cluster.catalog.RemoteCatalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.membership.Membership.Change;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** What a worker learns from the replies to its heartbeats. It believes the leader, or failing that any one gateway. */
public final class WorkerLiveness implements Liveness {
    private static final Duration LOYALTY = Duration.ofMillis(2500);

    private final RemoteCatalog catalog;
    private final Clock clock;
    private final Executor listenerThread;
    private final Listeners<Change> listeners = new Listeners<>();
    private volatile Heartbeat.Reply believed = new Heartbeat.Reply(Optional.empty(), Map.of(), Optional.empty());
    private volatile Map<String, Verdict> verdicts = Map.of();
    private Set<String> alive = Set.of();
    private long announcedRevision = -1;
    private Set<String> announcedDown = Set.of();
    private Address source;
    private Deadline loyalUntil;

    public WorkerLiveness(RemoteCatalog catalog, Clock clock, Executor listenerThread) {
        this.catalog = catalog;
        this.clock = clock;
        this.listenerThread = listenerThread;
    }

    void beat(Address gateway, Function<Optional<Delta.Since>, Heartbeat.Reply> send) {
        catalog.catchUp(since -> {
            Heartbeat.Reply reply = send.apply(Optional.of(since));
            consider(gateway, reply);
            return reply.news().orElseThrow();
        });
        announce();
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

    private synchronized void announce() {
        Snapshot latest = catalog.latest();
        if (latest.revision() == announcedRevision && believed.down().equals(announcedDown)) {
            return;
        }
        announcedRevision = latest.revision();
        announcedDown = believed.down();
        Set<String> now = Member.allIn(latest).stream()
                .map(Member::id)
                .filter(id -> !isDown(id))
                .collect(toSet());
        List<Change> changes = new ArrayList<>();
        Sets.difference(alive, now).forEach(id -> changes.add(new Change(id, false)));
        Sets.difference(now, alive).forEach(id -> changes.add(new Change(id, true)));
        alive = now;
        if (!changes.isEmpty()) {
            listenerThread.execute(() -> changes.forEach(listeners::tell));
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

    @Override
    public Registration onChange(Consumer<Change> listener) {
        return listeners.add(listener);
    }
}
