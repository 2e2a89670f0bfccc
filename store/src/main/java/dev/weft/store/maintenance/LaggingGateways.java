package dev.weft.store.maintenance;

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
import java.util.concurrent.Executor;

/**
 * Keeps the files that an older catalog may name, for as long as a gateway may have only that catalog. A recovery can go
 * on from any gateway, and must find its files. A gateway that is drained or replaced no longer counts.
 *
 * <p>A catalog names only files of leases that had begun by its revision. So while a gateway is down, the files of
 * earlier leases are kept, and later ones, such as the checkpoints of a job, are collected as usual. Nothing is stored:
 * a new leader takes its own first revision for the bound, which keeps more.
 */
final class LaggingGateways {
    private static final Endpoint<Long, Boolean> HAS_REACHED =
            new Endpoint<>("store.has-reached", Long.class, Boolean.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final ClusterNode cluster;
    private final Executor executor;

    /** For each gateway that is down, the revision of the first round that found it so. */
    private Map<String, Long> downSince = Map.of();

    LaggingGateways(ClusterNode cluster, Executor executor) {
        this.cluster = cluster;
        this.executor = executor;
    }

    static void serve(ClusterNode cluster) {
        Catalog catalog = cluster.catalog();
        cluster.rpc()
                .handle(
                        HAS_REACHED,
                        revision -> catalog.latest().revision() >= revision
                                || catalog.snapshot().revision() >= revision);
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
        Map<String, Long> down = new HashMap<>();
        others.stream()
                .filter(gateway -> !alive.contains(gateway))
                .forEach(gateway -> down.put(gateway.id(), downSince.getOrDefault(gateway.id(), snapshot.revision())));
        downSince = down;
        Map<String, Boolean> answers = FanOut.ask(
                alive,
                Member::id,
                gateway -> cluster.rpc().call(gateway, HAS_REACHED, snapshot.revision(), TIMEOUT),
                executor);
        // One that runs but is behind may stop at any revision on its way.
        return alive.stream().allMatch(gateway -> answers.getOrDefault(gateway.id(), false))
                ? down.values().stream().max(Long::compare).orElse(0L)
                : snapshot.revision();
    }
}
