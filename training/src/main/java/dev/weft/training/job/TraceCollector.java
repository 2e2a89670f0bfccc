package dev.weft.training.job;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.membership.Member;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.NodeTrace;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Gathers the nodes' traces. The larger the cluster, the shorter each, so that a gateway can hold them all. */
final class TraceCollector {
    private static final int EVENTS_MAX = 200_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private TraceCollector() {}

    static Map<Member, NodeTrace> gather(ClusterNode cluster) {
        List<Member> members = cluster.membership().members().stream()
                .filter(member -> member.computes() && cluster.membership().isAlive(member.id()))
                .toList();
        // A trace is most wanted when some node is in trouble, so the others' are shown without its own.
        return FanOut.ask(
                members,
                member -> member,
                member -> cluster.rpc().call(member, JobCalls.TRACE, EVENTS_MAX / members.size(), TIMEOUT),
                Thread::startVirtualThread);
    }
}
