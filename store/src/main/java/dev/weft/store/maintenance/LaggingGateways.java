package dev.weft.store.maintenance;

import static java.util.stream.Collectors.toMap;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Keeps the files that an older catalog may name, for as long as a gateway may have only that catalog. A recovery can go
 * on from any gateway, and must find its files. A gateway that is drained or replaced no longer counts.
 *
 * <p>A catalog names only files of leases that had begun by its revision. So while a gateway is down, the files of
 * earlier leases are kept, and later ones, such as the checkpoints of a job, are collected as usual. One that runs but
 * stays behind for the grace period, as with a failed disk, counts as down. Nothing is stored:
 * a new leader takes its own first revision for the bound, which keeps more. No recovery goes on from a revision that a
 * returning gateway has only passed through, so those need no files.
 */
final class LaggingGateways {
    private static final Endpoint<Long, Boolean> HAS_REACHED =
            new Endpoint<>("store.has-reached", Long.class, Boolean.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final ClusterNode cluster;
    private final Executor executor;
    private final StateTimers<String> lag;

    /** For each gateway that is down or behind, a revision that its catalog is taken not to have passed. */
    private Map<String, Long> bounds = Map.of();

    /** How far each gateway's log had come in the last round. It may grow although the gateway is taken for down. */
    private Map<String, Long> progress = Map.of();

    LaggingGateways(ClusterNode cluster, Executor executor, Duration grace) {
        this.cluster = cluster;
        this.executor = executor;
        this.lag = new StateTimers<>(cluster.clock(), grace);
    }

    static void serve(ClusterNode cluster) {
        Catalog catalog = cluster.catalog();
        cluster.rpc().handle(HAS_REACHED, revision -> {
            boolean reached = catalog.latest().revision() >= revision
                    || catalog.snapshot().revision() >= revision;
            // The order matters: a catch-up that begins after this keeps a catalog that has the revision.
            return reached && !catalog.isCatchingUp();
        });
    }

    /** The last lease whose files must be kept even if the snapshot does not name them, or zero if there is none. */
    long keptUpTo(Snapshot snapshot) {
        List<Member> others = Member.allIn(snapshot).stream()
                .filter(member -> member.gateway() && member.state() == Member.State.ACTIVE)
                .filter(member -> !member.id().equals(cluster.self().id()))
                .toList();
        List<Member> alive = others.stream()
                .filter(gateway -> cluster.membership().isAlive(gateway.id()))
                .toList();
        Map<String, Boolean> answers = FanOut.ask(
                alive,
                Member::id,
                gateway -> cluster.rpc().call(gateway, HAS_REACHED, snapshot.revision(), TIMEOUT),
                executor);
        List<String> lagging = others.stream()
                .map(Member::id)
                .filter(id -> !answers.getOrDefault(id, false))
                .toList();
        List<String> running =
                alive.stream().map(Member::id).filter(lagging::contains).toList();
        Set<String> stuck = lag.overdue(running);
        Map<String, Long> progressNow = others.stream()
                .collect(toMap(Member::id, gateway -> cluster.catalog().progressOf(gateway.address())));
        // The logs may have gone beyond the round's snapshot, but name no file of a lease that has not begun by now.
        long now = Math.max(snapshot.revision(), cluster.catalog().latest().revision());
        Map<String, Long> next = new HashMap<>();
        for (String id : lagging) {
            // One that is catching up may be abreast, and then stop, at any revision from now on.
            boolean catchingUp = (running.contains(id) && !stuck.contains(id))
                    || !progressNow.get(id).equals(progress.get(id));
            next.put(id, catchingUp ? now : bounds.getOrDefault(id, now));
        }
        bounds = next;
        progress = progressNow;
        return next.values().stream().max(Long::compare).orElse(0L);
    }
}
