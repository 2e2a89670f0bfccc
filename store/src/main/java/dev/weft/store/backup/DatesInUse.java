package dev.weft.store.backup;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** The backups that this cluster's gateways are reading, and that must not expire meanwhile. A reader may have no right to mark the target. */
public final class DatesInUse {
    private static final Endpoint<Void, Dates> ASK = new Endpoint<>("backup.dates-in-use", Void.class, Dates.class);
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(10);

    private record Dates(List<Archive.Dated> dates) {}

    private final ClusterNode cluster;
    private final Executor callers;
    private final Multiset<Archive.Dated> here = ConcurrentHashMultiset.create();

    DatesInUse(ClusterNode cluster, Executor callers) {
        this.cluster = cluster;
        this.callers = callers;
        cluster.rpc().handle(ASK, _ -> new Dates(List.copyOf(here)));
    }

    public Registration use(List<Archive.Dated> dates) {
        here.addAll(dates);
        return () -> dates.forEach(here::remove);
    }

    /** A reader ends with its gateway, so one that does not answer is passed over. */
    public Set<Archive.Dated> anywhere() {
        List<Member> gateways =
                cluster.membership().alive().stream().filter(Member::gateway).toList();
        return FanOut.ask(gateways, Member::id, gateway -> cluster.rpc().call(gateway, ASK, null, ANSWER_WAIT), callers)
                .values()
                .stream()
                .flatMap(answer -> answer.dates().stream())
                .collect(toSet());
    }
}
