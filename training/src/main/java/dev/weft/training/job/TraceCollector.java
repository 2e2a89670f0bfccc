package dev.weft.training.job;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.NodeTrace;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Gathers the nodes' traces. The larger the cluster, the shorter each, so that a gateway can hold them all. */
final class TraceCollector {
    private static final int EVENTS_MAX = 200_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private TraceCollector() {}

    static Map<Member, NodeTrace> gather(ClusterNode cluster) {
        List<Member> members = cluster.membership().members().stream()
                .filter(member -> member.computes() && cluster.membership().isAlive(member.id()))
                .toList();
        Map<Member, NodeTrace> timelines = new ConcurrentHashMap<>();
        try (ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor()) {
            members.forEach(member ->
                    calls.execute(() -> timelines.put(member, ask(cluster, member, EVENTS_MAX / members.size()))));
        }
        return timelines;
    }

    private static NodeTrace ask(ClusterNode cluster, Member member, int events) {
        try {
            return cluster.rpc().call(member, JobCalls.TRACE, events, TIMEOUT);
        } catch (RpcException _) {
            // A trace is most wanted when some node is in trouble, so the others' must still be shown.
            return NodeTrace.NONE;
        }
    }
}
